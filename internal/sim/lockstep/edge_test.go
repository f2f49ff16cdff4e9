package lockstep

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// The reader is out of credit while an entry reaches the edge's shelf and is erased.
func TestAnEdgeSendsNoEntryThatItsSourceHasErased(t *testing.T) {
	c := withRelay(t, wire.FirstEdge)
	edge := c.Members[3]
	edge.Tell(&wire.ReadRequest{ID: 7, Streams: []string{"s"}, Origin: wire.FromEnd, Until: wire.Forever, Credit: 1, SkipRemoved: true})
	require(t, c.Wait(time.Second))
	writeAndSpread(t, c, Append("", 0, "s", []byte("takes the credit")))
	appendTwoAndEraseTheFirst(t, c)
	edge.Replies()
	edge.Tell(&wire.Credit{ID: 7, Bytes: 1 << 20})
	require(t, c.Wait(100*time.Millisecond))
	expectOnlyTheSecond(t, edge)
}

// The read is lent to the fan-out stage, and rests after a message while an entry reaches the stage and is erased.
func TestAnEdgesFanOutSendsNoEntryThatItsSourceHasErased(t *testing.T) {
	c := withRelay(t, wire.FirstEdge, func(config *replica.Config) {
		if config.Node == wire.FirstEdge {
			config.Timing.DeliveryPause = 8 * time.Second // A rest is a sixteenth of this.
		}
	})
	edge := c.Members[3]
	edge.Tell(&wire.ReadRequest{ID: 7, Streams: []string{"s"}, Origin: wire.FromEnd, Until: wire.Forever, Credit: 1 << 20, SkipRemoved: true})
	require(t, c.Wait(2*time.Second))
	writeAndSpread(t, c, Append("", 0, "s", []byte("starts the rest")))
	edge.Replies()
	appendTwoAndEraseTheFirst(t, c)
	require(t, c.Wait(2*time.Second))
	expectOnlyTheSecond(t, edge)
}

func writeAndSpread(t *testing.T, c *Cluster, request wire.Write) {
	_, err := c.Write(request)
	require(t, err)
	require(t, c.Wait(50*time.Millisecond))
}

func appendTwoAndEraseTheFirst(t *testing.T, c *Cluster) {
	writeAndSpread(t, c, Append("", 0, "s", []byte("personal")))
	writeAndSpread(t, c, Append("", 0, "s", []byte("kept")))
	writeAndSpread(t, c, &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{From: 2, Until: 3}}})
}

func expectOnlyTheSecond(t *testing.T, edge *Member) {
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
