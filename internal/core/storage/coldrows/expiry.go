package coldrows

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
)

// Each step of the search for streams that have expired looks at stepRowsInMemory and a chunk of the files, and stops at stepNames.
// A step follows a ScrubPause, so by default a pass over 100 million streams takes 20 minutes, and 400 million can expire in a day.
// Between passes over the files there are restPauses.
const stepRowsInMemory, stepNames, restPauses = 256, 512, 100

// expiry is the leader's progress in that search.
type expiry struct {
	stepAt time.Duration
	names  []string // Those to offer to the planner.

	isScanning bool
	from       string        // Where the pass over the files goes on.
	passAt     time.Duration // When the next may begin.
	passed     basis         // As of the start of the last. Its segment is the first that was not deleted.
}

func (k *Keeper) expire(plan state.ColdPlan) *wire.ExpireStreams {
	e := &k.leader.expiry
	if k.State.Cleaning.Expired == 0 {
		return nil
	}
	if k.now >= e.stepAt && len(e.names) == 0 {
		e.stepAt, e.names = k.now+k.config.ScrubPause, plan.Outlived(stepRowsInMemory)
		k.scanForExpired()
	}
	if len(e.names) == 0 {
		return nil
	}
	var command *wire.ExpireStreams
	if command, e.names = plan.ExpireStreams(e.names); len(command.Names) == 0 {
		return nil
	}
	k.Board.Trace(notice.StreamsExpired)
	return command
}

func (k *Keeper) scanForExpired() {
	e, runs, term := &k.leader.expiry, k.State.Cold.Runs, k.leader.term
	now := basis{k.State.Cold.Generation, 0, k.State.Cleaning.Expired}
	if e.isScanning || len(runs) == 0 || e.from == "" && (k.now < e.passAt || now == e.passed) {
		return
	}
	if e.isScanning = true; e.from == "" {
		e.passed = now
	}
	var names []string
	from, next, floor, chunkBytes := e.from, "", k.State.Cleaning.Expired.Start(), k.config.ChunkBytes
	k.Finder.scan("", func(reader *rowfile.Reader) bool {
		names, next = nil, ""
		bytes := 0
		return reader.Scan(runs, from, func(name, value []byte) bool {
			if bytes >= chunkBytes || len(names) == stepNames {
				next = string(name)
				return false
			}
			if bytes += len(name) + len(value); state.HasOutlived(value, floor) {
				names = append(names, string(name))
			}
			return true
		})
	}, func(ok bool) {
		// The rows that the scan saw may be older than those in memory, so they are fetched as any others are.
		k.Finder.Await("", names, func(bool) {
			if k.leader.term != term {
				return
			}
			if e.isScanning, e.names = false, append(e.names, names...); ok {
				e.from, e.passAt = next, k.now+restPauses*k.config.ScrubPause
			}
		})
	})
}
