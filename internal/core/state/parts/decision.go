package parts

import "tideline/internal/core/wire"

// Decision is what becomes of a write. Its Result may rest on planned commands, so it must be held back until all
// that was planned before it has committed.
type Decision struct {
	Command   wire.Command    // Nil if the log gets nothing.
	Receipt   *wire.Receipt   // If not nil, it goes in the same frame.
	Precedent *wire.Precedent // Likewise, and even with no Command.
	Entries   int
	Result    wire.Result
	// Retry marks a duplicate. Its result comes from State.AnswerRetry, once the original is applied.
	Retry bool
}

// RefuseFull is the decision on a write when there is no room for it.
func RefuseFull() Decision {
	return Decision{Result: wire.Result{Code: wire.DiskFull,
		Detail: "too many replicas' disks are full; free some space, or set retain_mb and an archive"}}
}
