package replica

import (
	"time"

	"tideline/internal/notice"
	"tideline/internal/wire"
)

// forwards numbers the writes that pass between replicas. A lane may repeat an envelope, and if both copies were
// decided, the client could be told "refused" of one while the other is saved.
type forwards struct {
	sent uint64
	seen []forwarder

	// One write at a time is timed, to see whether the leader is of any use to the clients that cannot reach it.
	timed          timedForward
	neglectedSince time.Duration // When the first write was passed on that came after the last prompt answer, or 0.
}

type timedForward struct {
	connection Connection
	id         wire.RequestID
	term       wire.Term
	sentAt     time.Duration
}

type forwarder struct {
	boot   wire.Boot
	number uint64
}

const maxForwarders = 256

func (r *Replica) forward(leader wire.NodeID, w write) {
	r.board.Trace(notice.WriteForwarded)
	r.forwards.sent++
	r.node.Send(leader, &wire.Forward{Number: r.forwards.sent, Connection: uint64(w.origin.connection), Request: w.request})

	f, timeout := &r.forwards, r.config.Timing.ElectionTimeout
	switch waited := r.now - f.timed.sentAt; {
	case f.neglectedSince == 0 || f.timed.term != r.node.Term() || waited > 8*timeout:
		f.neglectedSince = r.now
	case waited < timeout:
		return
	case r.now-f.neglectedSince > 3*timeout:
		r.node.Challenge("clients cannot reach it, and it neglects the writes that are passed on for them")
	}
	f.timed = timedForward{w.origin.connection, w.request.Routing().ID, r.node.Term(), r.now}
}

func (r *Replica) receiveForwarded(forwarded *wire.Forwarded) {
	f, connection, result := &r.forwards, Connection(forwarded.Connection), &forwarded.Result
	if f.timed.connection == connection && f.timed.id == result.ID && result.Code != wire.Busy &&
		r.now-f.timed.sentAt < r.config.Timing.ElectionTimeout {
		f.neglectedSince = 0
	}
	r.send(connection, result)
}

func (r *Replica) receiveForward(envelope *wire.Envelope, forward *wire.Forward) {
	f, at := &r.forwards, 0
	for at < len(f.seen) && f.seen[at].boot != envelope.FromBoot {
		at++
	}
	if at == len(f.seen) {
		f.seen = append(f.seen[max(0, len(f.seen)-maxForwarders):], forwarder{boot: envelope.FromBoot})
		at = len(f.seen) - 1
	}
	if forward.Number > f.seen[at].number {
		f.seen[at].number = forward.Number
		r.enqueue(origin{Connection(forward.Connection), envelope.From, envelope.FromBoot}, forward.Request)
	}
}
