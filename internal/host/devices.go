package host

import (
	"sync"

	"tideline/internal/config"
	"tideline/internal/host/archive"
	"tideline/internal/host/disk"
	"tideline/internal/store"
)

// devices is two ways to the same disk and archive.
type devices struct{ prompt, yielding store.Devices }

func openDevices(directory *disk.Disk, settings config.Config) (d devices, err error) {
	turnstile := disk.NewTurnstile()
	d.prompt = store.Devices{Disk: directory, Together: together}
	d.yielding = store.Devices{Disk: directory.Yielding(turnstile), Together: together}
	if d.prompt.Archive, err = archive.Open(settings.Archive, disk.ObjectsBeside(settings.DataDir, nil)); err != nil {
		return d, err
	}
	d.yielding.Archive, err = archive.Open(settings.Archive, disk.ObjectsBeside(settings.DataDir, turnstile))
	return d, err
}

// forJob holds back the work that readers and laggards can ask for without limit. The rest keeps pace with the log, and
// would fall behind it if it had to queue with them.
func (d devices) forJob(kind store.JobKind) store.Devices {
	if kind == store.JobRead || kind == store.JobFill {
		return d.yielding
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
