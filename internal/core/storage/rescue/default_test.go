package rescue

import (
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
	tellStories(t, true,
		1511149, // Frames in doubt.
		36, 144, // An unsealed frame loses its stamp, or is lost.
		2000702, 2001141, 2001452, 2001839, 2002020, 2002518, // Whole frames lie beyond such damage.
		2000867, // The archive has a frame beyond a segment that it rejects.
		2002347, // Only links tie a survivor to the archive.
		2008546, // A block list rots beneath a page of hashes that is absent.
		2010482, // A survivor with no checkpoint has forked just before a hole in the archive.
		2013551, // Only the second survivor has seen the seed that names a predecessor.
		2033716, // The archive goes on beyond the survivor, and has lost the states that lead there.
		2033501, // The objects beside the holes are of another term than the survivor's side of a fork.
		2035288, // A sound segment is followed by one that an earlier rescue overruled.
		5204044, // The same, where only the link in a survivor's next frame shows it to be sound.
		9100415, // Only the frames beneath a lost checkpoint show a fork.
	)
}

// isUnderTheDefault tells a site which of the two runs this is.
func isUnderTheDefault(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestUnderTheDefault/") }
