package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tideline/internal/core/wire"
)

// The feed asks about all that lies before a stream's start, or only about the last of it. Either must tell of any entry there that
// went after the read began, and of none that had gone before.
func TestATrimIsNewJustIfAnEntryBeforeItsEndWentLater(t *testing.T) {
	const entries, steps = 6, 6
	for seed := range uint64(3000) {
		random, s := rand.New(rand.NewPCG(seed, 0)), New(wire.Membership{})
		var start wire.Offset
		var goneAt [entries]wire.Position

		for at := wire.Position(1); at <= steps; at++ {
			from := wire.Offset(random.IntN(entries))
			taken := wire.OffsetRange{From: from, Until: min(from+1+wire.Offset(random.IntN(2)), entries)}
			if random.IntN(3) == 0 && taken.Until > start {
				taken.From, start = start, taken.Until
				s.Removals.NoteTrim("s", taken, at)
			} else {
				s.Removals.NoteErasure(&wire.Erase{Stream: "s", Start: start, Ranges: wire.OffsetRanges{taken}}, at)
			}
			for offset := taken.From; offset < taken.Until; offset++ {
				if goneAt[offset] == 0 {
					goneAt[offset] = at
				}
			}
			for since := wire.Position(0); since <= at && start > 0; since++ {
				lost := slices.Max(goneAt[:start]) > since
				for _, first := range []wire.Offset{0, start - 1} {
					removal := wire.Removal{Stream: "s", Cause: wire.CauseTrimmed, Offsets: wire.OffsetRange{From: first, Until: start}}
					if told := s.Removals.MayBeSince(&removal, since); told != lost {
						t.Fatalf("seed %d: %v went at %v, and a read since %d is told: %v", seed, removal.Offsets, goneAt, since, told)
					}
				}
			}
		}
	}
}
