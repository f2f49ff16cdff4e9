package proxy

import (
	"testing"
	"time"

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

func unnumberedAppend() *wire.AppendRequest {
	return &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{})}}}}
}

// It cannot be sent again, so only a longer wait helps.
func TestAnUnnumberedAppendOutlastsASlowCommit(t *testing.T) {
	b := newBench()
	b.SetSyncTime(3 * time.Second)
	b.sendOne(unnumberedAppend())
	b.wait(6 * time.Second)
	b.answer(leader, wire.OK, 0)
	b.expect(t, "[[ok]]")
}

func TestAnUnnumberedAppendHoldsUpNoOtherAnswerAndWaitsOnlyForSlowDisks(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"the disks recover": func(b *bench) { b.SetSyncTime(time.Millisecond); b.wait(0) },
		"the write is lost": func(b *bench) { b.wait(7 * time.Second) },
		"the disks hang":    func(b *bench) { b.SetSyncTime(time.Hour); b.wait(longestCommit) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench()
			b.SetSyncTime(3 * time.Second)
			numbered := unnumberedAppend()
			numbered.Client, numbered.Sequence = "c", 1
			for _, request := range []wire.Write{unnumberedAppend(), numbered, unnumberedAppend()} {
				b.sendOne(request)
			}
			b.wait(5 * time.Second)
			b.expect(t, "[[] [unknown] []]")
			end(b)
			b.expect(t, "[[unknown] [unknown] [unknown]]")
		})
	}
}
