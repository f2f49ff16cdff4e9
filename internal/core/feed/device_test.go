package feed_test

import (
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
)

// device times the jobs that read for the feed. Like the host's disk, it lets a few steps of bounded size through at once, in
// the order that they came. A job really runs at once, and is handed back when its steps would have ended.
type device struct {
	store.Disk
	seek           time.Duration
	bytesPerSecond int // Of one place.
	stepBytes      int

	freeAt    [3]time.Duration // For each place.
	steps     []int            // The sizes of those of the job that is running.
	jobs      []*timedJob
	bytesRead int
}

type timedJob struct {
	job     *store.Job
	steps   []int
	readyAt time.Duration
}

func (d *device) Read(name string, offset int64, length int) ([]byte, error) {
	d.bytesRead += length
	for left := length; left > 0; left -= d.stepBytes {
		d.steps = append(d.steps, min(left, d.stepBytes))
	}
	return d.Disk.Read(name, offset, length)
}

func (d *device) start(now time.Duration, job *store.Job) {
	d.steps = nil
	job.Run(store.Devices{Disk: d})
	d.jobs = append(d.jobs, &timedJob{job: job, steps: d.steps, readyAt: now})
}

// finished returns the jobs that have ended by now.
func (d *device) finished(now time.Duration) (events []replica.Event) {
	for len(d.jobs) > 0 {
		next := slices.MinFunc(d.jobs, func(a, b *timedJob) int { return int(a.readyAt - b.readyAt) })
		if next.readyAt > now {
			break
		}
		if len(next.steps) == 0 {
			events = append(events, replica.JobDone{Job: next.job})
			d.jobs = slices.DeleteFunc(d.jobs, func(other *timedJob) bool { return other == next })
			continue
		}
		place := slices.Index(d.freeAt[:], slices.Min(d.freeAt[:]))
		transfer := time.Duration(next.steps[0]) * time.Second / time.Duration(d.bytesPerSecond)
		next.readyAt = max(next.readyAt, d.freeAt[place]) + d.seek + transfer
		next.steps = next.steps[1:]
		d.freeAt[place] = next.readyAt
	}
	return events
}
