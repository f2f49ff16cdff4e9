package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

var (
	// markdownLink captures the path of a relative link, without its fragment.
	markdownLink = regexp.MustCompile(`\]\(([^)#:\s]+)(?:#[^)\s]*)?\)`)
	// journalPath is how a comment names an entry: from the repository's root.
	journalPath = regexp.MustCompile(`\bjournal/[\w/-]+\.md`)
)

// brokenLinks lists the paths that the file's text names, and that do not exist.
func brokenLinks(path, text string) (broken []string) {
	check := func(dir, target string) {
		if _, err := os.Stat(filepath.Join(dir, target)); err != nil {
			broken = append(broken, target)
		}
	}
	if filepath.Ext(path) == ".md" {
		for _, link := range markdownLink.FindAllStringSubmatch(text, -1) {
			check(filepath.Dir(path), link[1])
		}
		return broken
	}
	for _, target := range journalPath.FindAllString(text, -1) {
		check(root, target)
	}
	return broken
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, path := range filesWith(t, ".md", ".go", ".toml") {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, target := range brokenLinks(path, string(text)) {
			t.Errorf("%s names %s, which does not exist", path, target)
		}
	}
}

func TestLinksRuleFires(t *testing.T) {
	const absent = "journal" + "/absent.md" // In two parts, or the rule would find it in this file.
	for path, text := range map[string]string{
		root + "/page.md": "[a](journal/README.md#the-rest), [b](" + absent + "#part), [c](#here), [d](https://example.com/x)",
		root + "/code.go": "// See journal/README.md and " + absent + ".",
	} {
		if broken := brokenLinks(path, text); !slices.Equal(broken, []string{absent}) {
			t.Errorf("%s: got %q", path, broken)
		}
	}
}
