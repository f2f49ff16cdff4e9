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

func (d *drafter) draft(r *router, commands []wire.Command, bytes int) wire.Draft {
	term, after := r.node.Term(), r.node.Log().LastTip().Digest
	// A smaller frame is drafted in less time than a thread takes to wake.
	if d.helper == nil || bytes < r.config.Limits.FrameBytes/2 || !r.lags() || !areSelfContained(commands) {
		return d.sealer.Draft(commands, term, after)
	}
	var draft wire.Draft
	d.helper(
		func() { r.owner.apply(min(bytes, r.config.Limits.FrameBytes)) },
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
