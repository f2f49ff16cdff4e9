package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"tideline/internal/core/state"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
)

// RehearseSnapshots applies the committed log twice: straight through, and with the state encoded and decoded every so often.
// The two must agree. That shows any field which a snapshot leaves out, without knowing what the field is for.
func RehearseSnapshots(l *Ledger, random *chance.Stream) {
	const snapshots = 24
	straight, restored := state.New(wire.Membership{}), state.New(wire.Membership{})
	for _, frame := range l.committed {
		straight.Replay(frame.whole())
		if restored.Replay(frame.whole()); !random.OneIn(1 + len(l.committed)/snapshots) {
			continue
		}
		encoded := restored.Freeze().EncodeCanonical()
		var err error
		if restored, err = state.Decode(encoded); err != nil || !bytes.Equal(encoded, straight.Freeze().EncodeCanonical()) {
			failure.Raise(failure.SnapshotsWhole, "the two differ by the frame %v (error: %v)", frame.LogID(), err)
		}
	}
}

// ImpliesRows compares the streams that a state knows with the log, apart from those that have grown since.
func ImpliesRows(l *Ledger, applied *state.State) error {
	for _, name := range slices.Sorted(maps.Keys(l.streams)) {
		if s := l.streams[name]; s.lastAt < applied.LogID.End && applied.Knows(name) && applied.EndOffset(name) != s.End {
			return fmt.Errorf("at %v it has %q end at offset %d, and the log at %d", applied.LogID, name, applied.EndOffset(name), s.End)
		}
	}
	return nil
}

// checkArchivedRows sees that a state which went up with a segment has all of its files of rows in the archive, or a restore could
// not start from it. An uploader may give up a file that has been damaged.
func checkArchivedRows(l *Ledger, record *wire.ArchivedSegment) {
	if record.StateEnd == 0 || l.everHarmed != 0 {
		return
	}
	archive := l.rules.Archive
	for _, name := range archive.Names() {
		object := archive.Stored(name, 0, math.MaxInt)
		if !strings.HasSuffix(name, store.StateSuffix) || wire.HashOf(object) != record.StateHash {
			continue
		}
		saved, err := state.Decode(object)
		if err != nil {
			failure.Raise(failure.ArchivedIntact, "%s: %v", name, err)
		}
		for file := range saved.Cold.Runs.Files() {
			if len(archive.Stored(file.ArchiveName(), 0, 1)) == 0 {
				l.fail(failure.ArchivedIntact, "the archive has %s, and lacks its %s", name, file.ArchiveName())
			}
		}
	}
}
