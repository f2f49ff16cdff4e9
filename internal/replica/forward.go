package replica

import (
	"tideline/internal/notice"
	"tideline/internal/wire"
)

// forwards numbers the writes that pass between replicas. A lane may repeat an envelope, and if both copies were
// decided, the client could be told "refused" of one while the other is saved.
type forwards struct {
	sent uint64
	seen []forwarder
}

type forwarder struct {
	boot   wire.Boot
	number uint64
}

const maxForwarders = 256

func (r *Replica) forward(w write) {
	r.forwards.sent++
	forward := &wire.Forward{Number: r.forwards.sent, Connection: uint64(w.origin.connection), Request: w.request}
	if w.request.Routing().ByChoice && !r.config.Node.IsRelay() {
		r.passOnByChoice(forward)
		return
	}
	r.board.Trace(notice.WriteForwarded)
	r.node.Forward(forward)
}

func (r *Replica) receiveForwarded(forwarded *wire.Forwarded) {
	if forwarded.Result.Code != wire.Busy {
		r.node.ForwardAnswered()
	}
	r.send(Connection(forwarded.Connection), &forwarded.Result)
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
