package kafka

import (
	"encoding/binary"
	"strconv"

	"tideline/internal/core/wire"
)

// auditGenerations checks in the log itself that two coordinators never both had their way with the group: its generation never
// falls, and no offset follows the roster of a later generation than its own. That covers commits whose answers were lost.
func (j *judge) auditGenerations() {
	var latest int64
	j.Ledger.GroupChanges(func(change *wire.ChangeGroup) {
		if change.Name != groupName {
			return
		}
		if generation, length := binary.Varint(change.Roster); length > 0 {
			if generation < latest {
				j.wrong("the log has a roster of generation %d after one of %d", generation, latest)
			}
			latest = generation
		}
		for _, offset := range change.CommittedOffsets {
			if number, err := strconv.Atoi(offset.Note); err == nil && int64(j.commits[number].generation) < latest {
				j.wrong("the log has commit %+v after the roster of generation %d", j.commits[number], latest)
			}
		}
	})
}
