package host

import (
	"slices"
	"sync"
	"sync/atomic"

	"tideline/internal/core/storage/store"
)

// maxIdleWorkers covers the synced writes that are in flight, and a few reads.
const maxIdleWorkers = 12

// workers runs each job at once, on a goroutine that has run one before if any is idle. A new one would have to grow its stack
// several times, for the job and for the turn that follows.
type workers struct {
	run  func(*store.Job) (next *store.Job) // Next is what volunteer gave it, or nil.
	jobs chan *store.Job
	idle atomic.Int32

	mutex      sync.Mutex
	volunteers int
	promised   []*store.Job // No more than there are volunteers.
}

func (w *workers) start(job *store.Job) {
	if w.promise(job) {
		return
	}
	select {
	case w.jobs <- job:
	default:
		go w.work(job)
	}
}

func (w *workers) promise(job *store.Job) (isPromised bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isPromised = len(w.promised) < w.volunteers; isPromised {
		w.promised = append(w.promised, job)
	}
	return isPromised
}

// volunteer is for a worker that is about to be idle. It makes a call that must not block, and returns a job that was started meanwhile,
// or nil. The end of one write usually starts another, and to wake a second thread for that costs more than the write does.
func (w *workers) volunteer(call func()) (job *store.Job) {
	w.mutex.Lock()
	w.volunteers++
	w.mutex.Unlock()
	call()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.volunteers--; len(w.promised) > 0 {
		job = w.promised[0]
		w.promised = slices.Delete(w.promised, 0, 1)
	}
	return job
}

func (w *workers) work(job *store.Job) {
	for job != nil {
		if job = w.run(job); job != nil {
			continue
		}
		if w.idle.Add(1) <= maxIdleWorkers {
			job = <-w.jobs
		}
		w.idle.Add(-1)
	}
}

// stop must follow the last start. It does not wait for the jobs that are running.
func (w *workers) stop() { close(w.jobs) }
