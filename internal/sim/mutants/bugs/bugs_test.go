package bugs

import (
	"go/parser"
	"go/token"
	"slices"
	"testing"
)

const root = "../../../.."

func TestEveryBugStillApplies(t *testing.T) {
	all, err := Load()
	if err != nil {
		t.Fatal(err)
	}
	named := map[string]bool{}
	for _, bug := range all {
		if named[bug.Name] || bug.What == "" || len(bug.Edits) == 0 || (bug.MaskedBy == "") != (len(bug.Unmask) == 0) {
			t.Errorf("%s needs a name of its own, a what, an edit, and both or neither of masked_by and unmask", bug.Name)
		}
		named[bug.Name] = true
		changed, err := Apply(root, slices.Concat(bug.Edits, bug.Unmask, []Edit{NoAssertions}))
		if err != nil {
			t.Errorf("%s, in %s.toml: %v", bug.Name, bug.Area, err)
		}
		for path, text := range changed {
			if _, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution); err != nil {
				t.Errorf("%s, in %s.toml: %v", bug.Name, bug.Area, err)
			}
		}
	}
}

func TestAnEditMustMatchOnce(t *testing.T) {
	for _, old := range []string{"no such text", "func"} {
		if _, err := Apply(root, []Edit{{In: "core/base/assert", Old: old}}); err == nil {
			t.Errorf("an edit of %q was accepted", old)
		}
	}
}
