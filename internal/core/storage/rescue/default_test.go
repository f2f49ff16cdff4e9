package rescue

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// These tests start a majority without the other voters, with strict recovery off. Here they run again with it on, and an
// operator to resume.
func TestUnderTheDefault(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"a restore keeps more": TestAForcedRestartSaysSoIfARestoreKeepsMore,
		"a rehearsal":          TestARehearsalPutsNothingInTheLiveClustersArchive,
		"two seedings":         TestTwoSeedingsNeverMix,
		"a withheld segment":   TestASegmentThatWasNotPutBackIsNotDropped,
		"a restore's majority": TestAMajorityOfARestoresDisksStarts,
	} {
		t.Run(name, test)
	}
}

func TestStoriesUnderTheDefault(t *testing.T) {
	t.Parallel()
	const framesInDoubt, unsealedStampLost, unsealedFrameLost = 1511149, 36, 144
	seeds := append(slices.Concat(slices.Collect(maps.Values(usualStories))...), framesInDoubt, unsealedStampLost, unsealedFrameLost)
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		for _, fault := range tellUnder(true, seed, map[string]int{}) {
			t.Errorf("story %d: %s", seed, fault)
		}
	}
}

// isUnderTheDefault tells a site which of the two runs this is.
func isUnderTheDefault(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestUnderTheDefault/") }
