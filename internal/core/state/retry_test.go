package state

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestARetryIsARepeatOnlyIfItsContentsAreTheSame(t *testing.T) {
	invoice := wire.Record{Time: 1, Value: []byte("invoice 17")}
	later := wire.Record{Time: 2, Value: invoice.Value}
	other := wire.Record{Time: 1, Value: []byte("invoice 18")}
	for name, numbered := range map[string]func(wire.Record) *wire.AppendRequest{
		"a client ID":      func(r wire.Record) *wire.AppendRequest { return appendTo("t", "billing", 1, r) },
		"a Kafka producer": func(r wire.Record) *wire.AppendRequest { return produceTo("t", "", wire.Producer{ID: 1}, r) },
	} {
		l := newLeader(t, New(wire.Membership{}), roomyLimits())
		l.expect(wire.OK, &wire.ClientRequest{Action: wire.OpenID})
		l.expect(wire.OK, &wire.TopicRequest{Name: "t", Partitions: 1})
		if l.expect(wire.OK, numbered(invoice)).Repeat {
			t.Errorf("%s: the first try is called a repeat", name)
		}
		l.commit()

		l = newLeader(t, reloaded(t, l.state), roomyLimits())
		if result := l.decide(numbered(later)); !result.Code.Saved() || !result.Repeat {
			t.Errorf("%s: a retry with a later time got %+v", name, result)
		}
		l.expect(wire.SequenceConflict, numbered(other))
	}
}

// A client is told its new ID when that commits, and the state may apply it later.
func TestAnIssuedIDWorksBeforeItIsApplied(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	id := l.expect(wire.OK, &wire.ClientRequest{Action: wire.OpenID, Owner: "ann"}).Client
	l.expect(wire.OK, appendTo("s", id, 1, wire.Record{}))
	l.expect(wire.ClientRetired, appendTo("s", "~1@bob", 1, wire.Record{}))
	l.expect(wire.NotIssued, appendTo("s", "~2@ann", 1, wire.Record{}))
	l.commit()

	l.expect(wire.OK, appendTo("s", id, 2, wire.Record{}))
	l.expect(wire.OK, &wire.ClientRequest{Action: wire.RetireID, Client: id})
	l.commit()
	l.expect(wire.ClientRetired, appendTo("s", id, 3, wire.Record{}))
}

func TestARetryBeyondTheWindowIsNotCalledSaved(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	for sequence := range wire.Sequence(wire.MinKeep + 1) {
		l.expect(wire.OK, appendTo("s", "billing", sequence+1, wire.Record{Value: []byte("new")}))
	}
	l.commit()
	for _, value := range []string{"old", "new"} {
		if l.expect(wire.Unchecked, appendTo("s", "billing", 1, wire.Record{Value: []byte(value)})).Code.Saved() {
			t.Errorf("%q is called saved", value)
		}
	}
	l.expect(wire.SequenceConflict, appendTo("another", "billing", 2, wire.Record{Value: []byte("new")}))
}

func TestAnEndedIDSaysWhichNumbersMayBeSaved(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	for _, id := range []string{"billing", l.openID("")} {
		l.expect(wire.OK, appendTo("s", id, 1, wire.Record{}))
		l.expect(wire.OK, &wire.ClientRequest{Action: wire.RetireID, Client: id})
		for range 2 { // While that is only planned, and once it is applied.
			if bound := l.expect(wire.ClientRetired, appendTo("s", id, 1, wire.Record{})).Sequence; bound < 1 || id == "billing" && bound > 1 {
				t.Errorf("%q saved one number, and is said to have saved up to %d", id, bound)
			}
			l.commit()
		}
	}
}

func TestAnIDThatIsYetToBeIssuedIsNotCalledRetired(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	l.expect(wire.NotIssued, &wire.ClientRequest{Action: wire.RetireID, Client: "~1"})
	l.expect(wire.NotIssued, &wire.ClientRequest{Action: wire.LastSequence, Client: "~1"})
	l.expect(wire.NotIssued, appendTo("s", "~1", 1, wire.Record{}))
	l.expect(wire.OK, appendTo("s", l.openID(""), 1, wire.Record{}))
}

// An append is applied while the retirement behind it is still only planned.
func TestARetirementOutlastsTheAppendAheadOfIt(t *testing.T) {
	for _, id := range []string{"billing", "~1"} {
		l := newLeader(t, New(wire.Membership{}), roomyLimits())
		l.openID("")
		l.expect(wire.OK, appendTo("s", id, 1, wire.Record{}))
		retirement := l.planner.Decide(&wire.ClientRequest{Action: wire.RetireID, Client: id}, 0, true).Command
		l.commit()
		l.expect(wire.ClientRetired, appendTo("s", id, 2, wire.Record{}))
		l.commands = append(l.commands, retirement)
		l.commit()
		l.expect(wire.ClientRetired, appendTo("s", id, 2, wire.Record{}))
	}
}
