package replica_test

import (
	"strconv"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func wideAppend(streams int) *wire.AppendRequest {
	request := new(wire.AppendRequest)
	for stream := range streams {
		request.Batches = append(request.Batches, wire.StreamBatch{Stream: strconv.Itoa(stream), Batch: wire.NewBatch(wire.Record{})})
	}
	return request
}

func startLoneLeader(t *testing.T, limits replica.Limits) *lockstep.Cluster {
	directory, config := disk.New(1), configFor(1)
	check(t, replica.Found(directory, config.Cluster, 1, []wire.Member{{ID: 1}}))
	config.Seeds = nil
	config.Limits = limits
	c := new(lockstep.Cluster)
	check(t, c.Start(config, store.Devices{Disk: directory}))
	_, err := c.Write(lockstep.Append("", 0, "small", nil))
	check(t, err)
	return c
}

// Each round of the cluster is one Flush. What a Flush does for a wide append shows in the streams that it adds.
func TestAWideAppendIsAppliedInSlicesBesideSmallOnesAndSeenWhole(t *testing.T) {
	t.Parallel()
	const streams = 50_000
	limits := replica.DefaultLimits()
	c := startLoneLeader(t, limits)
	leader := c.Members[0]
	results, err := c.Write(wideAppend(streams))
	check(t, err)
	if results[0].Code != wire.OK || leader.Status().Streams > uint64(1+limits.WideBatches) {
		t.Fatalf("the append got %+v, when %d streams had been applied", results[0], leader.Status().Streams)
	}

	results, err = c.Write(lockstep.Append("", 0, strconv.Itoa(streams-1), nil))
	check(t, err)
	if small := results[0]; small.Index != 1+streams || small.Offset != 1 || leader.Status().Streams > streams/2 {
		t.Fatalf("a small append got %+v, when %d streams had been applied", small, leader.Status().Streams)
	}

	batches, err := c.Read(leader, "0", strconv.Itoa(streams-1))
	if err != nil || len(batches) != 3 {
		t.Fatalf("a read that began meanwhile got %d batches and %v", len(batches), err)
	}
}

func TestAWideAppendIsDecidedInSlices(t *testing.T) {
	t.Parallel()
	const streams = 50_000
	limits := replica.DefaultLimits()
	c := startLoneLeader(t, limits)
	request := wideAppend(streams)
	mostInOneFlush, placed := 0, 0
	c.Members[0].Step(replica.Now{Steady: c.Now()}, replica.FromClient{Connection: 1, Message: request})
	check(t, c.Until(func() bool {
		before := placed
		for placed < streams && request.Batches[placed].Batch.Epoch() != 0 {
			placed++
		}
		mostInOneFlush = max(mostInOneFlush, placed-before)
		return placed == streams
	}))
	if mostInOneFlush > limits.WideBatches {
		t.Errorf("one Flush gave %d batches their offsets", mostInOneFlush)
	}
}

// Every stream is due an index block at once. Those must all be written, but not in one frame.
func TestTheIndexBlocksOfAWideAppendAreSpreadOverFrames(t *testing.T) {
	t.Parallel()
	const streams, mostFrameBytes = 30_000, 256 << 10
	limits := replica.DefaultLimits()
	limits.IndexFanout = 1
	c := startLoneLeader(t, limits)
	leader := c.Members[0]
	for range 2 {
		_, err := c.Write(wideAppend(streams))
		check(t, err)
	}
	end, began := leader.Status().Commit, c.Now()
	check(t, c.Until(func() bool {
		if grown := leader.Status().Commit - end; grown > 2*mostFrameBytes {
			t.Fatalf("one Flush committed %d bytes of index blocks", grown)
		}
		end = leader.Status().Commit
		return c.Now() > began+time.Second
	}))
	if loose := leader.LoosePointers(strconv.Itoa(streams - 1)); loose > 0 {
		t.Errorf("the last stream still has %d loose pointers", loose)
	}
}

// A window's worth of small writes is tens of milliseconds of work. Followers took a leader that did that in one Flush for distant.
func TestOneFlushDecidesOnlyAPartOfABacklog(t *testing.T) {
	t.Parallel()
	const requests, mostInOneFlush = 20_000, 3000
	c := startLoneLeader(t, replica.DefaultLimits())
	leader := c.Members[0]
	for range requests {
		leader.Step(replica.Now{Steady: c.Now()}, replica.FromClient{Connection: 1, Message: lockstep.Append("", 0, "small", nil)})
	}
	placed := 0
	check(t, c.Until(func() bool {
		before := placed
		placed = requests - leader.QueuedWrites()
		if placed-before > mostInOneFlush {
			t.Fatalf("one Flush decided %d appends", placed-before)
		}
		return placed == requests
	}))
}
