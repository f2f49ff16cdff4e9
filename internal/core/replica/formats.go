package replica

import (
	"errors"
	"fmt"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// ErrOutdated is the Halt of a node that went back to the release before while the upgrade was being finalized.
var ErrOutdated = errors.New("the upgrade has been finalized, so this release can no longer run here: start the newer one")

// formats keeps a node to what the release before can read, until the log says that every node has left that. See wire.Format.
type formats struct {
	*parts
	// current is the cluster's format, by this node's log or an admitted peer's word. A gateway has no log, and another node's may be empty.
	current wire.Format
	// finalizedIn is the last term in which this leader has decided to raise that.
	finalizedIn wire.Term
	// planned is the format at the end of all that this leader has planned.
	planned wire.Format
	warnAt  time.Duration

	releasesAt time.Duration // See releaseChores.
}

// follow takes in the format that the state has reached.
func (f *formats) follow() error {
	if f.state.Format() > f.config.Release.Newest {
		return ErrOutdated
	}
	f.store.NoteFormat(f.state.Format())
	f.current = max(f.current, f.store.Manifest().Format)
	return nil
}

// understands reports whether to take an envelope. One in a format that this release no longer writes shows that the cluster is too old
// to join, unless its sender has not been admitted. That may be a gateway or an empty node, which learns the format from the answer.
func (f *formats) understands(envelope *wire.Envelope) bool {
	return envelope.Format == f.current || f.understandsOther(envelope)
}

func (f *formats) understandsOther(envelope *wire.Envelope) bool {
	newest := f.config.Release.Newest
	if envelope.IsIn(wire.OldestFormat, newest) || envelope.Standing != wire.Proven && envelope.IsIn(wire.BaseFormat, newest) {
		return true
	}
	if f.now >= f.warnAt {
		f.warnAt = f.now + time.Minute
		advice := "its cluster's upgrade has been finalized, so start the newer release here"
		if envelope.Format < newest {
			advice = "a release joins only the one before it, so upgrade to that and finalize first"
		}
		f.board.Warn(notice.FormatUnknown, "node %d is ignored, since it uses format %d, which this release does not speak: %s",
			envelope.From, envelope.Format, advice)
	}
	return false
}

// hear is for an envelope in a later format than the current. It takes no word from a node that has not been admitted, or from a relay that this node does not copy from.
func (f *formats) hear(envelope *wire.Envelope) {
	if envelope.Standing != wire.Proven || envelope.Founding.Contradicts(f.node.Founding()) {
		return
	}
	if uplink := f.node.Tree().Uplink(); !envelope.From.IsRelay() || uplink != nil && uplink.Source() == envelope.From {
		f.current = envelope.Format
	}
}

// checkCommands stops a leader before it logs what would stop every node of the release before, for good.
func (f *formats) checkCommands(commands []wire.Command) {
	for _, command := range commands {
		assert.That(wire.FormatOf(command) <= f.current, "a command waits for its format")
	}
}

// refusalOf is for the node that a client asks, since a leader of the release before could not parse the write.
func (f *formats) refusalOf(write wire.Write) *wire.Result {
	if request, isAppend := write.(*wire.AppendRequest); isAppend && request.HasLarge && f.current < 9 {
		return new(wire.Refusal(wire.TooLarge, "an entry has at most %d bytes until the upgrade is finalized", wire.MaxEntryBytes))
	}
	if needed := wire.FormatOf(write); needed > f.current {
		return &wire.Result{Code: wire.Unsafe, Detail: fmt.Sprintf("that needs format %d: run 'tideline upgrade finalize' first", needed)}
	}
	return nil
}

// finalize decides a FinalizeRequest. A silent node may be of either release, so it counts as the old one. Only a silent gateway does
// not, since the log has no record of it, and it has nothing to lose.
func (f *formats) finalize(format wire.Format) state.Decision {
	if format <= f.state.Format() {
		return state.Decision{}
	}
	const advice = "start it with the new release, or remove it with 'tideline member remove'"
	for _, member := range f.node.Log().Membership().Members {
		switch release := f.node.Roster.ReleaseOf(member.ID); {
		case release.Newest == 0:
			return refuse(wire.Unsafe, fmt.Sprintf("replica %d is not in touch with the leader: %s", member.ID, advice))
		case release.Newest < format:
			return refuse(wire.Unsafe, fmt.Sprintf("replica %d runs release %s, which lacks format %d", member.ID, release.Name, format))
		}
	}
	tree := f.node.Tree()
	switch laggard, silent := tree.Laggard(), f.state.RelayRoll.Without(tree.Disks().Relays).IDs(); {
	case laggard.Node != 0 && laggard.Newest < format:
		return refuse(wire.Unsafe, fmt.Sprintf("node %d was last heard to run a release that lacks format %d", laggard.Node, format))
	case !tree.HasBeenToured():
		return refuse(wire.Busy, "the leader has only just started, and may not have heard of every relay")
	case len(silent) > 0:
		return refuse(wire.Unsafe, fmt.Sprintf("relay %d has not been heard of lately: %s", silent[0], advice))
	case !f.store.HasRoom(f.node.Log().Last().End):
		return state.RefuseFull()
	}
	f.finalizedIn, f.planned = f.node.Term(), format
	return state.Decision{Command: &wire.SetFormat{Format: format}}
}

// isFinalizing holds back a new member, whose frame would go ahead of the round that finalizes without it.
func (f *formats) isFinalizing() bool {
	return f.finalizedIn == f.node.Term() && f.current < f.config.Release.Newest
}
