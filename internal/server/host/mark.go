package host

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"

	"tideline/internal/server/config"
	"tideline/internal/server/mark"
	"tideline/internal/server/vmclock"
)

// openMark follows the locking of the data directory.
func (m *machine) openMark(settings config.Config, log *slog.Logger) (err error) {
	m.mark, err = mark.DefaultPlaces.Open(settings)
	if errors.Is(err, mark.ErrNoPlace) {
		log.Warn("every restart of this replica will count as a reboot: see 'The memory mark' in docs/configuration.md", "reason", err)
		return nil
	} else if err != nil {
		return err
	}
	m.undo = append(m.undo, m.mark.Close)
	if m.mark.MayEndWithContainer(mark.DefaultPlaces) && !settings.ListensOnlyOnLoopback() {
		log.Warn("this container has no lasting place for its memory mark, so a restart may count as a reboot, and wait for every voter: "+
			"mount a tmpfs of the host at "+mark.DefaultPlaces[0], "file", m.mark.Name())
	}
	return nil
}

// watchHypervisor comes before anything is read that a revert could make stale.
func (m *machine) watchHypervisor(settings config.Config, log *slog.Logger) {
	counter, err := vmclock.Open(cmp.Or(settings.Testing.VMClockFile, vmclock.Device))
	switch {
	case err == nil:
		m.vmclock, m.vmGeneration = counter, counter.Read()
		m.undo = append(m.undo, counter.Close)
		log.Info("the hypervisor will signal a revert to a snapshot of memory")
	case !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errors.ErrUnsupported):
		log.Warn("the hypervisor's sign of a revert cannot be read: see 'Reverts with memory' in docs/recovery.md", "error", err)
	}
}
