package previous_test

import (
	"os"
	"regexp"
	"testing"

	"tideline/internal/check/formats"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
	"tideline/test/previous"
)

func TestEveryChangeOfFormatHasAGate(t *testing.T) {
	if wire.NewestFormat > wire.OldestFormat+1 {
		t.Error("a release bridges only the one before")
	}
	passed := localtest.Get(os.ReadFile("passed.txt"))(t)
	for _, finding := range localtest.Get(formats.Compare(os.DirFS(previous.Source(t)), os.DirFS("../.."), wire.OldestFormat))(t) {
		if !regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(finding.Mark) + ` +\S`).Match(passed) {
			t.Errorf("%s: %s.\nSee 'To change a format' in CONTRIBUTING.md. If the release before reads and writes the same bytes "+
				"as ever, add that mark and the reason to test/previous/passed.txt.", finding.Mark, finding.Problem)
		}
	}
}
