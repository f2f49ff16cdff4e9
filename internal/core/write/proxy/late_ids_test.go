package proxy

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

func (b *bench) sendOne(request wire.Write) {
	b.add(request, 100)
	b.Seal(b.now)
}

func TestALateIDGoesToOneRequestOfItsOwnUser(t *testing.T) {
	b := newBench()
	b.SetSyncTime(3 * time.Second)
	timely, late := wire.WithOwner("~1", "alice"), wire.WithOwner("~2", "alice")
	b.sendOne(&wire.ClientRequest{Action: wire.OpenID})
	b.sendOne(&wire.ClientRequest{Action: wire.OpenID})
	results := []wire.Result{{ID: b.ids[0], Client: timely}, {ID: b.ids[1], Client: late}}
	b.Receive(b.now, leader, results[:1])
	b.wait(5 * time.Second)
	b.Receive(b.now, leader, results)

	if id, found := b.TakeLateID(b.now, "bob"); found {
		t.Errorf("bob was given %q", id)
	}
	if id, _ := b.TakeLateID(b.now, "alice"); id != late {
		t.Errorf("alice was given %q, not %q", id, late)
	}
	b.Receive(b.now, leader, results)
	if id, found := b.TakeLateID(b.now, "alice"); found {
		t.Errorf("%q was handed out twice", id)
	}
}

func TestAnIDGoesToARelayOrIsKeptButNeverBoth(t *testing.T) {
	for waited, wantKept := range map[time.Duration]bool{100 * time.Millisecond: false, 4 * time.Second: true} {
		b := newBench()
		b.SetSyncTime(3 * time.Second)
		result := wire.Result{Client: "~1"}
		b.KeepIDFromRelay(b.now, waited, &result)
		if _, kept := b.TakeLateID(b.now, ""); kept != wantKept || kept == (result.Client != "") || kept == result.Code.Saved() {
			t.Errorf("after %v the relay is told %+v, and it is %t that the ID is kept", waited, result, kept)
		}
	}
}

// It cannot be sent again, so only a longer wait would help, and a proxy must answer within five seconds.
func TestAnUnnumberedAppendOutlastsASlowCommit(t *testing.T) {
	bug := knownbug.Expect(t, "H5")
	b := newBench()
	b.SetSyncTime(3 * time.Second)
	b.sendOne(&wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{})}}}})
	b.wait(6 * time.Second)
	b.answer(leader, wire.OK, 0)
	if code := b.results[0][0]; code != wire.OK {
		bug.Errorf("an append that was saved after 6 s was answered %v", code)
	}
}
