package replica_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

type placedEntry struct {
	stream  string
	offset  wire.Offset
	segment wire.Segment
}

const firstEntryTime = 1000

// archivedLog is a lone replica that has dropped nearly all of its log. Entry i is dated firstEntryTime+i.
func archivedLog(t *testing.T) (c *lockstep.Cluster, archive *disk.Archive, entries []placedEntry) {
	archive, config := disk.NewArchive(1), configFor(1)
	devices := store.Devices{Disk: disk.New(1), Archive: archive}
	check(t, replica.Found(devices.Disk, config.Cluster, 1, []wire.Member{{ID: 1}}))
	config.Seeds, config.HasArchive, config.RetainBytes = nil, true, 1
	config.Limits.SegmentBytes, config.Limits.CacheBytes, config.Limits.IndexFanout = 3*tinySegment, 1, 4
	c = new(lockstep.Cluster)
	check(t, c.Start(config, devices))
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 100 {
		request := lockstep.Append("", 0, []string{"busy", "busy", "busy", "busy", "quiet"}[random.IntN(5)], nil)
		request.Batches[0].Batch = wire.NewBatch(wire.Record{Time: int64(firstEntryTime + i)})
		_, err := c.Write(request)
		check(t, err)
	}
	check(t, c.Wait(4*time.Second))
	history := wire.History{{Cluster: config.Cluster}}
	for segment := range c.Members[0].Status().FirstLocal {
		_, err := store.UnverifiedArchive(archive, history).Scan(store.WholeSegment(segment), 1<<20, func(frame wire.Frame, _ []byte) bool {
			return frame.Batches(func(d wire.Delivery) { entries = append(entries, placedEntry{d.Stream, d.Batch.Offset(), segment}) }) == nil
		})
		check(t, err)
	}
	return c, archive, entries
}

// The index is in the log, so a lost segment takes some of its blocks along, and those lead to much else.
func TestALostSegmentCostsOnlyItsOwnEntries(t *testing.T) {
	t.Parallel()
	_, _, entries := archivedLog(t)
	for one := range entries[len(entries)-1].segment + 1 {
		for _, lost := range [][]wire.Segment{{one}, {one, one + 1}, {one / 2, one}} {
			t.Run(fmt.Sprint(lost), func(t *testing.T) {
				c, archive, entries := archivedLog(t)
				for _, segment := range lost {
					archive.Lose(objectOf(segment))
				}
				for i := range entries {
					checkReadsOf(t, c, entries, wire.Index(i), lost)
				}
			})
		}
	}
}

// checkReadsOf starts a read at one entry in every way. Each must give all that comes before the first lost entry, and then fail.
func checkReadsOf(t *testing.T, c *lockstep.Cluster, entries []placedEntry, i wire.Index, lost []wire.Segment) {
	entry, time := entries[i], uint64(firstEntryTime+i)
	stream := []string{entry.stream}
	for _, request := range []wire.ReadRequest{
		{Origin: wire.FromIndex, From: uint64(i)},
		{Origin: wire.FromIndex, From: uint64(i), Streams: stream},
		{Origin: wire.FromOffset, From: uint64(entry.offset), Streams: stream},
		{Origin: wire.FromTime, From: time},
		{Origin: wire.FromTime, From: time, Streams: stream},
	} {
		request.Until = wire.Index(min(len(entries), int(i)+8))
		request.Credit = 1 << 30
		batches, err := c.ReadWith(c.Members[0], request)
		var got, want []wire.Index
		for _, batch := range batches {
			got = append(got, batch.Index)
		}
		meetsLoss := false
		for at := i; at < request.Until && !meetsLoss; at++ {
			if request.Streams == nil || entries[at].stream == entry.stream {
				if meetsLoss = slices.Contains(lost, entries[at].segment); !meetsLoss {
					want = append(want, at)
				}
			}
		}
		// The times of lost entries are not known, so after two losses a search by time may have to be refused.
		if request.Origin == wire.FromTime && len(lost) > 1 && err != nil && got == nil {
			continue
		}
		if !slices.Equal(got, want) || meetsLoss && err == nil {
			t.Fatalf("%+v gave %v and %v, and should give %v", request, got, err, want)
		}
	}
}

// The stand-in for an index block is made while another segment is missing too, which is then put back.
func TestASegmentThatIsPutBackIsSoonReadThroughAStandIn(t *testing.T) {
	t.Parallel()
	_, _, entries := archivedLog(t)
	for mended := range wire.Segment(6) {
		c, archive, _ := archivedLog(t)
		object := slices.Clone(archive.Stored(objectOf(mended), 0, 1<<30))
		archive.Lose(objectOf(mended))
		archive.Lose(objectOf(mended + 1))
		readEach := func() (trouble error) {
			for i, entry := range entries {
				if entry.segment == mended {
					_, err := c.ReadWith(c.Members[0], wire.ReadRequest{From: uint64(i), Until: wire.Index(i + 1), Credit: 1 << 30})
					trouble = errors.Join(trouble, err)
				}
			}
			return trouble
		}
		_ = readEach()
		check(t, archive.Put(objectOf(mended), object))
		check(t, c.Wait(time.Minute))
		_ = readEach()
		check(t, c.Wait(time.Second))
		if err := readEach(); err != nil {
			t.Errorf("segment %d has been back for a minute: %v", mended, err)
		}
	}
}

// readSegments reads each entry of some segments by itself, and returns the first error.
func readSegments(c *lockstep.Cluster, entries []placedEntry, segments ...wire.Segment) (first error) {
	for i, entry := range entries {
		if slices.Contains(segments, entry.segment) {
			_, err := c.ReadWith(c.Members[0], wire.ReadRequest{From: uint64(i), Until: wire.Index(i + 1), Credit: 1 << 30})
			first = cmp.Or(first, err)
		}
	}
	return first
}

// Only a read that fails has the stand-in made anew.
func TestTheFirstReadOfASegmentThatWasPutBackSucceeds(t *testing.T) {
	t.Parallel()
	c, archive, entries := archivedLog(t)
	object := slices.Clone(archive.Stored(objectOf(2), 0, 1<<30))
	archive.Lose(objectOf(2))
	archive.Lose(objectOf(3))
	_ = readSegments(c, entries, 2)
	check(t, archive.Put(objectOf(2), object))
	check(t, c.Wait(time.Minute))
	if err := readSegments(c, entries, 2); err != nil {
		t.Errorf("the segment has been back for a minute: %v", err)
	}
}

// A reader of lost entries has a stand-in made anew just while a sound segment is absent, so the new one would have a larger hole.
func TestAStandInIsNotReplacedByAWorseOne(t *testing.T) {
	t.Parallel()
	for sound := range wire.Segment(6) {
		c, archive, entries := archivedLog(t)
		lost, object := sound+1, slices.Clone(archive.Stored(objectOf(sound), 0, 1<<30))
		archive.Lose(objectOf(lost))
		_ = readSegments(c, entries, lost)
		check(t, readSegments(c, entries, sound))
		check(t, c.Wait(31*time.Second))

		archive.Lose(objectOf(sound))
		_ = readSegments(c, entries, lost)
		check(t, c.Wait(time.Second))
		check(t, archive.Put(objectOf(sound), object))
		if err := readSegments(c, entries, sound); err != nil {
			t.Errorf("segment %d is back, and could be read before: %v", sound, err)
		}
	}
}
