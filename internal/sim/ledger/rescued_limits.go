package ledger

import (
	"time"

	"tideline/internal/core/wire"
)

// pastSettings is what the trimmed topic's settings were from the end of a frame on.
type pastSettings struct {
	since    wire.Position
	settings map[string]string
}

// HasExpiredAt reports whether retention gives an entry up, in a log that ends at a position and has since run for a while. A cluster
// that is rescued from there goes by that, though the original may have changed the settings before it got round to the trim.
// The batches that the rescue kept beyond the committed log count towards the partition's size.
func (l *Ledger) HasExpiredAt(stream string, offset wire.Offset, end wire.Position, since time.Duration, served []wire.Delivery) bool {
	var settings map[string]string
	for _, past := range l.removals.past {
		if past.since <= end {
			settings = past.settings
		}
	}
	entries, kept, bytes := l.removals.partition(stream).entries, l.IndexAt(min(end, l.End())), 0
	for _, later := range entries[offset+1:] {
		if later.Index < kept {
			bytes += later.bytesAt(end)
		}
	}
	for _, batch := range served {
		if batch.Stream == stream && batch.Index >= kept {
			bytes += len(batch.Batch)
		}
	}
	return !isShipment(stream) && l.givesUp(settings, l.Now()-entries[offset].savedAt+since, bytes)
}
