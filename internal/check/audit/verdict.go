package audit

import (
	"fmt"
	"strings"
)

// Promise is something that clients can rely on, in the words that a violation quotes.
type Promise string

// The promises that an audit checks.
const (
	Durable      Promise = "a saved append is in the log"
	AtMostOnce   Promise = "an append appears at most once"
	Placed       Promise = "a saved append is where its answer said"
	Unaltered    Promise = "entries are never altered"
	NeverRefused Promise = "a refused append never appears"
	NotInvented  Promise = "nothing appears that nobody sent"
	Atomic       Promise = "an append's entries are saved together"
	Conditional  Promise = "a saved append's conditions held"
	ClientOrder  Promise = "a client's appends keep its order"
	RealTime     Promise = "the log's order respects real time"
	Dense        Promise = "indexes and offsets are dense"
	OneOrder     Promise = "a reader sees exactly the entries of its range, in order"
	Linearizable Promise = "a linearizable read reflects every append acknowledged before it"
	CopiesAgree  Promise = "replicas agree"
	Resumes      Promise = "appends resume within 5 seconds of a majority being connected"
)

// Violation is a broken promise and the evidence for it.
type Violation struct {
	Promise  Promise `json:"promise"`
	Evidence string  `json:"evidence"`
}

func (v *Violation) Error() string {
	return fmt.Sprintf("broken promise %q: %s", v.Promise, v.Evidence)
}

func violation(promise Promise, format string, arguments ...any) *Violation {
	return &Violation{Promise: promise, Evidence: fmt.Sprintf(format, arguments...)}
}

// maxViolations bounds a verdict, since one lost frame breaks a promise for every entry after it.
const maxViolations = 20

// Verdict is the result of an audit, with counts that show how much it had to go on.
type Verdict struct {
	Violations []*Violation `json:"violations,omitempty"` // The first few.
	Omitted    uint64       `json:"violations_omitted,omitempty"`

	Entries      uint64 `json:"entries"`
	Saved        uint64 `json:"appends_saved"`
	Refused      uint64 `json:"appends_refused"`
	Unknown      uint64 `json:"appends_unknown"`
	UnknownFound uint64 `json:"appends_unknown_found"` // Those of them that are in the log.
	Deliveries   uint64 `json:"deliveries"`
	Linearizable uint64 `json:"linearizable_reads"`
	Copies       int    `json:"copies"`
}

// OK reports whether every promise was kept.
func (v *Verdict) OK() bool { return len(v.Violations) == 0 }

// Err describes the violations, one a line, or is nil.
func (v *Verdict) Err() error {
	if v.OK() {
		return nil
	}
	var rest strings.Builder
	for _, broken := range v.Violations[1:] {
		rest.WriteString("\n" + broken.Error())
	}
	if v.Omitted > 0 {
		fmt.Fprintf(&rest, "\nand %d more", v.Omitted)
	}
	return fmt.Errorf("%w%s", v.Violations[0], rest.String())
}

func (v *Verdict) add(broken *Violation) {
	switch {
	case broken == nil:
	case len(v.Violations) < maxViolations:
		v.Violations = append(v.Violations, broken)
	default:
		v.Omitted++
	}
}

func (v *Verdict) fail(promise Promise, format string, arguments ...any) {
	if len(v.Violations) == maxViolations {
		v.Omitted++
		return
	}
	v.add(violation(promise, format, arguments...))
}
