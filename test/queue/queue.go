package main

import (
	"context"
	"slices"
)

// queue starts jobs, longest first, as cores come free. It counts each core twice: once as some real-time job's own, and
// once for the spare cycles that such a job leaves, which are most of them.
type queue struct {
	machine machine
	execute func(ctx context.Context, j *job, prefix []string) result
	ended   func(result)
}

// line is the jobs that wait for one kind of share, and the cores that are free for them.
type line struct {
	waiting []*job
	free    []int
}

// next takes the first job and its cores, if they are free. No narrower job overtakes it, or it might wait until the end.
func (l *line) next() (*job, []int) {
	if len(l.waiting) == 0 || l.waiting[0].cores > len(l.free) {
		return nil, nil
	}
	j := l.waiting[0]
	slices.Sort(l.free)
	cores := slices.Clone(l.free[:j.cores])
	l.waiting, l.free = l.waiting[1:], l.free[j.cores:]
	return j, cores
}

// run returns once the last batch has come and its jobs have ended. If the context ends, it starts no more.
func (q queue) run(ctx context.Context, batches <-chan []*job) (results []result) {
	type ending struct {
		result
		cores []int
	}
	lines := [...]*line{realTime: {free: slices.Clone(q.machine.cores)}, virtualTime: {free: slices.Clone(q.machine.cores)}}
	if !q.machine.canDivide {
		lines[virtualTime] = lines[realTime]
	}
	endings, running := make(chan ending), 0
	for batches != nil || running > 0 {
		select {
		case batch, isOpen := <-batches:
			if !isOpen {
				batches = nil
			}
			for _, j := range batch {
				j.cores = min(j.cores, len(q.machine.cores))
				lines[j.clock].waiting = append(lines[j.clock].waiting, j)
			}
			for _, l := range lines {
				slices.SortStableFunc(l.waiting, longestFirst)
			}
		case e := <-endings:
			l := lines[e.job.clock]
			l.free, results, running = append(l.free, e.cores...), append(results, e.result), running-1
			if ctx.Err() == nil {
				q.ended(e.result)
			}
		}
		for _, l := range lines {
			for j, cores := l.next(); j != nil && ctx.Err() == nil; j, cores = l.next() {
				running++
				go func() { endings <- ending{q.execute(ctx, j, q.machine.prefix(j.clock, cores)), cores} }()
			}
		}
	}
	return results
}
