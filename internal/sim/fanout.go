package sim

import (
	"maps"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/machine"
)

// fading is the credit of the reads that a replica has ended, and the rounds in which it did. Its fan-out stage may go on
// sending to one until it has heard of that round, and no longer.
type fading map[request]fadingRead

type fadingRead struct{ credit, round int }

// checkReads judges what the replica itself sends to its reads in a round.
func (w *world) checkReads(n *node, before *wire.Status, events []replica.Event, replies []replica.ToClient) {
	if before == nil {
		n.fading = fading{}
	} else {
		w.checkWithheld(n, before.Commit, replies)
	}
	n.credits.check(events, replies, func(key request, credit int) { n.fading[key] = fadingRead{credit, n.Rounds()} })
	w.checkService(n, before, events, replies)
}

// Fanned implements machine.Watcher. The stage's messages are held to the same rules as the replica's, as of what it has heard.
func (w *world) Fanned(m *machine.Machine, round machine.Fanned) {
	n := w.nodes[m.Place]
	maps.DeleteFunc(n.fading, func(_ request, r fadingRead) bool { return r.round <= round.Heard })
	for _, reply := range round.Replies {
		checkTight(reply.Message)
		key := request{reply.Connection, wire.ReplyID(reply.Message)}
		if r, isFading := n.fading[key]; isFading {
			left := credits{key: r.credit}
			left.spend(reply)
			n.fading[key] = fadingRead{left[key], r.round}
			continue
		}
		n.credits.spend(reply)
		w.noteServed(n, []replica.ToClient{reply})
	}
	w.checkWithheld(n, round.Applied, round.Replies)
}

// checkTight sees that the stage sends no batch twice. A client would drop the spare one, so no history could show that.
func checkTight(message wire.Message) {
	entries, isRead := message.(*wire.Entries)
	if !isRead {
		return
	}
	for _, sent := range entries.Lent() {
		if sent.Index < entries.From || sent.Index >= entries.Next {
			failure.Raise(failure.WithinCredit, "read %d is sent the batch at %d for [%d, %d)", entries.ID, sent.Index, entries.From, entries.Next)
		}
	}
}

// Fanned implements machine.Watcher. The clients' histories show what the stage sent.
func (outcomeWatcher) Fanned(*machine.Machine, machine.Fanned) {}
