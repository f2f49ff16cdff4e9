package host

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/archive"
	"tideline/internal/server/config"
	"tideline/internal/server/disk"
)

// mendsAtOnce bounds the memory of a mend, since each may hold a whole segment.
const mendsAtOnce = 8

// Mend is what came of one segment.
type Mend struct {
	Segment    wire.Segment
	WasDamaged bool
	Err        error
}

// MendArchive mends the chosen segments from the configured directory, which no replica may be using.
func MendArchive(ctx context.Context, settings config.Config, choose func(*rescue.Mender) []wire.Segment, report func(Mend)) error {
	shared, err := archive.Open(settings.Archive, disk.Objects{})
	if err != nil {
		return err
	}
	if shared == nil {
		return errors.New("the config has no [archive] to mend")
	}
	directory, err := openExisting(settings.DataDir)
	if err != nil {
		return err
	}
	defer directory.Close()
	mender, err := rescue.OpenMender(store.Devices{Disk: directory, Archive: shared})
	if err != nil {
		return err
	}
	for segments := range slices.Chunk(choose(mender), mendsAtOnce) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		mends := make([]Mend, len(segments))
		together(len(segments), func(i int) {
			mends[i].Segment = segments[i]
			mends[i].WasDamaged, mends[i].Err = mender.Mend(segments[i])
		})
		for _, mend := range mends {
			report(mend)
		}
	}
	return nil
}

// mendBeforeLeaving is the last work of a replica that has just been removed, since its disk may have the last good copy of a
// segment. It gives up at an archive that fails. The cluster reads the same segments, and alone says when the disk may go.
func mendBeforeLeaving(ctx context.Context, settings config.Config, log *slog.Logger) {
	if !settings.Replica().HasArchive {
		return
	}
	log.Info("comparing this disk with the archive; keep the disk until `tideline status` says that it may go")
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err := MendArchive(ctx, settings, (*rescue.Mender).Owed, func(mend Mend) {
		if mend.Err != nil {
			log.Warn("could not check or mend the archive", "segment", mend.Segment, "error", mend.Err)
		} else if mend.WasDamaged {
			log.Warn("the archive was damaged, and has been mended from this disk", "segment", mend.Segment)
		}
		if mend.Err != nil && !mend.WasDamaged {
			stop()
		}
	})
	if err != nil {
		log.Warn("stopped comparing this disk with the archive", "error", err)
	}
}
