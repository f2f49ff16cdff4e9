// Package streams_test runs real replicas with more streams than their memory holds.
package streams_test

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// carrier has a numbered stream for each shipment, and knows where each must end.
type carrier struct {
	testing.TB
	*local.Cluster
	padding string // Ends each name.
	spared  int    // The first of some streams that the load leaves alone, or 0.

	begun   atomic.Int64
	entries []atomic.Uint32 // By stream, as acknowledged.
	// offsets sums those that were acknowledged. One given twice or skipped shows in that.
	offsets []atomic.Uint32
}

func newCarrier(t testing.TB, mostStreams int, options local.Options) *carrier {
	return &carrier{
		TB: t, Cluster: localtest.Start(t, options), entries: make([]atomic.Uint32, mostStreams), offsets: make([]atomic.Uint32, mostStreams),
	}
}

// name scatters the streams over all names, as random IDs would. So every run of files overlaps every other.
func (c *carrier) name(stream int) string {
	return fmt.Sprintf("shipment/%08x%s", bits.Reverse32(uint32(stream)), c.padding)
}

func (c *carrier) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

func (c *carrier) connect() *client.Client {
	log, err := client.New(client.Config{Addrs: c.Addrs(), Timeout: localtest.Patience, QuickCallbacks: true})
	c.must(err)
	c.Cleanup(func() { log.Close() })
	return log
}

func (c *carrier) saved(stream int, offset uint64) {
	c.entries[stream].Add(1)
	c.offsets[stream].Add(uint32(offset))
}

// begin gives so many new streams an entry each.
func (c *carrier) begin(streams int) {
	const writers, width = 8, 1000
	end := c.begun.Load() + int64(streams)
	var group sync.WaitGroup
	for range writers {
		log := c.connect()
		group.Go(func() {
			for to := c.begun.Add(width); to-width < end && !c.Failed(); to = c.begun.Add(width) {
				var records []client.Record
				for stream := int(to - width); stream < int(min(to, end)); stream++ {
					records = append(records, client.Record{Stream: c.name(stream)})
					c.saved(stream, 0)
				}
				if _, err := log.Append(c.Context(), records...); err != nil {
					c.Error(err)
				}
			}
		})
	}
	group.Wait()
	c.begun.Store(end)
}

// appendIf appends on condition of where the stream is known to end.
func (c *carrier) appendIf(log *client.Client, stream int, value []byte) error {
	name := c.name(stream)
	receipt, err := log.AppendBatch(c.Context(), client.Batch{
		Records: []client.Record{{Stream: name, Value: value}}, If: []client.Condition{{Stream: name, NextOffset: uint64(c.entries[stream].Load())}},
	})
	if err == nil {
		c.saved(stream, receipt.Offset)
	}
	return err
}

// read checks a stream's entries against what was acknowledged.
func (c *carrier) read(log *client.Client, stream, node int) error {
	var count, sum uint32
	for entry, err := range log.Read(c.Context(), client.Query{Streams: []string{c.name(stream)}, Linearizable: true, Node: node}) {
		if err != nil || entry.Offset != uint64(count) {
			return fmt.Errorf("entry %d of stream %d has offset %d: %v", count, stream, entry.Offset, err)
		}
		count, sum = count+1, sum+count
	}
	if count != c.entries[stream].Load() || sum != c.offsets[stream].Load() {
		return fmt.Errorf("stream %d has %d entries, and %d were acknowledged", stream, count, c.entries[stream].Load())
	}
	return nil
}

// audit checks the offsets that every stream was given. Of about so many, which share a prefix, it also checks the listing.
// Of some of those it tries a stale condition.
func (c *carrier) audit(log *client.Client, listed int) {
	const staleOneIn = 64
	begun := int(c.begun.Load())
	for stream := range begun {
		if count := uint64(c.entries[stream].Load()); uint32(count*(count-1)/2) != c.offsets[stream].Load() {
			c.Fatalf("the offsets of the %d appends to stream %d are not those from 0 on", count, stream)
		}
	}
	prefix, stride := "shipment/", 1
	for ; begun/stride > listed; stride *= 16 {
		prefix += "0"
	}
	want := make(map[string]int)
	for stream := 0; stream < begun; stream += stride {
		want[c.name(stream)] = stream
	}
	for found, err := range log.StreamsWithPrefix(c.Context(), prefix) {
		c.must(err)
		stream, exists := want[found.Name]
		if delete(want, found.Name); !exists || found.NextOffset != uint64(c.entries[stream].Load()) {
			c.Fatalf("the listing has %+v, to which %d appends were acknowledged", found, c.entries[stream].Load())
		}
		if len(want)%staleOneIn == 0 {
			stale := client.Batch{Records: []client.Record{{Stream: found.Name}}, If: []client.Condition{{Stream: found.Name, NextOffset: found.NextOffset - 1}}}
			if _, err := log.AppendBatch(c.Context(), stale); !errors.Is(err, client.ErrConditionFailed) {
				c.Fatalf("a stale condition on %+v gave %v", found, err)
			}
		}
	}
	if len(want) > 0 {
		c.Fatalf("the listing lacks %d streams", len(want))
	}
}

func (c *carrier) await(what string, holds func() bool) {
	for deadline := time.Now().Add(localtest.Patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("waited in vain until %s", what)
		}
	}
}

func (c *carrier) leader() *local.Node {
	ctx, cancel := context.WithTimeout(c.Context(), localtest.Patience)
	defer cancel()
	leader, err := c.Settle(ctx)
	c.must(err)
	return leader
}

// Long names fill two generations of memory quickly.
func TestStreamsThatHaveLeftMemorySurviveAnEmptiedDiskAndARestart(t *testing.T) {
	const streams, closed, deleted = 520_000, 1, 3
	c := newCarrier(t, streams, local.Options{Replicas: 3})
	c.padding = strings.Repeat("-", 230)
	log := c.connect()
	c.begin(10)
	c.must(log.CloseStream(t.Context(), c.name(closed), 1))
	c.must(log.DeleteStream(t.Context(), c.name(deleted), 1))
	c.begin(streams - 10)

	emptied := c.Node(c.leader().ID()%3 + 1)
	emptied.Kill()
	c.must(errors.Join(emptied.Wipe(), emptied.Start()))
	c.await("the emptied replica is whole", func() bool {
		status, err := emptied.Status(t.Context())
		return err == nil && status.Streams == streams-2 && status.MissingBytes == 0 && rowBytes(emptied) > 0
	})
	c.must(c.read(log, 0, int(emptied.ID())))
	c.Kill()
	c.must(c.Start())

	c.must(errors.Join(c.appendIf(log, 0, nil), c.read(log, 0, 0), c.read(log, closed, 0)))
	for _, ended := range []int{closed, deleted} {
		if err := c.appendIf(log, ended, nil); !errors.Is(err, client.ErrStreamEnded) {
			t.Errorf("an append to stream %d, which has ended, gave %v", ended, err)
		}
	}
	if receipt, err := log.Append(t.Context(), client.Record{Stream: c.name(deleted)}); err != nil || receipt.Offset != 1 {
		t.Errorf("a deleted stream came back with %+v, %v", receipt, err)
	}
	c.audit(log, 2000)
}
