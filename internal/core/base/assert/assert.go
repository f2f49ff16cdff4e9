// Package assert holds the checks that stay on in production. A replica that has broken its own rules must stop
// before it writes or answers anything more; the other replicas carry on without it.
package assert

// Failure is the value that a broken assertion panics with.
type Failure string

func (f Failure) Error() string { return "assertion failed: " + string(f) }

// That panics unless the rule holds. The rule is worded as what should be true.
func That(holds bool, rule string) {
	if !holds {
		panic(Failure(rule))
	}
}
