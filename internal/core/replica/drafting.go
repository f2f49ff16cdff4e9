package replica

import "tideline/internal/core/wire"

// Helper runs two pieces of work that share no memory, and returns once both are done. The first is for the calling thread. The
// second may run on any, before, during or after that.
type Helper func(own, other func())

// UseHelper lets a busy leader copy and hash its next frame on another thread, while it applies the frames before.
func (r *Replica) UseHelper(helper Helper) { r.router.drafter.helper = helper }

// drafter puts a leader's frames together.
type drafter struct {
	sealer wire.Sealer
	helper Helper // It may be nil.
}

// applyAndDecide reports whether the state is up to date. A leader that wants help decides first, so that it has applying to do meanwhile.
func applyAndDecide(r *Replica) (current bool) {
	before := r.node.Log().Last()
	if w := &r.router.writes; w.planner != nil && r.router.drafter.wantsHelp(&r.router, w.queue.bytes) {
		r.router.advanceWrites()
	}
	if current = r.applySome(); r.node.Log().Last() == before {
		r.router.advanceWrites()
	}
	return current
}

// wantsHelp is false for a frame that is drafted in less time than a thread takes to wake.
func (d *drafter) wantsHelp(r *router, bytes int) bool {
	return d.helper != nil && bytes >= r.config.Limits.FrameBytes/2 && r.lags()
}

func (d *drafter) draft(r *router, commands []wire.Command, bytes int) wire.Draft {
	term, after := r.node.Term(), r.node.Log().LastTip().Digest
	if !d.wantsHelp(r, bytes) || !areSelfContained(commands) {
		return d.sealer.Draft(commands, term, after)
	}
	var draft wire.Draft
	d.helper(
		func() { r.owner.apply(r.config.Limits.FrameBytes / 4) }, // It finishes the frame that it has begun.
		func() { draft = d.sealer.Draft(commands, term, after) },
	)
	return draft
}

// areSelfContained reports whether the commands are sure to share no memory with the state.
func areSelfContained(commands []wire.Command) bool {
	for _, command := range commands {
		switch command.(type) {
		case *wire.Order, *wire.IndexBlock:
		default:
			return false
		}
	}
	return true
}
