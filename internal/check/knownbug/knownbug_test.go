package knownbug

import (
	"os"
	"path/filepath"
	"testing"
)

type fakeTest struct {
	cleanup         func()
	failed, skipped bool
}

func (f *fakeTest) Name() string          { return "TestFake" }
func (f *fakeTest) Cleanup(do func())     { f.cleanup = do }
func (f *fakeTest) Failed() bool          { return f.failed }
func (f *fakeTest) Skipped() bool         { return f.skipped }
func (f *fakeTest) Logf(string, ...any)   {}
func (f *fakeTest) Errorf(string, ...any) { f.failed = true }

func TestOnlyTheSymptomIsExpected(t *testing.T) {
	symptom := func(_ *fakeTest, bug *Bug) { bug.Errorf("a pause of %d s", 6) }
	nothing := func(*fakeTest, *Bug) {}
	skip := func(test *fakeTest, _ *Bug) { test.skipped = true }
	lossToo := func(test *fakeTest, bug *Bug) {
		symptom(test, bug)
		test.Errorf("an entry is lost")
	}
	const shown = "known bug X1, TestFake: EXPECTED FAILURE: a pause of 6 s\n"
	for name, example := range map[string]struct {
		mark  func(T, string) *Bug
		body  func(*fakeTest, *Bug)
		fails bool
		says  string
	}{
		"it shows":             {Expect, symptom, false, shown},
		"it shows with a loss": {Expect, lossToo, true, shown},
		"it is cured":          {Expect, nothing, true, ""},
		"it is not run":        {Expect, skip, false, "known bug X1, TestFake: NOT RUN\n"},
		"a race does not show": {Sometimes, nothing, false, "known bug X1, TestFake: did not show this time\n"},
	} {
		path := filepath.Join(t.TempDir(), "seen")
		t.Setenv("KNOWN_BUGS_SEEN", path)
		test := new(fakeTest)
		example.body(test, example.mark(test, "X1"))
		test.cleanup()
		if said, _ := os.ReadFile(path); test.failed != example.fails || string(said) != example.says {
			t.Errorf("%s: failed is %v, and it said %q", name, test.failed, said)
		}
	}
}
