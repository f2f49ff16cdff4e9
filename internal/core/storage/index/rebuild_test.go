package index

import (
	"strings"
	"testing"
)

// The bytes may be whole, behind an archive that lies for a while. An operator who is told "lost" may give them up.
func TestAHoleNamesTheArchiveAndClaimsNoLoss(t *testing.T) {
	if said := new(Hole).Error(); !strings.Contains(said, "archive") || strings.Contains(said, "are lost") {
		t.Errorf("a reader is told: %s", said)
	}
}
