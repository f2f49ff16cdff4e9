package coldrows

import (
	"bytes"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/state"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
)

// Each step of the search for rows that have expired looks at stepRowsInMemory and a chunk of the files, and stops at stepNames.
// A step follows a ScrubPause, so by default a pass over 100 million streams takes 20 minutes, and 400 million can expire in a day.
// Between passes over the files there are restPauses.
const stepRowsInMemory, stepNames, restPauses = 256, 512, 100

// expiry is the leader's progress in that search.
type expiry struct {
	stepAt time.Duration
	names  []string // Those to offer to the planner.
	passes [len(streams.Sweeps{})]pass
}

// pass is one streams.Sweep's way through the files.
type pass struct {
	isScanning bool
	from       string        // Where it goes on.
	nextAt     time.Duration // When the next may begin.
	basis      [2]uint64     // As of its start.
}

func (k *Keeper) expire(plan state.ColdPlan) (commands []wire.Command) {
	e := &k.leader.expiry
	if k.now >= e.stepAt && len(e.names) == 0 && plan.MayExpire() {
		sweeps := plan.Sweeps()
		e.stepAt, e.names = k.now+k.config.ScrubPause, plan.Outlived(&sweeps, stepRowsInMemory)
		for i, sweep := range sweeps {
			k.scanForExpired(&e.passes[i], sweep)
		}
	}
	if len(e.names) == 0 {
		return nil
	}
	const commandsPerChunk = 16
	commands, e.names = plan.ExpireShelved(e.names, k.config.ChunkBytes/commandsPerChunk)
	var expired *wire.ExpireStreams
	if expired, e.names = plan.ExpireStreams(e.names); len(expired.Names) == 0 {
		return commands
	}
	k.Board.Trace(notice.StreamsExpired)
	return append(commands, expired)
}

func (k *Keeper) scanForExpired(p *pass, sweep streams.Sweep) {
	runs, term := k.State.Cold.Runs, k.leader.term
	if sweep.IsDue == nil || p.isScanning || len(runs) == 0 || p.from == "" && (k.now < p.nextAt || sweep.Basis == p.basis) {
		return
	}
	if p.isScanning = true; p.from == "" {
		p.basis = sweep.Basis
	}
	var names []string
	from, next, prefix, chunkBytes := max(p.from, sweep.Prefix), "", []byte(sweep.Prefix), k.config.ChunkBytes
	k.Finder.scan("", func(reader *rowfile.Reader) bool {
		names, next = nil, ""
		scanned := 0
		return reader.Scan(runs, from, func(name, value []byte) bool {
			if !bytes.HasPrefix(name, prefix) {
				return false
			}
			if scanned >= chunkBytes || len(names) == stepNames {
				next = string(name)
				return false
			}
			if scanned += len(name) + len(value); sweep.IsDue(name, value) {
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
			if p.isScanning, k.leader.expiry.names = false, append(k.leader.expiry.names, names...); ok {
				p.from, p.nextAt = next, k.now+restPauses*k.config.ScrubPause
			}
		})
	})
}
