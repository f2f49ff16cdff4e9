package rescue

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

func (s *site) askAsKafka(request kmsg.Request) (response kmsg.Response) {
	member, door := s.Members[0], broker.New(broker.Config{Node: 1})
	member.Replies()
	var reads []wire.RequestID
	door.FromClient(s.Now(), protocol.Request{Body: request})
	must(s.T, s.Until(func() bool {
		for _, reply := range member.Replies() {
			door.FromReplica(s.Now(), reply)
		}
		effects := door.Flush(s.Now())
		must(s.T, effects.HangUp)
		for _, message := range effects.ToReplica {
			if read, isRead := message.(*wire.ReadRequest); isRead {
				reads = append(reads, read.ID)
			}
			if _, isHello := message.(*wire.Hello); !isHello { // The member's connection has had one.
				member.Tell(message)
			}
		}
		for _, answer := range effects.ToClient {
			response = answer.Body
		}
		return response != nil
	}))
	for _, id := range reads {
		member.Tell(&wire.Cancel{ID: id})
	}
	must(s.T, s.Wait(time.Second))
	return response
}

func TestAKafkaConsumerLearnsWhereARestoreCutItsPartition(t *testing.T) {
	t.Parallel()
	s := newSite(t, disk.NewArchive(1), 0)
	write := func(stream string, count int) {
		for range count {
			s.write(lockstep.Append("", 0, stream, nil))
		}
	}
	write("orders", 3)
	write("filler", 5*entriesPerSegment)
	must(t, s.Wait(2*time.Second))
	before := int32(s.Members[0].Status().Term.Epoch())
	s.values = make([][]byte, s.Members[0].Status().Entries)
	s.restore()
	write("filler", 2)
	write("orders", 3)
	end := int64(s.write(lockstep.Append("", 0, "orders", nil)).Offset + 1)
	after := int32(s.Members[0].Status().Term.Epoch())

	// The second is from elections in the part of the history that was lost.
	for _, want := range []struct {
		epoch int32
		end   int64
		fetch protocol.Code
	}{{before, 3, protocol.FencedLeaderEpoch}, {before + 5, 3, protocol.FencedLeaderEpoch}, {after, end, protocol.None}} {
		ends := s.askAsKafka(&kmsg.OffsetForLeaderEpochRequest{Version: 3, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{
			{Topic: "orders", Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{LeaderEpoch: want.epoch}}},
		}}).(*kmsg.OffsetForLeaderEpochResponse).Topics[0].Partitions[0]
		fetched := s.askAsKafka(&kmsg.FetchRequest{Version: 10, Topics: []kmsg.FetchRequestTopic{
			{Topic: "orders", Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: want.epoch, FetchOffset: 5}}},
		}}).(*protocol.Fetched).Topics[0].Partitions[0]
		if ends.ErrorCode != protocol.None || ends.EndOffset != want.end || fetched.Code != want.fetch {
			t.Errorf("wanted %+v, and got %+v and the code %d", want, ends, fetched.Code)
		}
	}
}
