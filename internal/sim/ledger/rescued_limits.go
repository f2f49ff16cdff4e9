package ledger

import (
	"strconv"

	"tideline/internal/core/wire"
)

// pastSettings is what the trimmed topic's settings were from the end of a frame on.
type pastSettings struct {
	since    wire.Position
	settings map[string]string
}

// IsOverSizeAt reports whether retention.bytes gives an entry up, in a log that ends at a position. A cluster that is rescued from
// there goes by that, though the original may have changed the setting before it got round to the trim.
func (l *Ledger) IsOverSizeAt(stream string, offset wire.Offset, end wire.Position) bool {
	var settings map[string]string
	for _, past := range l.removals.past {
		if past.since <= end {
			settings = past.settings
		}
	}
	limit, err := strconv.Atoi(settings["retention.bytes"])
	if err != nil || limit < 0 || settings["cleanup.policy"] == "compact" || isShipment(stream) {
		return false
	}
	entries, kept := l.removals.partition(stream).entries, l.IndexAt(min(end, l.End()))
	for _, later := range entries[offset:] {
		if later.Index < kept && later.bytesUpTo-entries[offset].bytesUpTo >= limit {
			return true
		}
	}
	return false
}
