package rescue

import (
	"fmt"
	"slices"

	"tideline/internal/index"
	"tideline/internal/state"
	"tideline/internal/store"
	"tideline/internal/wire"
)

// A leader that was reverted with its memory seals two frames under one mark, so two survivors' logs can differ though their
// terms agree. Only digests show that.

// leadsElsewhere reports whether the survivor has another frame than the log's last under its mark. Its later frames then
// follow that one, and not this log.
func (s survivor) leadsElsewhere(log *state.State) bool {
	at, found := slices.BinarySearchFunc(s.Frames, log.Mark, func(frame wire.Frame, mark wire.Mark) int {
		return frame.Mark().Compare(mark)
	})
	return found && log.Digest != 0 && s.Frames[at].Digest() != log.Digest
}

// firstOtherFrame finds where the survivor, whose checkpoint is given, has another frame of the same term than a seed. A seed
// has the digests only of its latest frames with entries, so not every difference is found.
func (s survivor) firstOtherFrame(checkpoint, seed *state.State) (start wire.Position, found bool) {
	digests := map[wire.Position]uint32{}
	for _, p := range checkpoint.Whole.LoosePointers() {
		digests[p.At] = p.Digest
	}
	for _, frame := range s.Frames {
		digests[frame.Address()] = frame.Digest()
	}
	latest := seed.Whole.LoosePointers()
	at := slices.IndexFunc(latest, func(p index.Pointer) bool {
		digest, isKnown := digests[p.At]
		return isKnown && digest != p.Digest && s.own.Reigns.ReignEnding(p.At) == seed.History.ReignEnding(p.At)
	})
	if at < 0 {
		return 0, false
	}
	return latest[at].At - wire.StampBytes, true
}

// checkOtherFrame decides on a survivor that has another frame than the seed under one mark.
func (s *Seed) checkOtherFrame(survey *store.Survey, start wire.Position, isLonger bool) error {
	// A holder was among those that the seed was made from, so its log has been weighed already.
	isHolder := slices.ContainsFunc(s.holders, func(h holder) bool { return h.node == survey.Manifest.Node })
	switch {
	case start < survey.Commit:
		return fmt.Errorf("the data directory has another frame at %v than the seed, and knows it to be committed. Make the "+
			"seed here instead, with `tideline force-restart`, and do not empty this directory", start)
	case isLonger && !isHolder:
		return fmt.Errorf("the data directory has another frame at %v than the seed, and a longer log. If this is the replica "+
			"that was reverted, move the directory away. See 'Two frames under one mark' in the runbook", start)
	}
	return nil
}
