package host

import (
	"sync/atomic"

	"tideline/internal/core/storage/store"
)

// maxIdleWorkers covers the flushes that are in flight, and a few reads.
const maxIdleWorkers = 8

// workers runs each job at once, on a goroutine that has run one before if any is idle. A new one would have to grow its stack
// several times, for the job and for the turn that follows.
type workers struct {
	run  func(*store.Job)
	jobs chan *store.Job
	idle atomic.Int32
}

func (w *workers) start(job *store.Job) {
	select {
	case w.jobs <- job:
	default:
		go w.work(job)
	}
}

func (w *workers) work(job *store.Job) {
	for job != nil {
		w.run(job)
		if job = nil; w.idle.Add(1) <= maxIdleWorkers {
			job = <-w.jobs
		}
		w.idle.Add(-1)
	}
}

// stop must follow the last start. It does not wait for the jobs that are running.
func (w *workers) stop() { close(w.jobs) }
