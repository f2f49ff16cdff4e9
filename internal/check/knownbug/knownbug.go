// Package knownbug marks a test as one that shows an open bug, and so is expected to fail in one way.
//
//	bug := knownbug.Expect(t, "H7")
//	...
//	if pause > 5*time.Second {
//		bug.Errorf("appends resumed after %v", pause)
//	}
//
// The test runs unchanged. Only what it reports through the mark is expected: t.Error and t.Fatal still fail it.
// Each marked test has a row in docs/known-issues.md, and internal/check/lint fails if the two lists differ.
//
// What each test saw goes to its log, and to the file that KNOWN_BUGS_SEEN names, which `make test` prints last.
package knownbug

import (
	"fmt"
	"os"
	"strings"
	"sync"
)

// T is the part of a testing.T that a mark needs.
type T interface {
	Name() string
	Cleanup(func())
	Failed() bool
	Skipped() bool
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Bug collects the symptoms of one open bug in one test.
type Bug struct {
	mutex    sync.Mutex
	symptoms []string
}

// Expect marks a test that shows the bug every time. It fails if it does not, so that a cure removes the mark.
func Expect(t T, id string) *Bug { return mark(t, id, true) }

// Sometimes marks a test that shows the bug only in some runs, as with a race. Such a test passes either way, so it needs an
// outer bound: it must fail if the symptom is much worse than the known issues say.
func Sometimes(t T, id string) *Bug { return mark(t, id, false) }

// Limit marks a test that shows what no protocol can prevent, and docs/guarantees.md lists. That is no bug, so it is not reported
// as one. The test fails if the symptom does not show, since the document would then be wrong.
func Limit(t T) *Bug {
	limit := new(Bug)
	t.Cleanup(func() {
		limit.mutex.Lock()
		defer limit.mutex.Unlock()
		if len(limit.symptoms) == 0 && !t.Failed() && !t.Skipped() {
			t.Errorf("this limit did not show: correct the test, or docs/guarantees.md")
		}
	})
	return limit
}

// Errorf reports the bug's symptom. The test goes on, and does not fail.
func (b *Bug) Errorf(format string, args ...any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.symptoms = append(b.symptoms, fmt.Sprintf(format, args...))
}

func mark(t T, id string, certain bool) *Bug {
	bug := new(Bug)
	t.Cleanup(func() {
		bug.mutex.Lock()
		defer bug.mutex.Unlock()
		switch {
		case len(bug.symptoms) > 0:
			report(t, id, "EXPECTED FAILURE: "+strings.Join(bug.symptoms, "; "))
		case t.Failed():
			report(t, id, "failed in another way")
		case t.Skipped():
			report(t, id, "NOT RUN")
		case certain:
			t.Errorf("known bug %s did not show. If it is fixed, remove this mark and its row in docs/known-issues.md", id)
		default:
			report(t, id, "did not show this time")
		}
	})
	return bug
}

func report(t T, id, verdict string) {
	line := fmt.Sprintf("known bug %s, %s: %s", id, t.Name(), verdict)
	t.Logf("%s", line)

	// go test hides the log of a test that passes, and an open bug must not look like one. The variable is unset because a
	// lone `go test` has nobody to print the file. `make test` sets it.
	path := os.Getenv("KNOWN_BUGS_SEEN")
	if path == "" {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err == nil {
		defer file.Close()
		_, err = fmt.Fprintln(file, line)
	}
	if err != nil {
		t.Errorf("cannot record known bug %s: %v", id, err)
	}
}
