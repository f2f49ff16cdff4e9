package lockstep

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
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
			config.Timing.DeliveryPause = 16 * time.Second // A rest is 1/32 of this.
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

// The relays get no frames while an entry is confirmed and an edge starts.
func TestAnEdgeAnswersWithAllThatWasConfirmedBeforeItStarted(t *testing.T) {
	for name, changesSource := range map[string]bool{"at its first source": false, "at a later source": true} {
		t.Run(name, func(t *testing.T) {
			c := withRelay(t, wire.FirstRelay, func(config *replica.Config) { config.Self.Addr, config.Self.Peer = "a:1", "a:2" })
			start := func(id wire.NodeID) *Member {
				require(t, c.Start(replica.Config{
					Cluster: 1, Node: id, Self: wire.Member{ID: id, Addr: "a:1", Peer: "a:2"}, Seeds: []wire.NodeID{1, 2, 3},
					Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming(),
				}, store.Devices{Disk: disk.New(uint64(id))}))
				return c.Members[len(c.Members)-1]
			}
			start(wire.FirstRelay + 1)
			require(t, c.Wait(5*time.Second))
			var source, fed, left wire.NodeID
			taken := map[wire.NodeID]wire.Tip{}
			c.Alter = func(envelope *wire.Envelope) {
				switch body := envelope.Body.(type) {
				case *wire.Replicate:
					if envelope.To.IsRelay() && envelope.To != fed {
						envelope.ToIncarnation++ // It is dropped.
					}
				case *wire.Beacon:
					body.Full = body.Full || envelope.To.IsEdge() && (!envelope.From.IsRelay() || envelope.From == left)
					if tip, isKnown := taken[envelope.To]; isKnown && envelope.To != fed {
						body.Commit = tip // The news is as late as the frames.
					}
				case *wire.Visit:
					if envelope.From.IsEdge() {
						source = body.Source
					} else {
						taken[envelope.From] = body.Taken
					}
				}
			}
			writeAndSpread(t, c, Append("", 0, "s", []byte("second")))
			edge := start(wire.FirstEdge)
			answersWithin := func(period time.Duration) bool {
				for until := c.Now() + period; c.Now() < until; {
					edge.Tell(&wire.EndRequest{ID: wire.RequestID(c.Now())})
					require(t, c.Wait(10*time.Millisecond))
					for _, reply := range edge.Replies() {
						if end, ok := reply.(*wire.End); ok {
							if end.Index != 2 {
								t.Fatalf("from node %d the log ends at %d, and 2 entries were confirmed", source, end.Index)
							}
							return true
						}
					}
				}
				return false
			}
			if changesSource {
				require(t, c.Until(func() bool { return source.IsRelay() }))
				if fed = source; !answersWithin(time.Second) {
					t.Fatal("the edge does not answer from a source that is fed")
				}
				left = fed
				require(t, c.Until(func() bool { return source.IsRelay() && source != fed }))
				edge.Replies()
			}
			answersWithin(2 * time.Second)
			if c.Alter = nil; !answersWithin(3 * time.Second) {
				t.Error("the edge does not answer once the relays have caught up")
			}
		})
	}
}
