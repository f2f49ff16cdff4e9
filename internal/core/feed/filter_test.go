package feed_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestAReadIsToldOfItsProgressWhileItsFilterLeavesAllOut(t *testing.T) {
	t.Parallel()
	limits := replica.DefaultLimits()
	limits.ChunkBytes = 4 << 10
	r := newRig(t, limits)
	for range 500 {
		r.write(lockstep.Append("", 0, "other", make([]byte, limits.ChunkBytes)))
	}
	r.appendTo("wanted")
	c := r.connect()
	r.step = 30 * time.Millisecond
	c.send(&wire.ReadRequest{ID: 1, Filter: wire.Filter{Shard: uint8(wire.ShardOf("wanted", wire.MaxShards)), Shards: wire.MaxShards}, Credit: 1 << 20})
	messages := 0
	for next := wire.Index(0); next < 501; {
		heardAt := r.now
		for _, reply := range c.take(1) {
			entries := reply.(*wire.Entries)
			if entries.From != next || r.now-heardAt > time.Second {
				t.Fatalf("after %v at index %d it got %+v", r.now-heardAt, next, entries)
			}
			next, messages = entries.Next, messages+1
		}
	}
	if messages < 4 || messages > 20 {
		t.Errorf("a search of a few seconds brought %d messages", messages)
	}
}

func TestAReadByARarePrefixCostsWhatItReturns(t *testing.T) {
	t.Parallel()
	const rounds, each, valueBytes = 10, 400, 1000
	limits := replica.DefaultLimits()
	limits.ChunkBytes, limits.CacheBytes = 16<<10, 1
	r := newRig(t, limits)
	var want []wire.Index
	for round := range rounds {
		requests := make([]wire.Write, each-1)
		for i := range requests {
			requests[i] = lockstep.Append("", 0, "other", make([]byte, valueBytes))
		}
		for some := range slices.Chunk(requests, 10) {
			r.write(some...)
		}
		r.appendTo(fmt.Sprint("rare-", round%3))
		want = append(want, wire.Index((round+1)*each-1))
	}
	r.device = &device{Disk: r.devices.Disk, bytesPerSecond: 1 << 30, stepBytes: 1 << 20}
	for _, origin := range []wire.Origin{wire.FromIndex, wire.FromOldest} {
		c, got := r.connect(), []wire.Index(nil)
		r.device.bytesRead = 0
		c.send(&wire.ReadRequest{ID: 1, Origin: origin, Filter: wire.Filter{Prefix: "rare"}, Credit: 1 << 20})
		for isDone := false; !isDone; {
			for _, reply := range c.take(1) {
				entries := reply.(*wire.Entries)
				for _, delivery := range entries.Lent() {
					got = append(got, delivery.Index)
				}
				isDone = entries.Done()
			}
		}
		if !slices.Equal(got, want) || r.device.bytesRead > rounds*each*valueBytes/20 {
			t.Errorf("from origin %d it got %v, for which it read %d bytes", origin, got, r.device.bytesRead)
		}
	}
}
