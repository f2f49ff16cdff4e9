package explore

import (
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/notice"
	"tideline/internal/raft"
	"tideline/internal/wire"
)

const replicas = 3

// disk is a raft.Storage whose writes finish only when the search says so.
type disk struct {
	hard    raft.HardState
	frames  []wire.Frame
	pending []write
}

// write is one of a hard state, a frame to append, or a mark to truncate to.
type write struct {
	hard  *raft.HardState
	frame wire.Frame
	cut   *wire.Mark
}

func foundingDisk() disk { return disk{hard: raft.HardState{Standing: wire.Unproven}} }

func (d *disk) SaveState(hard raft.HardState) { d.pending = append(d.pending, write{hard: &hard}) }
func (d *disk) Append(frame wire.Frame)       { d.pending = append(d.pending, write{frame: frame}) }
func (d *disk) Truncate(to wire.Mark)         { d.pending = append(d.pending, write{cut: &to}) }
func (d *disk) HasRoom(wire.Position) bool    { return true }

func (d *disk) StateSaved() bool {
	return !slices.ContainsFunc(d.pending, func(w write) bool { return w.frame == nil })
}

func (d *disk) Durable() wire.Position {
	durable := d.last().End
	for _, w := range d.pending {
		if w.cut != nil {
			durable = min(durable, w.cut.End)
		}
	}
	return durable
}

func (d *disk) last() wire.Mark {
	if len(d.frames) == 0 {
		return wire.Mark{}
	}
	return d.frames[len(d.frames)-1].Mark()
}

func (d *disk) finish(count int) {
	for _, w := range d.pending[:count] {
		switch {
		case w.hard != nil:
			d.hard = *w.hard
		case w.cut != nil:
			d.frames = slices.DeleteFunc(d.frames, func(f wire.Frame) bool { return f.End() > w.cut.End })
		default:
			d.frames = append(d.frames, w.frame)
		}
	}
	d.pending = d.pending[count:]
}

// replica is the real consensus code on such a disk.
type replica struct {
	id   wire.NodeID
	node *raft.Node
	disk disk
	// runs has this replica's boot number, and the newest that it has heard of each peer. They count from 1.
	runs [replicas + 1]wire.Boot
	// A leader's count of attempts to send to a follower has no bound. So the search leaves it out of envelopes and
	// states, and has every Reject match the latest, which allows all that the count would and more.
	attempts [replicas + 1]uint64
}

func newReplica(id wire.NodeID) *replica {
	r := &replica{id: id, disk: foundingDisk()}
	for peer := 1; peer <= replicas; peer++ {
		r.runs[peer] = 1
	}
	r.start()
	return r
}

func (r *replica) start() {
	var base raft.Base
	for id := wire.NodeID(1); id <= replicas; id++ {
		base.Membership = base.Membership.With(wire.Member{ID: id})
	}
	r.disk.pending, r.disk.hard = nil, r.disk.hard.Restarted(r.disk.last())
	config := raft.Config{
		Cluster: 1, ID: r.id, Boot: r.runs[r.id], StrictRecovery: true,
		SegmentBytes: 1 << 30, WindowBytes: 1 << 30, MessageBytes: 1, // One frame a message, so that each can be lost alone.
		Heartbeat: time.Second, ElectionTimeout: time.Minute, Grace: time.Hour,
	}
	r.node = raft.New(config, r.disk.hard, nil, raft.NewLog(base, r.disk.frames, 0), &r.disk, new(notice.Board),
		rand.New(rand.NewPCG(1, 1)))
	for peer := wire.NodeID(1); peer <= replicas; peer++ {
		r.node.Receive(greeting(peer, r.runs[peer], r.id))
	}
}

// greeting is a pulse that says nothing but its sender's boot number.
func greeting(from wire.NodeID, boot wire.Boot, to wire.NodeID) *wire.Envelope {
	return &wire.Envelope{From: from, FromBoot: boot, To: to, Standing: wire.Unproven, Body: &wire.Pulse{}}
}

// apply carries out an event, and returns the envelopes that matter to the search.
func (r *replica) apply(e event, envelopes []*wire.Envelope) (sent []*wire.Envelope) {
	switch e.kind {
	case arrive:
		envelope := *envelopes[e.detail]
		if reject, ok := envelope.Body.(*wire.Reject); ok {
			envelope.Body = &wire.Reject{Attempt: r.attempts[envelope.From], Last: reject.Last, Commit: reject.Commit}
		}
		r.runs[envelope.From] = max(r.runs[envelope.From], envelope.FromBoot)
		r.node.Receive(&envelope)
	case stand:
		peer := r.id%replicas + 1
		order := greeting(peer, r.runs[peer], r.id)
		order.ToBoot, order.Term, order.Body = r.runs[r.id], r.node.Term(), &wire.TakeOver{}
		r.node.Receive(order)
	case propose:
		r.node.Propose(nil, 1)
	case sync:
		r.disk.finish(len(r.disk.pending))
	case losePower, rollBack:
		if r.disk.finish(int(e.detail)); e.kind == rollBack {
			r.disk = foundingDisk()
		}
		r.runs[r.id]++
		r.start()
		for peer := r.id%replicas + 1; peer != r.id; peer = peer%replicas + 1 {
			sent = append(sent, greeting(r.id, r.runs[r.id], peer))
		}
	}
	r.node.Advance()
	for _, envelope := range r.node.Emit() {
		switch body := envelope.Body.(type) {
		case *wire.Pulse, *wire.HeartbeatReply:
			continue // They serve timers and reads.
		case *wire.Ballot:
			if !body.Granted {
				continue // A refusal can only stop what would happen if it were lost.
			}
		case *wire.Replicate:
			r.attempts[envelope.To], body.Attempt = body.Attempt, 0
		case *wire.Heartbeat:
			body.Reached = wire.Mark{} // No witnesses, so that a rollback goes unnoticed.
		}
		sent = append(sent, envelope)
	}
	return sent
}

// history is a log, as the digests of its frames.
type history []uint32

func (h history) startsWith(prefix history) bool {
	return len(h) >= len(prefix) && slices.Equal(h[:len(prefix)], prefix)
}

// view is what the search and its checks need to know of a replica.
type view struct {
	role      wire.Role
	term      wire.Term
	accepting bool
	expelled  bool
	runs      [replicas + 1]wire.Boot
	pending   int

	log, committed, synced history
}

func (r *replica) view() view {
	v := view{
		role: r.node.Role(), term: r.node.Term(), accepting: r.node.Accepting(), expelled: r.node.Expelled() != nil,
		runs: r.runs, pending: len(r.disk.pending),
	}
	log := r.node.Log()
	for frame := log.FrameAt(0); frame != nil; frame = log.FrameAt(frame.End()) {
		if v.log = append(v.log, frame.Digest()); frame.End() <= log.Commit().End {
			v.committed = v.log
		}
	}
	for _, frame := range r.disk.frames {
		v.synced = append(v.synced, frame.Digest())
	}
	return v
}
