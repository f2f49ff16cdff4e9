package lockstep

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

const (
	crowdStreams, readersOfEach = 4, 6
	crowdEntryBytes, crowdTick  = 2000, 10 * time.Millisecond
)

// edgeCrowd is the readers at an edge whose link from its source is capped.
type edgeCrowd struct {
	*Cluster
	t          *testing.T
	link       []wire.Envelope
	capacity   float64 // In times the log.
	steady     int     // The first so many readers never stall.
	room, sent int
	appendedAt []time.Duration // By index.
	readers    []*edgeReader
}

type edgeReader struct {
	next     wire.Index // Of the entry that it expects.
	owed     int
	stalled  bool
	lateness time.Duration // The worst.
}

func newEdgeCrowd(t *testing.T, capacity float64, steady int) *edgeCrowd {
	c := &edgeCrowd{t: t, capacity: capacity, steady: steady, appendedAt: []time.Duration{0}, Cluster: withRelay(t, wire.FirstEdge, func(config *replica.Config) {
		config.Limits.ChunkBytes, config.Limits.WindowBytes = 16<<10, 256<<10
	})}
	c.Alter = func(envelope *wire.Envelope) {
		if _, isTunnel := envelope.Body.(*wire.Tunnel); isTunnel && envelope.To == wire.FirstEdge {
			c.link, envelope.To = append(c.link, *envelope), 0
		}
	}
	c.run(100 * time.Millisecond)
	for i := range crowdStreams * readersOfEach {
		c.follow(wire.Index(1 + i%crowdStreams))
	}
	c.run(time.Second)
	return c
}

// follow adds a reader of the stream that has this entry, from there.
func (c *edgeCrowd) follow(from wire.Index) {
	c.readers = append(c.readers, &edgeReader{next: from})
	c.Members[3].Tell(&wire.ReadRequest{
		ID: wire.RequestID(len(c.readers)), Streams: []string{fmt.Sprint(from % crowdStreams)}, From: uint64(from), Until: wire.Forever, Credit: 32 << 10,
	})
}

func (c *edgeCrowd) run(span time.Duration) {
	edge := c.Members[3]
	for range span / crowdTick {
		c.Members[c.Members[0].Leader()-1].Submit(Append("", 0, fmt.Sprint(len(c.appendedAt)%crowdStreams), make([]byte, crowdEntryBytes)))
		c.appendedAt = append(c.appendedAt, c.now)
		for c.room = min(c.room, 0) + int(crowdEntryBytes*c.capacity); c.room > 0 && len(c.link) > 0; c.link = c.link[1:] {
			size := c.link[0].Body.(*wire.Tunnel).Size()
			c.room, c.sent = c.room-size, c.sent+size
			edge.inbox = append(edge.inbox, replica.FromPeer{Envelope: &c.link[0]})
		}
		require(c.t, c.Wait(crowdTick))
		for _, reply := range edge.Replies() {
			if entries, ok := reply.(*wire.Entries); ok {
				c.take(c.readers[entries.ID-1], entries)
			}
		}
		for i, r := range c.readers {
			if !r.stalled && r.owed > 0 {
				edge.Tell(&wire.Credit{ID: wire.RequestID(i + 1), Bytes: uint32(r.owed)})
				r.owed = 0
			}
		}
	}
}

func (c *edgeCrowd) take(r *edgeReader, entries *wire.Entries) {
	r.owed += entries.Size()
	require(c.t, entries.Deliveries(func(d wire.Delivery) {
		if d.Index != r.next {
			c.t.Fatalf("read %d got entry %d in place of %d", entries.ID, d.Index, r.next)
		}
		r.next, r.lateness = r.next+crowdStreams, max(r.lateness, c.now-c.appendedAt[d.Index])
	}))
}

// expect checks that all are level, that the steady ones always were, and how often the log crossed the link.
func (c *edgeCrowd) expect(mostCopies float64) {
	late, lateness := 0, time.Duration(0)
	for i, r := range c.readers {
		if int(r.next) < len(c.appendedAt)-10 {
			late++
		}
		if i < c.steady {
			lateness = max(lateness, r.lateness)
		}
	}
	copies := float64(c.sent) / float64(len(c.appendedAt)*crowdEntryBytes)
	c.t.Logf("%d of %d readers are late, the steady ones waited for up to %v, and the link carried %.2f times the log", late, len(c.readers), lateness, copies)
	if late > 0 || lateness > 500*time.Millisecond || copies > mostCopies {
		c.t.Fail()
	}
}

func TestAnEdgesLateReadersShareWhatIsFetchedAndDelayNoOthers(t *testing.T) {
	for name, trial := range map[string]struct {
		stall                time.Duration
		steady               int
		capacity, mostCopies float64
	}{
		"within the shelf":                {2 * time.Second, crowdStreams, 3, 1.1},
		"beyond it":                       {12 * time.Second, crowdStreams, 3, 1.8},
		"all beyond it, with little room": {6 * time.Second, 0, 1.8, 1.6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newEdgeCrowd(t, trial.capacity, trial.steady)
			setStalled := func(stalled bool) {
				for _, r := range c.readers[trial.steady:] {
					r.stalled = stalled
					c.run(100 * time.Millisecond)
				}
			}
			setStalled(true)
			c.run(trial.stall)
			setStalled(false)
			c.run(18 * time.Second)
			c.expect(trial.mostCopies)
		})
	}
}

func TestReadersThatComeLateFromAnotherEdgeShareWhatIsFetched(t *testing.T) {
	t.Parallel()
	c := newEdgeCrowd(t, 3, crowdStreams)
	c.run(7 * time.Second)
	for i := range 60 {
		c.follow(wire.Index(1 + i*37%300))
		c.run(crowdTick)
	}
	c.run(9 * time.Second)
	c.expect(1.9)
}
