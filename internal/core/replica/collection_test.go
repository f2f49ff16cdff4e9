package replica_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestTrimmedEntriesGiveTheirRoomBackAmongLiveOnes(t *testing.T) {
	t.Parallel()
	const rounds, each, entryBytes = 4, 100, 1000
	for _, archive := range []*disk.Archive{nil, disk.NewArchive(1)} {
		c := newTrio(t, archive)
		for i := range c.configs {
			c.configs[i].Timing.CleanPause, c.configs[i].Timing.PurgeWait = time.Second, time.Second
			c.configs[i].Limits.PackBytes, c.configs[i].Limits.IndexFanout = 3*wire.BlockBytes, 8
		}
		c.restart(0, 1, 2)
		invoice := func(number int) []byte { return fmt.Appendf(nil, "%*d", entryBytes, number) }
		for round := range rounds {
			for i := range each {
				_, err := c.Write(lockstep.Append("", 0, "invoices", invoice(round*each+i)), lockstep.Append("", 0, "positions", make([]byte, 10*entryBytes)))
				check(t, err)
			}
			c.mustWrite(func() wire.Write {
				return &wire.TopicRequest{Action: wire.TrimStream, Name: "positions", Before: wire.Offset((round + 1) * each)}
			})
			check(t, c.Wait(20*time.Second))
		}

		const live, filesAhead = rounds * each * entryBytes, 1 + store.MostReused + wire.SpareSegments
		for i, member := range c.Members {
			if files, _ := store.ListSegments(c.disks[i]); len(files) > 2*live/tinySegment+filesAhead {
				t.Errorf("%d bytes are live, and a disk has the segments %v", live, files)
			}
			for _, streams := range [][]string{{"invoices"}, nil} {
				batches, err := c.ReadWith(member, wire.ReadRequest{Streams: streams, SkipRemoved: streams == nil, Credit: 1 << 30})
				if check(t, err); len(batches) != rounds*each {
					t.Fatalf("a read of %v gave %d batches", streams, len(batches))
				}
				for number, got := range batches {
					if got.Index != wire.Index(2*number) || got.Batch.Offset() != wire.Offset(number) || !bytes.Contains(got.Batch, invoice(number)) {
						t.Fatalf("invoice %d has changed, or is now at index %d", number, got.Index)
					}
				}
			}
		}
		if archive == nil {
			continue
		}
		stored := 0
		for _, name := range archive.Names() {
			stored += len(archive.Stored(name, 0, math.MaxInt))
		}
		salvage, err := rescue.FromArchive(archive, configFor(1).Cluster)
		if check(t, err); stored > 3*live || salvage.Damage != nil || salvage.State.Entries() != 2*rounds*each {
			t.Errorf("%d bytes are live, and the archive has %d. A restore has %d entries: %q", live, stored, salvage.State.Entries(), salvage.Damage)
		}
	}
}

func TestADeletedTopicLeavesASmallLogWithinMinutes(t *testing.T) {
	t.Parallel()
	c := newTrio(t, nil)
	c.restart(0, 1, 2)
	_, err := c.Write(lockstep.Append("", 0, "kept", make([]byte, 1000)), lockstep.Append("", 0, "topic", []byte("personal")))
	check(t, err)
	c.mustWrite(func() wire.Write {
		return &wire.TopicRequest{Action: wire.TrimStream, Name: "topic", Before: 1}
	})
	c.mustWrite(func() wire.Write { return &wire.TopicRequest{Action: wire.DeleteTopic, Name: "topic"} })
	check(t, c.Wait(70*time.Second))
	for _, name := range c.disks[0].Names() {
		if bytes.Contains(c.disks[0].Visible(name, 0, int(c.disks[0].Size(name))), []byte("personal")) {
			t.Error("its entry is in", name)
		}
	}
	if batches, err := c.Read(c.Members[0], "kept"); err != nil || len(batches) != 1 {
		t.Errorf("the other stream has %d batches: %v", len(batches), err)
	}
}

func TestTheEmptySegmentsThatAnErasureSealsDoNotFillTheDisks(t *testing.T) {
	t.Parallel()
	const segmentBytes = 1 << 20
	c := newTrio(t, nil)
	for i := range c.configs {
		c.configs[i].Limits.SegmentBytes, c.configs[i].Limits.UncommittedBytes = segmentBytes, segmentBytes
		c.disks[i].Capacity = 12 * segmentBytes
	}
	c.restart(0, 1, 2)
	for range 3 {
		c.mustWrite(func() wire.Write { return lockstep.Append("", 0, "s", nil) })
	}
	c.mustWrite(func() wire.Write {
		return &wire.TopicRequest{Action: wire.EraseStream, Name: "s", Ranges: wire.OffsetRanges{{From: 1, Until: 2}}}
	})
	check(t, c.Wait(time.Minute))
	if status := c.Members[0].Status().Erasures; status.Erased != 1 {
		t.Errorf("the erasure has come to %+v", status)
	}
	c.mustWrite(func() wire.Write { return lockstep.Append("", 0, "s", make([]byte, 100_000)) })
}
