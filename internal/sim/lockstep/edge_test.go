package lockstep

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// The reader is out of credit while an entry reaches the edge's shelf and is erased.
func TestAnEdgeSendsNoEntryThatItsSourceHasErased(t *testing.T) {
	c := withRelay(t, wire.FirstEdge)
	edge := c.Members[3]
	write := func(request wire.Write) {
		_, err := c.Write(request)
		require(t, err)
		require(t, c.Wait(50*time.Millisecond))
	}
	edge.Tell(&wire.ReadRequest{ID: 7, Streams: []string{"s"}, Origin: wire.FromEnd, Until: wire.Forever, Credit: 1, SkipRemoved: true})
	require(t, c.Wait(time.Second))
	for _, value := range []string{"takes the credit", "personal", "kept"} {
		write(Append("", 0, "s", []byte(value)))
	}
	write(&wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{From: 2, Until: 3}}})
	edge.Replies()
	edge.Tell(&wire.Credit{ID: 7, Bytes: 1 << 20})
	require(t, c.Wait(100*time.Millisecond))

	var sent, removed []wire.Index
	for _, reply := range edge.Replies() {
		if entries, ok := reply.(*wire.Entries); ok {
			require(t, entries.Deliveries(func(d wire.Delivery) {
				if sent = append(sent, d.Index); bytes.Contains(d.Batch, []byte("personal")) {
					t.Error("the erased entry was sent")
				}
			}))
			for _, gap := range entries.Removed {
				removed = append(removed, gap.From)
			}
		}
	}
	if !slices.Equal(sent, []wire.Index{3}) || !slices.Equal(removed, []wire.Index{2}) {
		t.Errorf("it sent %v, and reported %v as removed", sent, removed)
	}
}
