package state

import (
	"testing"

	"tideline/internal/wire"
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
	l.expect(wire.ClientRetired, appendTo("s", "~2@ann", 1, wire.Record{}))
	l.commit()

	l.expect(wire.OK, appendTo("s", id, 2, wire.Record{}))
	l.expect(wire.OK, &wire.ClientRequest{Action: wire.RetireID, Client: id})
	l.commit()
	l.expect(wire.ClientRetired, appendTo("s", id, 3, wire.Record{}))
}
