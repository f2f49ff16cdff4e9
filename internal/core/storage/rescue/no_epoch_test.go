package rescue

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func (s *site) writeTo(stream string, count int) (results []*wire.Result) {
	for range count {
		results = append(results, s.write(lockstep.Append("", 0, stream, nil)))
	}
	return results
}

// losingTheRest archives three orders. What is written before the next restore is lost.
func losingTheRest(t *testing.T) *site {
	s := newSite(t, disk.NewArchive(1), 0)
	s.writeTo("orders", 3)
	s.writeTo("filler", 5*entriesPerSegment)
	must(t, s.Wait(2*time.Second))
	s.values = make([][]byte, s.Members[0].Status().Entries)
	s.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	return s
}

// restoreAgain restores a cluster's folder, and then lets nothing more into the archive.
func (s *site) restoreAgain(cluster wire.ClusterID) {
	s.die(0, 1, 2, 3, 4)
	s.archive.Before = nil
	salvage, err := FromArchive(s.archive, cluster)
	must(s.T, err)
	seed := s.seed(salvage)
	for i := range s.disks {
		must(s.T, s.plant(seed, i))
	}
	s.archive.Before = func(operation disk.Operation) error {
		if operation.Verb == disk.Put {
			return disk.ErrDevice
		}
		return nil
	}
	s.start(0, 1, 2, 3, 4)
	must(s.T, s.Wait(3*time.Second))
}

func (s *site) fetchAsKafka(topic string, from wire.Offset) (offsets []wire.Offset) {
	fetched := s.askAsKafka(&kmsg.FetchRequest{Version: 10, MaxBytes: 1 << 20, MaxWaitMillis: 100, Topics: []kmsg.FetchRequestTopic{{
		Topic:      topic,
		Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1, FetchOffset: int64(from), PartitionMaxBytes: 1 << 20}},
	}}}).(*protocol.Fetched).Topics[0].Partitions[0]
	if fetched.Code != protocol.None {
		s.Fatalf("a fetch of %s from %d gave the code %d", topic, from, fetched.Code)
	}
	for _, batch := range fetched.Batches {
		offsets = append(offsets, batch.Offset())
	}
	return offsets
}

func offsetsOf(results []*wire.Result) (offsets []wire.Offset) {
	for _, result := range results {
		offsets = append(offsets, result.Offset)
	}
	return offsets
}

func TestAKafkaConsumerThatGivesNoEpochDoesNotGoOnInAnotherHistory(t *testing.T) {
	t.Parallel()
	s := losingTheRest(t)
	s.writeTo("orders", 2) // The consumer has read these, and the restore loses them.
	s.writeTo("born", 2)
	s.restoreAgain(s.id)
	if got := s.fetchAsKafka("orders", 5); got != nil { // Out of range, it would reset to the latest offset.
		t.Errorf("before any new record it gets %v", got)
	}
	for topic, place := range map[string]wire.Offset{"orders": 5, "born": 2} {
		if want, got := offsetsOf(s.writeTo(topic, 4)), s.fetchAsKafka(topic, place); !slices.Equal(got, want) {
			t.Errorf("from offset %d of %s it gets %v, and not %v", place, topic, got, want)
		}
	}
}

func TestRestoresFromOneArchiveGiveOutNoNumberTwice(t *testing.T) {
	t.Parallel()
	s := losingTheRest(t)
	first, last := s.id, s.writeTo("orders", 2)[1]
	for range 3 {
		s.restoreAgain(first)
		results := s.writeTo("orders", 2)
		if results[0].Index <= last.Index || results[0].Offset <= last.Offset || wire.Distance(0, results[0].Offset) != 3 {
			t.Fatalf("after %+v was lost, the next append got %+v", last, results[0])
		}
		for _, request := range []wire.ReadRequest{
			{Origin: wire.FromIndex, From: uint64(last.Index + 1)},
			{Origin: wire.FromOffset, From: uint64(last.Offset + 1), Streams: []string{"orders"}},
		} {
			request.Linearizable, request.Credit = true, 1<<20
			if batches, err := s.ReadWith(s.Members[1], request); err != nil || len(batches) != 2 || batches[0].Index != results[0].Index {
				t.Errorf("%+v gets %d of the 2 new entries: %v", request, len(batches), err)
			}
		}
		last = results[1]
	}
}

func TestAConditionGoesByWhereAStreamEndsAfterARestore(t *testing.T) {
	t.Parallel()
	s := losingTheRest(t)
	s.writeTo("orders", 2)
	s.writeTo("born", 1)
	s.restoreAgain(s.id)
	appendAt := func(stream string, end wire.Offset) *wire.Result {
		request := lockstep.Append("", 0, stream, nil)
		request.Conditions = []wire.Condition{{Stream: stream, NextOffset: end}}
		return s.write(request)
	}
	for stream, end := range map[string]wire.Offset{"orders": 3, "born": 0} {
		for lost := end + 1; lost < end+4; lost++ { // A writer of the lost history must never find its place again.
			if stale := appendAt(stream, lost); stale.Code != wire.ConditionFailed {
				t.Errorf("at the lost offset %d of %s: %+v", lost, stream, stale)
			}
		}
		for range 3 {
			saved := appendAt(stream, end)
			if stale := appendAt(stream, wire.Distance(0, end)+1); saved.Code != wire.OK || stale.Code != wire.ConditionFailed {
				t.Fatalf("at offset %d of %s: %+v, and then at a lost one: %+v", end, stream, saved, stale)
			}
			end = saved.Offset + 1
		}
	}
}

func TestAReplacedClusterSaysWhatItsSuccessorLacks(t *testing.T) {
	t.Parallel()
	s := losingTheRest(t)
	first := s.id
	s.restoreAgain(first)
	second, kept := s.id, wire.Index(len(s.values))
	lost := s.writeTo("orders", 2)
	must(t, s.Wait(time.Second))
	s.archive.Before = nil
	salvage, err := FromArchive(s.archive, first) // The second cluster has left no trace in this log.
	must(t, err)
	partings := salvage.partings()
	if partings.From(first) != kept || partings.From(second) != kept {
		t.Fatalf("%d entries are kept, and the logs part at %v", kept, partings)
	}
	said := replica.Superseded{Parting: kept}.Explain(s.Members[1].Replica).Error()
	if want := fmt.Sprintf("the 2 entries from index %d before index %d, of which at least 2", kept, lost[1].Index+1); !strings.Contains(said, want) {
		t.Errorf("it does not say %q: %s", want, said)
	}
}
