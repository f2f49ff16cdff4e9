package lint

import (
	"os"
	"strings"
	"testing"
)

func TestGuaranteesNameRealTestsAndEveryLimit(t *testing.T) {
	page, err := os.ReadFile(root + "/docs/guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	exists := map[string]bool{}
	for _, path := range goFiles(t) {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, function := range strings.Split(string(source), "\nfunc ")[1:] {
			name, _, _ := strings.Cut(function, "(")
			exists[name] = true
			if strings.Contains(function, "knownbug."+"Limit(") && !strings.Contains(string(page), "`"+name+"`") {
				t.Errorf("%s shows a limit, and is not in docs/guarantees.md", name)
			}
		}
	}
	for _, named := range testName.FindAllStringSubmatch(string(page), -1) {
		if !exists[named[1]] {
			t.Errorf("docs/guarantees.md names %s, which does not exist", named[1])
		}
	}
}
