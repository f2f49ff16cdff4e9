package replica_test

import (
	"strings"
	"testing"
)

// These tests restart a majority without the other voters, with strict recovery off. Here they run again with it on, and an
// operator to resume.
func TestUnderTheDefault(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"deletion":          TestDeletionNeedsTheSettingsOfEveryVoter,
		"a removed replica": TestARemovedReplicaGainsNothingBySpeakingFirst,
		"two foundings":     TestTwoFoundingsUnderOneIDNeverMix,
		"a forgotten vote":  TestADiskThatIsRolledBackOverAVoteHelpsNoEarlierTerm,
		"a damaged disk":    TestADamagedRollbackTakesNoVoteOutOfTheAnchor,
		"an earlier anchor": TestARollbackToBeforeTheAnchorTakesNoVoteOutOfIt,
	} {
		t.Run(name, test)
	}
}

// isUnderTheDefault tells a rig which of the two runs this is.
func isUnderTheDefault(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestUnderTheDefault/") }
