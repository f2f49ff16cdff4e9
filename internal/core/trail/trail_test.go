package trail

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

func TestAFloodIsCountedAndLeavesPlacesForOthers(t *testing.T) {
	var tally Tally
	for i := range 10_000 {
		tally.Add(wire.Rejection{Count: 1, User: "flood", Action: "read", Object: fmt.Sprint(i, strings.Repeat("\x00", 1000))})
	}
	tally.Add(wire.Rejection{Count: 1, User: "quiet", Action: "read"})
	report, total, hasQuiet := &wire.AuditRequest{Rejections: tally.Take()}, uint64(0), false
	for _, one := range report.Rejections {
		total, hasQuiet = total+one.Count, hasQuiet || one.User == "quiet"
	}
	if _, err := wire.Decode(wire.Encode(nil, report)); err != nil || total != 10_001 || !hasQuiet || len(tally.Take()) > 0 {
		t.Errorf("%d events stand for %d, with the quiet user's %v: %v", len(report.Rejections), total, hasQuiet, err)
	}
	if size := len(Batch(OfRejections(report.Rejections), 0)); size > MostBytes(report) {
		t.Errorf("they take %d bytes, and were given %d", size, MostBytes(report))
	}
}

func TestEventsFitTheRoomThatIsSetAsideForThem(t *testing.T) {
	quotes := strings.Repeat(`"`, wire.MaxNameBytes)
	author := Author{User: quotes[:64], Source: &wire.Source{Node: math.MaxUint16, Door: "native", Address: strings.Repeat("f", 64)}}
	user := &wire.User{Name: quotes[:64], Read: []string{quotes, quotes, quotes}, Subject: quotes, ReadRate: math.MaxUint64}
	users := &wire.UsersRequest{Change: wire.ChangeUsers{Put: []*wire.User{user}}}
	ranges := make(wire.OffsetRanges, wire.MaxErasedRanges)
	for i := range ranges {
		ranges[i] = wire.OffsetRange{From: wire.ToEnd, Until: wire.ToEnd}
	}
	for write, command := range map[wire.Write]wire.Command{
		users: &users.Change,
		&wire.TopicRequest{Action: wire.EraseStream, Name: quotes, Ranges: ranges}:   nil,
		&wire.TopicRequest{Action: wire.TrimTopic, Name: quotes, Before: wire.ToEnd}: nil,
		wire.NewSettingsRequest("t", map[string]string{quotes: quotes}):              nil,
		&wire.MemberRequest{Add: wire.Member{ID: 9, Addr: quotes, Peer: quotes}}:     nil,
	} {
		events := OfChange(author, write, command, wire.Users{})
		saved := &wire.Append{Batches: []wire.StreamBatch{{Stream: wire.AuditStream, Batch: Batch(events, 0)}}}
		if size := wire.EstimateSize(saved); len(events) != 1 || size > MostBytes(write) {
			t.Errorf("%d events of %s take %d bytes, and were given %d", len(events), events[0].Action, size, MostBytes(write))
		}
	}
}

// The simulator's ledger cannot demand these events, since their commands are also made unasked.
func TestAnAbortAGivingUpAndAFinalizingAreRecorded(t *testing.T) {
	giveUp := &wire.GiveUpRequest{}
	giveUp.Span.From, giveUp.Span.To = 3, 7
	for write, want := range map[wire.Write]string{
		&wire.TopicRequest{Action: wire.EraseStream, Name: "t", Staged: new(wire.StagedSearch)}: "transaction.abort t",
		giveUp:                           "log.give_up 0+3 to 0+7",
		&wire.FinalizeRequest{Format: 9}: "upgrade.finalize 9",
	} {
		events := OfChange(Author{User: "admin"}, write, nil, wire.Users{})
		if !Concerns(write) || len(events) != 1 || events[0].Action+" "+events[0].Object != want {
			t.Errorf("%T concerns the trail: %v, with the events %+v, want %s", write, Concerns(write), events, want)
		}
	}
}
