package host

import (
	"errors"
	"log/slog"

	"tideline/internal/server/config"
	"tideline/internal/server/mark"
)

// openMark follows the locking of the data directory.
func (m *machine) openMark(settings config.Config, log *slog.Logger) (err error) {
	m.mark, err = mark.DefaultPlaces.Open(settings)
	if errors.Is(err, mark.ErrNoPlace) {
		log.Warn("every restart of this replica will count as a reboot: see 'The memory mark' in docs/recovery.md", "reason", err)
		return nil
	} else if err != nil {
		return err
	}
	m.undo = append(m.undo, m.mark.Close)
	return nil
}
