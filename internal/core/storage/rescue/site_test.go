package rescue

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// entriesPerSegment holds while each frame has one entry and nothing else takes a slot.
const entriesPerSegment = 4

var members = []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}

// site is five simulated disks and an archive, on which one cluster after another runs the production code.
type site struct {
	*testing.T
	lockstep.Cluster
	id      wire.ClusterID
	disks   []*disk.Disk
	archive *disk.Archive // Nil if there is none.
	values  [][]byte      // What the log should hold.
	adjust  func(*replica.Config)
	signer  func(wire.ClusterID, wire.NodeID) store.Signer // Nil without security.

	trustsUnchecked bool // As with `found --trust-unchecked`.
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newSite founds a cluster and appends this many entries.
func newSite(t *testing.T, archive *disk.Archive, entries int) *site {
	return newSiteWith(t, archive, entries, nil)
}

func newSiteWith(t *testing.T, archive *disk.Archive, entries int, adjust func(*replica.Config)) *site {
	s := &site{T: t, id: 0xa << 56, archive: archive, adjust: adjust}
	for i, member := range members {
		s.disks = append(s.disks, disk.New(uint64(i)))
		must(t, replica.Found(s.disks[i], s.id, member.ID, members))
	}
	s.start(0, 1, 2, 3, 4)
	s.append(entries)
	return s
}

func (s *site) devices(i int) store.Devices {
	if s.archive == nil {
		return store.Devices{Disk: s.disks[i]}
	}
	return store.Devices{Disk: s.disks[i], Archive: s.archive}
}

func (s *site) start(which ...int) {
	s.Attended = isUnderTheDefault(s.T)
	for _, i := range which {
		config := replica.Config{
			Cluster: s.id, Node: members[i].ID, HasArchive: s.archive != nil,
			Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming(),
		}
		config.Limits.BlankedSegments = 0 // Many tests bring a collection about by an erasure.
		config.Limits.SegmentBytes, config.Limits.IndexFanout = entriesPerSegment*wire.BlockBytes, 16
		config.Limits.CheckpointBytes, config.Limits.CacheBytes = 64<<10, 64<<10
		if s.archive != nil {
			config.RetainBytes = 4 * int64(config.Limits.SegmentBytes)
		}
		if s.adjust != nil {
			s.adjust(&config)
		}
		devices := s.devices(i)
		if s.signer != nil {
			devices.Signer = s.signer(s.id, config.Node)
		}
		must(s.T, s.Start(config, devices))
	}
}

// append numbers each entry, under a named client ID, by its place in the log.
func (s *site) append(count int) {
	s.Helper()
	for range count {
		value := fmt.Appendf(nil, "entry %d of cluster %v", len(s.values), s.id)
		result := s.write(lockstep.Append("named", wire.Sequence(len(s.values)+1), "s", value))
		if result.Code != wire.OK || int(wire.Distance(0, result.Index)) != len(s.values) || result.Repeat {
			s.Fatalf("%s gave %+v", value, result)
		}
		s.values = append(s.values, value)
	}
	must(s.T, s.Wait(2*time.Second))
}

func (s *site) write(request wire.Write) *wire.Result {
	s.Helper()
	results, err := s.Write(request)
	must(s.T, err)
	return results[0]
}

// die ends every replica, and empties these disks.
func (s *site) die(lost ...int) {
	s.Members = nil
	for _, i := range lost {
		s.disks[i].Wipe()
	}
}

func (s *site) plant(seed *Seed, i int) error {
	if seed.RefuseUnchecked = !s.trustsUnchecked; s.archive != nil {
		seed.Archive = s.archive
	}
	seed.DiskID++
	return seed.Plant(s.disks[i], store.Owner{Cluster: seed.Cluster, Node: members[i].ID}, members)
}

// seed passes through a file's bytes, and cuts what the log should hold down to what the salvage says it keeps.
func (s *site) seed(salvage *Salvage) *Seed {
	s.values, s.id = s.values[:countOf(salvage)], s.id+1<<32
	must(s.T, salvage.Record(s.devices(0).Archive, s.id, 1))
	seed, err := DecodeSeed(salvage.Seed(s.id, members).Encode())
	must(s.T, err)
	return seed
}

// carryOn founds the next cluster, and requires that it works.
func (s *site) carryOn(salvage *Salvage) {
	s.Helper()
	seed := s.seed(salvage)
	for i := range s.disks {
		must(s.T, s.plant(seed, i))
	}
	s.works()
}

// works starts every replica, and requires that the log can grow and that each comes to have all of it.
func (s *site) works() {
	s.Helper()
	s.start(0, 1, 2, 3, 4)
	s.append(1)
	for _, m := range s.Members {
		must(s.T, s.Until(func() bool { return m.Status().MissingBytes == 0 }))
		for _, streams := range [][]string{nil, {"s"}} {
			batches, err := s.Read(m, streams...)
			must(s.T, err)
			if got := valuesOf(batches); !slices.EqualFunc(got, s.values, bytes.Equal) {
				s.Fatalf("replica %d has %d entries, which are not the %d expected", m.Status().Node, len(got), len(s.values))
			}
		}
	}
}

func valuesOf(batches []wire.Delivery) (values [][]byte) {
	for _, delivery := range batches {
		delivery.Batch.Records(func(record wire.Record) { values = append(values, record.Value) })
	}
	return values
}

// countOf is how many entries a salvage keeps.
func countOf(salvage *Salvage) int { return int(salvage.State.Rescues.Count(salvage.State.Entries())) }
