package host

import (
	"sync"

	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/net/sched"
	"tideline/internal/net/stage"
	"tideline/internal/server/archive"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// devices is the ways to the same disk and archive. They differ in what they wait for.
type devices struct {
	scheduler *disk.Scheduler
	prompt    store.Devices
	yielding  [disk.Classes]store.Devices
}

func openDevices(directory *disk.Disk, settings config.Config) (d devices, err error) {
	d.scheduler = new(disk.Scheduler)
	open := func(way store.Disk, lane disk.Lane) (store.Devices, error) {
		objects, err := archive.Open(settings.Archive, disk.ObjectsBeside(settings.DataDir, lane))
		return store.Devices{Disk: way, Archive: objects, Together: together, Recycle: disk.Recycle}, err
	}
	d.prompt, err = open(directory.ForLog(d.scheduler), disk.Lane{})
	for class := disk.Class(0); class < disk.Classes && err == nil; class++ {
		lane := d.scheduler.Lane(class)
		d.yielding[class], err = open(directory.Yielding(lane), lane)
	}
	d.yielding[disk.Archiving].Together = func(count int, task func(int)) {
		together(count, func(i int) { sched.Patiently(func() { task(i) }) })
	}
	return d, err
}

// signWith gives every job the key. Not only uploads write to the archive: the scrubber puts states there too.
func (d *devices) signWith(signer store.Signer) {
	d.prompt.Signer = signer
	for class := range d.yielding {
		d.yielding[class].Signer = signer
	}
}

// wrapDisk puts something in front of every way to the disk.
func (d *devices) wrapDisk(wrap func(store.Disk) store.Disk) {
	d.prompt.Disk = wrap(d.prompt.Disk)
	for class := range d.yielding {
		d.yielding[class].Disk = wrap(d.yielding[class].Disk)
	}
}

// wrapArchive does the same for the archive, if there is one.
func (d *devices) wrapArchive(wrap func(store.Archive) store.Archive) {
	if d.prompt.Archive == nil {
		return
	}
	d.prompt.Archive = wrap(d.prompt.Archive)
	for class := range d.yielding {
		d.yielding[class].Archive = wrap(d.yielding[class].Archive)
	}
}

// run lets other threads go first during the jobs that compute for long, and that nobody is waiting for.
func (d *devices) run(job *store.Job) {
	switch job.Kind {
	case store.JobArchive, store.JobScrub, store.JobCheckpoint, store.JobRows:
		sched.Patiently(func() { job.Run(d.forJob(job.Kind)) })
	default:
		job.Run(d.forJob(job.Kind))
	}
}

// forJob holds back all work that can wait for the log. A snapshot cannot, since a majority may need its receiver.
func (d *devices) forJob(kind store.JobKind) store.Devices {
	switch kind {
	case store.JobFill, store.JobFetch, store.JobRows:
		return d.yielding[disk.CatchUp]
	case store.JobArchive:
		return d.yielding[disk.Archiving]
	case store.JobCheckpoint:
		return d.yielding[disk.Checkpointing]
	case store.JobRead, store.JobScrub, store.JobFormat:
		return d.yielding[disk.Replay]
	}
	return d.prompt
}

// searchRows is for listeners, which search without a job.
func (d *devices) searchRows(view *coldrows.View, wanted []wire.FoundRow) wire.FoundRows {
	defer lookupStage.Since(stage.Now())
	return view.Search(wanted, coldrows.OnDisk(d.prompt.Disk), d.prompt.Recycle)
}

var lookupStage = stage.Named("lookup")

func together(count int, task func(int)) {
	var tasks sync.WaitGroup
	for i := range count {
		tasks.Go(func() { task(i) })
	}
	tasks.Wait()
}
