package rescue

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func TestAKafkaConsumerThatGivesNoEpochDoesNotGoOnInAnotherHistory(t *testing.T) {
	t.Parallel()
	bug, s := knownbug.Expect(t, "K17"), newSite(t, disk.NewArchive(1), 0)
	write := func(stream string, count int) {
		for range count {
			s.write(lockstep.Append("", 0, stream, nil))
		}
	}
	write("orders", 3)
	write("filler", 5*entriesPerSegment)
	must(t, s.Wait(2*time.Second))
	s.archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	write("orders", 2) // The consumer has read these, and the restore loses them.
	s.values, s.archive.Before = make([][]byte, s.Members[0].Status().Entries), nil
	s.restore()
	write("orders", 4)

	fetched := s.askAsKafka(&kmsg.FetchRequest{Version: 10, Topics: []kmsg.FetchRequestTopic{
		{Topic: "orders", Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1, FetchOffset: 5}}},
	}}).(*protocol.Fetched).Topics[0].Partitions[0]
	if batches, err := s.Read(s.Members[1], "orders"); err != nil || len(batches) != 7 {
		t.Fatalf("the new history has %d records: %v", len(batches), err)
	}
	if fetched.Code == protocol.None {
		bug.Errorf("it goes on at offset 5 with no error, and never gets the new 3 and 4")
	}
}
