package rescue

import (
	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// mendCheckpoint works out a damaged checkpoint again, if the disk has an earlier one and every frame between. It writes nothing.
func mendCheckpoint(survey *store.Survey, disk store.Disk) error {
	files, err := survey.FormerCheckpoints(disk)
	if err != nil {
		return err
	}
	mark := survey.CheckpointMark()
	for _, file := range files {
		log := state.DecodePrefix(file)
		// One at the mark itself may be a predecessor's, from before the seed that changed it.
		if log == nil || log.LogID.End >= mark.End {
			continue
		}
		isSpoilt := false
		apply := func(frame wire.Frame, _ bool) bool {
			isNext := frame.Cluster() == survey.Manifest.Cluster && frame.After() == log.LogID && frame.Follows(log.Tip())
			isSpoilt = isSpoilt || !isNext || survey.Manifest.Doubted.Overlaps(placeOf(frame)) || applyUntrusted(log, frame) != nil
			return !isSpoilt
		}
		for before := ^wire.Position(0); !isSpoilt && log.LogID.End != before; {
			before = log.LogID.End
			if _, err := survey.Scan(disk, store.Range{From: before, To: mark.End}, chunkBytes, apply); err != nil {
				return err
			}
		}
		if !isSpoilt && log.LogID == mark {
			return survey.TakeCheckpoint(disk, log.Freeze().Encode())
		}
	}
	return nil
}
