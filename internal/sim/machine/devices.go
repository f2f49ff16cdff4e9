package machine

import (
	"time"

	"tideline/internal/core/storage/store"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/disk"
)

// diskTrouble is what is wrong with a disk's behaviour, as opposed to its contents.
type diskTrouble struct {
	slowness   time.Duration
	hung       bool
	anchorHung bool
	unmounted  bool          // The archive is not mounted.
	failing    string        // The operation that is to fail: a verb, or "job/verb".
	cramped    string        // The same, of one that is to find no room.
	held       string        // The kind of job whose results come late,
	heldFor    time.Duration // by up to this.
}

// SlowDisk adds up to this much to each operation.
func (m *Machine) SlowDisk(slowness time.Duration) { m.trouble.slowness = slowness }

// HoldJobs delays the results of one kind of job, so that the state moves on beneath them.
func (m *Machine) HoldJobs(kind string, most time.Duration) {
	m.trouble.held, m.trouble.heldFor = kind, most
}

// HoldsARead reports whether HoldJobs still keeps a read's result from the replica. That can outlast Mend.
func (m *Machine) HoldsARead() bool {
	return m.process != nil && m.site.Timeline.Now() < m.process.readsHeldUntil
}

// HangDisk keeps every operation from ending, or lets them end.
func (m *Machine) HangDisk(hung bool) {
	if m.trouble.hung = hung; m.process != nil {
		m.process.unpark()
	}
}

// HangAnchor is HangDisk for the anchor's device.
func (m *Machine) HangAnchor(hung bool) {
	if m.trouble.anchorHung = hung; m.process != nil {
		m.process.unpark()
	}
}

// FailNext makes the next operation of a kind fail, which is a verb, or "job/verb".
func (m *Machine) FailNext(kind string) { m.trouble.failing = kind }

// Cramp makes the next operation of a kind find no room.
func (m *Machine) Cramp(kind string) { m.trouble.cramped = kind }

// FillDisk leaves no room beyond what the files take now, or gives all the room they want.
func (m *Machine) FillDisk(full bool) {
	if m.Disk.Capacity = 0; full {
		m.Disk.Capacity, m.Disk.Grudging = max(m.Disk.Used(), 1), m.diskRandom.OneIn(2)
	}
}

// Troubled reports whether no replica is open, or there is anything that Mend would end.
func (m *Machine) Troubled() bool {
	return !m.Listening() || m.process.frozen || m.trouble != diskTrouble{} || m.Disk.Capacity != 0 || m.Clock.drift != 0
}

// Mend ends everything that is wrong with the machine's behaviour.
func (m *Machine) Mend() {
	m.trouble = diskTrouble{}
	m.HangDisk(false)
	m.FillDisk(false)
	m.Freeze(false)
	m.Clock.Drift(0)
}

func (m *Machine) beforeOperation(operation disk.Operation) error {
	t := m.site.running
	if t == nil {
		return nil // The cluster is being founded.
	}
	t.device = dataDisk
	takes := m.diskLatency(operation) + chance.Between(m.diskRandom, 0, m.trouble.slowness)
	if now := m.site.Timeline.Now(); operation.Verb == disk.Read || operation.Verb == disk.Write {
		takes += m.bandwidth.Pass(now, operation.Length) - now
	}
	if err := t.await(operation, takes); err != nil {
		return err
	}
	if m.trouble.failing != "" && operation.Is(t.kind, m.trouble.failing) {
		m.trouble.failing, t.process.deviceFailed = "", true
		t.process.writeFailed = t.process.writeFailed || operation.Verb != disk.Read
		return disk.ErrDevice
	}
	if m.trouble.cramped != "" && operation.Is(t.kind, m.trouble.cramped) {
		m.trouble.cramped = ""
		return store.ErrNoSpace
	}
	return nil
}

func (m *Machine) afterOperation(operation disk.Operation) {
	job := "found"
	if t := m.site.running; t != nil {
		job = t.kind
	}
	m.site.Watcher.Operated(m, job, operation)
}

// Archive is the cluster's archive, and what is wrong with it.
type Archive struct {
	*disk.Archive
	FailPercent int
	Slowness    time.Duration
}

// AddArchive gives the site an archive.
func (s *Site) AddArchive() {
	random := chance.New(s.Seed, "archive", 0)
	a := &Archive{Archive: disk.NewArchive(random.Uint64())}
	a.KeepsVersions = true
	a.Before = func(operation disk.Operation) error {
		t := s.running
		t.device = noDevice
		takes := random.Latency(s.Speeds.Archive) + chance.Between(random, 0, a.Slowness)
		err := t.await(operation, t.overlap.Wait(takes))
		isReverted := t.process.machine.site != s // Its connection has not outlived that.
		if random.Percent(a.FailPercent) || isReverted {
			return disk.ErrDevice
		}
		return err
	}
	a.Scratch, s.Archive = s.scratch, a
}

// UnmountArchive leaves the machine with the directory beneath the mount point, which is its own, or mounts the archive again.
func (m *Machine) UnmountArchive(unmounted bool) { m.trouble.unmounted = unmounted }

// mountPoint is the archive as one machine sees it.
type mountPoint struct{ *Machine }

func (m mountPoint) target() store.Archive {
	if !m.trouble.unmounted {
		return m.site.Archive
	}
	if m.beneathMount == nil {
		m.beneathMount = disk.NewBareArchive(0)
		m.beneathMount.Hooks = m.site.Archive.Hooks
	}
	return m.beneathMount
}

func (m mountPoint) Put(name string, parts ...[]byte) error { return m.target().Put(name, parts...) }
func (m mountPoint) Create(name string, data []byte) error  { return m.target().Create(name, data) }
func (m mountPoint) Sync(name string) error                 { return m.target().Sync(name) }
func (m mountPoint) List(prefix string) ([]string, error)   { return m.target().List(prefix) }

func (m mountPoint) Remove(name string) error { return m.target().Remove(name) }

func (m mountPoint) PutChecked(name string, check func() error, parts ...[]byte) error {
	return m.target().PutChecked(name, check, parts...)
}

func (m mountPoint) ShredOlder(name string) error { return m.target().ShredOlder(name) }

func (m mountPoint) Shred(name string) error { return m.target().Shred(name) }

func (m mountPoint) ListRemains(prefix, after string, most int) ([]string, error) {
	return m.target().ListRemains(prefix, after, most)
}

func (m mountPoint) ListAfter(prefix, after string, most int) ([]string, error) {
	return m.target().ListAfter(prefix, after, most)
}

func (m mountPoint) Get(name string, offset int64, length int) ([]byte, error) {
	return m.target().Get(name, offset, length)
}

// scratch lends memory to the jobs that keep nothing of what they read, which between them read the most.
func (s *Site) scratch() *disk.Scratch {
	t := s.running
	if t == nil || t.job.Kind != store.JobScrub && t.job.Kind != store.JobArchive && t.job.Kind != store.JobFill {
		return nil
	}
	if last := len(s.spareScratches) - 1; t.scratch == nil && last >= 0 {
		t.scratch, s.spareScratches = s.spareScratches[last], s.spareScratches[:last]
		t.scratch.Reset()
	} else if t.scratch == nil {
		t.scratch = new(disk.Scratch)
	}
	return t.scratch
}

// diskLatency draws how long an operation takes on a healthy disk, apart from moving its bytes.
func (m *Machine) diskLatency(operation disk.Operation) time.Duration {
	speeds := &m.site.Speeds
	switch {
	case operation.Verb != disk.Sync && operation.Verb != disk.SyncDirectory:
		return m.diskRandom.Latency(speeds.Disk)
	case speeds.SteadySyncs:
		return chance.Between(m.diskRandom, speeds.Sync/2, speeds.Sync*3/2)
	default:
		return m.diskRandom.Latency(speeds.Sync)
	}
}
