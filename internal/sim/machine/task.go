package machine

import (
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/trace"
)

// task is a job, or recovery, in progress.
type task struct {
	overlap   timeline.Overlap
	process   *process
	kind      string
	coroutine *timeline.Coroutine // Nil once the work is done.
	job       *store.Job
	began     time.Duration
	run, wake func() // Bound once, since a task is used again and again.
	scratch   *disk.Scratch
	device    device // That it is waiting for.
}

// device is one of the machine's own.
type device uint8

const (
	noDevice device = iota
	dataDisk
	anchorDisk
)

func (t *task) isHung() bool {
	trouble := &t.process.machine.trouble
	return t.device == dataDisk && trouble.hung || t.device == anchorDisk && trouble.anchorHung
}

// startTask runs a job as a coroutine, and then hands it back. Each is a little late, as it would be on another thread.
func (p *process) startTask(kind string, job *store.Job) {
	if len(p.spareTasks) == 0 {
		fresh := &task{process: p}
		fresh.run, fresh.wake = func() { fresh.job.Run(p.devices) }, fresh.proceed
		p.spareTasks = append(p.spareTasks, fresh)
	}
	t := p.spareTasks[len(p.spareTasks)-1]
	t.kind, t.job, t.coroutine = kind, job, p.machine.site.Coroutines.New(t.run)
	t.began = p.machine.site.Timeline.Now()
	p.tasks, p.spareTasks = append(p.tasks, t), p.spareTasks[:len(p.spareTasks)-1]
	t.yieldThread()
}

func (t *task) yieldThread() {
	m := t.process.machine
	wait, backlog := m.diskRandom.Latency(m.site.Speeds.Step), m.site.Speeds.Backlog
	if backlog > 0 && !t.isForLog() && m.diskRandom.OneIn(4) {
		wait += chance.Between(m.diskRandom, 0, backlog)
	}
	if t.coroutine == nil && t.kind == m.trouble.held {
		wait += chance.Between(m.diskRandom, 0, m.trouble.heldFor)
		if t.kind == store.JobRead.String() {
			t.process.readsHeldUntil = max(t.process.readsHeldUntil, m.site.Timeline.Now()+wait)
		}
	}
	m.site.Timeline.After(wait, t.wake)
}

func (t *task) isForLog() bool {
	return t.kind == store.JobFlush.String() || t.kind == store.JobAnchor.String() || t.kind == store.JobSeal.String()
}

func (t *task) proceed() {
	switch p := t.process; {
	case p.dead:
	case p.frozen || t.isHung():
		p.parked = append(p.parked, t)
	case t.coroutine == nil:
		p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
		if t.kind == store.JobFlush.String() {
			p.machine.noteFlush(t.began)
		}
		job := t.job
		if t.job, p.spareTasks = nil, append(p.spareTasks, t); p.replica == nil {
			job.Finish() // It is recovery.
		} else {
			p.post(replica.JobDone{Job: job})
		}
	case t.resume():
		t.coroutine, t.device = nil, noDevice
		t.yieldThread()
	}
}

func (t *task) resume() (ended bool) {
	site := t.process.machine.site
	site.running = t
	ended = t.coroutine.Resume()
	if site.running = nil; ended && t.scratch != nil {
		site.spareScratches, t.scratch = append(site.spareScratches, t.scratch), nil
	}
	return ended
}

func (p *process) unpark() {
	for _, t := range p.parked {
		t.yieldThread()
	}
	p.parked = nil
}

// killTasks unwinds the coroutines of a dead process.
func (p *process) killTasks() {
	for _, t := range p.tasks {
		if t.coroutine != nil {
			t.resume()
		}
	}
}

// await suspends the task for as long as an operation takes. If the process dies meanwhile, the task ends there,
// though a write may be partly done.
func (t *task) await(operation disk.Operation, takes time.Duration) error {
	m := t.process.machine
	if t.process.dead {
		t.coroutine.Abandon()
	}
	event := trace.Event{
		Kind: trace.DiskBegan, Place: m.Place, Serial: m.site.Recorder.Serial(), Text: t.kind, Operation: operation,
	}
	digest := uint64(operation.Verb) | uint64(operation.Offset+int64(operation.Length))<<8
	m.site.Recorder.Record(&event, digest)
	m.site.Timeline.After(takes, t.wake)
	t.coroutine.Suspend()
	if t.process.dead {
		if operation.Verb != disk.Write && operation.Verb != disk.Put {
			t.coroutine.Abandon()
		}
		return disk.ErrDevice
	}
	event.Kind = trace.DiskEnded
	m.site.Recorder.Record(&event, digest)
	return nil
}
