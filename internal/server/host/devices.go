package host

import (
	"sync"

	"tideline/internal/core/storage/store"
	"tideline/internal/server/archive"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// devices is the ways to the same disk and archive. They differ in what they wait for.
type devices struct {
	prompt, paced              store.Devices
	catchUp, archiving, replay store.Devices
}

func openDevices(directory *disk.Disk, settings config.Config) (d devices, err error) {
	turnstile := new(disk.Turnstile)
	open := func(way store.Disk, lane disk.Lane) (store.Devices, error) {
		objects, err := archive.Open(settings.Archive, disk.ObjectsBeside(settings.DataDir, lane))
		return store.Devices{Disk: way, Archive: objects, Together: together}, err
	}
	d.paced = store.Devices{Disk: directory.Paced()}
	d.prompt, err = open(directory.ForLog(turnstile), disk.Lane{})
	if err != nil {
		return d, err
	}
	for priority, way := range []*store.Devices{disk.CatchUp: &d.catchUp, disk.Archiving: &d.archiving, disk.Replay: &d.replay} {
		lane := turnstile.Lane(disk.Priority(priority))
		*way, err = open(directory.Yielding(lane), lane)
		if err != nil {
			return d, err
		}
	}
	return d, nil
}

// wrapDisk puts something in front of every way to the disk.
func (d *devices) wrapDisk(wrap func(store.Disk) store.Disk) {
	for _, way := range []*store.Devices{&d.prompt, &d.paced, &d.catchUp, &d.archiving, &d.replay} {
		way.Disk = wrap(way.Disk)
	}
}

// forJob holds back all work that can wait for the log.
func (d *devices) forJob(kind store.JobKind) store.Devices {
	switch kind {
	case store.JobFill, store.JobFetch:
		return d.catchUp
	case store.JobArchive:
		return d.archiving
	case store.JobRead, store.JobScrub:
		return d.replay
	case store.JobCheckpoint:
		return d.paced
	}
	return d.prompt
}

func together(count int, task func(int)) {
	var tasks sync.WaitGroup
	for i := range count {
		tasks.Go(func() { task(i) })
	}
	tasks.Wait()
}
