package perf

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/blob"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/timeline"
	"tideline/internal/tools/perf/hardware"
)

// stepBytes is how much of a long transfer is given to a device at once, so that the log's writes can come between.
const stepBytes = 2 << 20

// job is straight-line code that waits for devices in virtual time. If its process dies, it is never resumed.
type job struct {
	process    *process
	coroutine  *timeline.Coroutine
	done       func()
	resumeFunc func()
	overlap    timeline.Overlap
}

func (p *process) startJob(work func(store.Devices), done func()) {
	devices := store.Devices{Disk: sharingDisk{p.disk}}
	if p.config.HasArchive {
		devices.Archive = p.run.archive
	}
	j := &job{process: p, done: done}
	if devices.Together = j.together; !p.id.IsRelay() {
		devices.Anchor = j.raiseAnchor
	}
	j.coroutine = p.run.coroutines.New(func() { work(devices) })
	j.resumeFunc = j.resume
	p.run.clock.After(hardware.Microseconds(p.run.profile.Processor.WakeUS), j.resumeFunc)
}

func (j *job) resume() {
	p := j.process
	if p.dead {
		return
	}
	if p.paused {
		p.waiting = append(p.waiting, j.resumeFunc)
		return
	}
	p.run.runningJob = j
	ended := j.coroutine.Resume()
	p.run.runningJob = nil
	if ended {
		j.done()
	}
}

// together lets the calls' round trips to the archive overlap. Their bytes still come one after another.
func (j *job) together(count int, call func(int)) {
	for i := range count {
		j.overlap.NextCall()
		call(i)
	}
	j.overlap = timeline.Overlap{}
}

func (j *job) sleepUntil(at time.Duration) {
	j.process.run.clock.At(at, j.resumeFunc)
	j.coroutine.Suspend()
}

// work charges the processors for an operation on so many bytes, and returns when they will be done.
func (j *job) work(bytes int) time.Duration {
	costs := &j.process.run.profile.Processor
	return j.process.machine.Work(hardware.Microseconds(costs.JobUS) + hardware.Transfer(bytes, costs.JobMBPerS*1e6))
}

// beginSync returns when it will end.
func (j *job) beginSync() time.Duration {
	n := j.process.node
	speeds := &n.run.profile.Disk
	n.counts.syncs++
	return j.work(0) + hardware.Milliseconds(speeds.SyncMS+speeds.JitterMS*n.run.random.ExpFloat64()) + n.syncDelay
}

// raiseAnchor takes as long as a small write and its sync would on a second disk like the first.
func (j *job) raiseAnchor(wire.LogID, wire.Term) (wait func() error) {
	r := j.process.run
	syncedAt := j.beginSync() + hardware.Milliseconds(r.profile.Disk.OperationMS)
	return func() error {
		j.sleepUntil(max(syncedAt, r.now()))
		return nil
	}
}

// useDisk makes a disk the node's own.
func (n *node) useDisk(d *disk.Disk) {
	d.Pool = &n.run.blobs
	d.Hooks = disk.Hooks{Before: n.awaitDisk}
	n.disk = d
}

// awaitDisk takes as long as an operation would. Bytes queue for the device, and the fixed delays overlap.
func (n *node) awaitDisk(operation disk.Operation) error {
	r := n.run
	j := r.runningJob
	if j == nil {
		return nil // The cluster is being founded.
	}
	speeds := &r.profile.Disk
	switch operation.Verb {
	case disk.Sync, disk.SyncDirectory:
		j.sleepUntil(j.beginSync())
	case disk.Read, disk.Write:
		for left := operation.Length; left > 0; left -= stepBytes {
			bytes := min(left, stepBytes)
			n.counts.diskBytes += int64(bytes)
			transferred := n.machine.Disk.Use(r.now(), hardware.Transfer(bytes, speeds.MBPerS*1e6))
			j.sleepUntil(max(transferred, j.work(bytes)) + hardware.Milliseconds(speeds.OperationMS))
		}
	default:
		j.sleepUntil(j.work(0) + hardware.Milliseconds(speeds.OperationMS))
	}
	return nil
}

// sharingDisk keeps one copy in memory of the frames that all nodes write.
type sharingDisk struct{ *disk.Disk }

func (d sharingDisk) Write(name string, offset int64, parts ...[]byte) error {
	for _, part := range parts {
		if len(part) > wire.BlockBytes {
			d.Pool.Share(part)
		}
	}
	return d.Disk.Write(name, offset, parts...)
}

// archive is an object store that each node reaches through its own network. It implements store.Archive.
type archive struct {
	run     *run
	objects map[string]archivedObject
}

// archivedObject is packed in chunks of archiveChunkBytes, so that the zeros in its entries take no memory.
type archivedObject struct {
	size   int
	chunks []blob.Blob
}

const archiveChunkBytes = 64 << 10

// transfer takes as long as a request would. Its bytes use the machine's network, in the given direction.
func (a *archive) transfer(bytes int, carry func(*hardware.Machine, int) time.Duration) {
	r := a.run
	j := r.runningJob
	speeds := &r.profile.Archive
	j.sleepUntil(j.work(0) + j.overlap.Wait(hardware.Milliseconds(speeds.RequestMS)))
	for left := bytes; left > 0; left -= hardware.SegmentBytes {
		size := min(left, hardware.SegmentBytes)
		paced := r.now() + hardware.Transfer(size, speeds.MBPerS*1e6)
		j.sleepUntil(max(paced, carry(j.process.machine, size)))
	}
}

func (a *archive) Put(name string, parts ...[]byte) error {
	if a.run.runningJob.process.noArchive {
		a.transfer(0, nil)
		return errors.New("the archive cannot be reached")
	}
	data := slices.Concat(parts...)
	object := archivedObject{size: len(data)}
	for chunk := range slices.Chunk(data, archiveChunkBytes) {
		object.chunks = append(object.chunks, a.run.blobs.Pack(chunk))
	}
	a.transfer(object.size, (*hardware.Machine).Transmit)
	a.objects[name] = object
	return nil
}

// PutChecked takes as long as a bucket's.
func (a *archive) PutChecked(name string, check func() error, parts ...[]byte) error {
	a.transfer(0, nil)
	a.transfer(0, nil)
	if err := check(); err != nil {
		return err
	}
	return a.Put(name, parts...)
}

func (a *archive) Create(name string, data []byte) error {
	if _, found := a.objects[name]; found {
		return store.ErrExists
	}
	return a.Put(name, data)
}

func (a *archive) Get(name string, offset int64, length int) ([]byte, error) {
	object, found := a.objects[name]
	length = max(min(length, object.size-int(offset)), 0)
	a.transfer(length, (*hardware.Machine).Receive)
	if !found {
		return nil, fmt.Errorf("%s: %w", name, store.ErrNotFound)
	}
	data := make([]byte, length)
	for filled := 0; filled < length; {
		at := int(offset) + filled
		within := at % archiveChunkBytes
		size := min(length-filled, archiveChunkBytes-within)
		object.chunks[at/archiveChunkBytes].Fill(data[filled:filled+size], within)
		filled += size
	}
	return data, nil
}

func (a *archive) List(prefix string) ([]string, error) {
	a.transfer(0, nil)
	names := slices.Sorted(maps.Keys(a.objects))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

func (a *archive) ListAfter(prefix, after string, most int) ([]string, error) {
	names, err := a.List(prefix)
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	return names[:min(len(names), most)], err
}

func (a *archive) Remove(name string) error {
	a.transfer(0, nil)
	delete(a.objects, name)
	return nil
}

func (a *archive) ListRemains(string, string, int) ([]string, error) { return nil, nil }

func (a *archive) ShredOlder(string) error { return nil }

func (a *archive) Shred(name string) error { return a.Remove(name) }

// Sync has nothing to do, since an object is durable once it is there.
func (a *archive) Sync(string) error { return nil }
