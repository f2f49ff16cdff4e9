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
		"a used seed":          TestACopyOfAUsedSeedStartsNoSecondLog,
		"a restore's majority": TestAMajorityOfARestoresDisksStarts,
	} {
		t.Run(name, test)
	}
}

// isUnderTheDefault tells a site which of the two runs this is.
func isUnderTheDefault(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestUnderTheDefault/") }
