package kafka

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestAGroupSharesItsPartitionsAndOutlivesItsCoordinator(t *testing.T) {
	c := startCluster(t)
	c.createTopic("work", 4)
	admin := c.admin()
	join := func() *kgo.Client {
		return c.franz(kgo.ConsumeTopics("work"), kgo.ConsumerGroup("crew"), kgo.HeartbeatInterval(100*time.Millisecond),
			kgo.Balancers(kgo.RangeBalancer()), kgo.DisableAutoCommit())
	}
	awaitShares := func(members int) {
		c.eventually(fmt.Sprint(members, " members share the topic"), func() bool {
			groups, _ := admin.DescribeGroups(c.ctx, "crew")
			crew := groups["crew"]
			return crew.State == "Stable" && len(crew.Members) == members && len(crew.AssignedPartitions()["work"]) == 4
		})
	}
	first, second := join(), join()
	awaitShares(2)
	_, err := admin.DeleteGroup(c.ctx, "crew")
	requireError(t, err, kerr.NonEmptyGroup)

	c.eventually("both members know it", func() bool {
		_, one := first.GroupMetadata()
		_, other := second.GroupMetadata()
		return one == other
	})
	member, generation := first.GroupMetadata()
	c.leader().Kill()
	commit := func(generation int32) error {
		request := &kmsg.OffsetCommitRequest{
			Group:      "crew",
			MemberID:   member,
			Generation: generation,
			Topics: []kmsg.OffsetCommitRequestTopic{{
				Topic: "work", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: 3, Offset: int64(generation)}},
			}},
		}
		return kerr.ErrorForCode(localtest.Get(request.RequestWith(c.ctx, first))(t).Topics[0].Partitions[0].ErrorCode)
	}
	localtest.Must(t, commit(generation))
	requireError(t, commit(generation-1), kerr.IllegalGeneration)

	second.Close()
	awaitShares(1)
	first.Close()
	c.Kill()
	localtest.Must(t, c.Start())
	c.leader()
	if saved, _ := localtest.Get(admin.FetchOffsets(c.ctx, "crew"))(t).Lookup("work", 3); saved.At != int64(generation) {
		t.Fatalf("after a restart the committed offset is %d, not %d", saved.At, generation)
	}
	localtest.Get(admin.DeleteGroup(c.ctx, "crew"))(t)
	if saved := localtest.Get(admin.FetchOffsets(c.ctx, "crew"))(t); len(saved) != 0 {
		t.Fatalf("a deleted group has the offsets %v", saved)
	}
}

// askUntil repeats a request on new connections until the answer will do.
func askUntil[Response kmsg.Response](c *cluster, request kmsg.Request, good func(Response) bool) (response Response) {
	c.eventually(fmt.Sprintf("%T is answered", request), func() (ok bool) {
		toLeader := c.dial(c.leader())
		defer toLeader.Close()
		response, ok = toLeader.ask(request).(Response)
		return ok && good(response)
	})
	return response
}

const manyGroups = 3000

// askEachGroup sends every group's request, on a few connections at once, before it reads any response.
func askEachGroup[Response kmsg.Response](c *cluster, leader *local.Node, request func(number int) kmsg.Request,
	check func(number int, response Response) int16) error {
	const connections = 30
	lines, requests := []line{}, []kmsg.Request{}
	for number := range connections {
		lines = append(lines, c.dial(leader))
		defer lines[number].Close()
	}
	for number := range manyGroups {
		requests = append(requests, request(number))
		if _, err := lines[number%connections].Write(encode(requests[number])); err != nil {
			return err
		}
	}
	for number, request := range requests {
		response, answered := lines[number%connections].receive(request).(Response)
		if !answered {
			return errors.New("the leader hung up")
		}
		if err := kerr.ErrorForCode(check(number, response)); err != nil {
			return err
		}
	}
	return nil
}

func TestThreeThousandGroupsMoveToANewLeader(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	var members [manyGroups]string
	try := 0 // Groups that an unplanned election left half formed are abandoned.
	prefix := func() string { return fmt.Sprint("group-", try, "-") }
	name := func(number int) string { return fmt.Sprint(prefix(), number) }
	awaitGroups := func(count int) {
		askUntil(c, &kmsg.ListGroupsRequest{Version: 2}, func(listed *kmsg.ListGroupsResponse) bool {
			isAbandoned := func(group kmsg.ListGroupsResponseGroup) bool { return !strings.HasPrefix(group.Group, prefix()) }
			return listed.ErrorCode == 0 && len(slices.DeleteFunc(listed.Groups, isAbandoned)) == count
		})
	}
	c.inOneReign(func(reign localtest.Reign) error {
		try++
		awaitGroups(0)
		err := askEachGroup(c, reign.Leader, func(number int) kmsg.Request {
			return &kmsg.JoinGroupRequest{Version: 3, Group: name(number), SessionTimeoutMillis: 600_000, ProtocolType: "consumer",
				Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
		}, func(number int, response *kmsg.JoinGroupResponse) int16 {
			members[number] = response.MemberID
			return response.ErrorCode
		})
		if err != nil {
			return err
		}
		return askEachGroup(c, reign.Leader, func(number int) kmsg.Request {
			return &kmsg.SyncGroupRequest{Version: 3, Group: name(number), MemberID: members[number], Generation: 1}
		}, func(_ int, response *kmsg.SyncGroupResponse) int16 { return response.ErrorCode })
	})

	c.leader().Kill()
	c.inOneReign(func(reign localtest.Reign) error {
		awaitGroups(manyGroups)
		return askEachGroup(c, reign.Leader, func(number int) kmsg.Request {
			return &kmsg.OffsetCommitRequest{Version: 7, Group: name(number), MemberID: members[number], Generation: 1,
				Topics: []kmsg.OffsetCommitRequestTopic{
					{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: int64(number)}}},
				}}
		}, func(_ int, response *kmsg.OffsetCommitResponse) int16 {
			return response.Topics[0].Partitions[0].ErrorCode
		})
	})
	c.inOneReign(func(reign localtest.Reign) error {
		awaitGroups(manyGroups)
		return askEachGroup(c, reign.Leader, func(number int) kmsg.Request {
			return &kmsg.OffsetFetchRequest{Version: 5, Group: name(number)}
		}, func(number int, response *kmsg.OffsetFetchResponse) int16 {
			if response.ErrorCode == 0 && response.Topics[0].Partitions[0].Offset != int64(number) {
				t.Fatalf("group %d has offset %d", number, response.Topics[0].Partitions[0].Offset)
			}
			return response.ErrorCode
		})
	})
}

func TestAStaticMemberRestartsWithoutARebalance(t *testing.T) {
	c := startCluster(t)
	join := func(topic string) *kmsg.JoinGroupResponse {
		subscription := kmsg.ConsumerMemberMetadata{Topics: []string{topic}}
		return askUntil(c, &kmsg.JoinGroupRequest{
			Version: 5, Group: "g", InstanceID: new("only"), SessionTimeoutMillis: 600_000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription.AppendTo(nil)}},
		}, func(joined *kmsg.JoinGroupResponse) bool { return joined.ErrorCode == 0 })
	}
	sync := func(joined *kmsg.JoinGroupResponse, offered string) *kmsg.SyncGroupResponse {
		return askUntil(c, &kmsg.SyncGroupRequest{
			Version: 3, Group: "g", InstanceID: new("only"), MemberID: joined.MemberID, Generation: joined.Generation,
			GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: joined.MemberID, MemberAssignment: []byte(offered)}},
		}, func(synced *kmsg.SyncGroupResponse) bool {
			return !kerr.IsRetriable(kerr.ErrorForCode(synced.ErrorCode))
		})
	}
	before := join("t")
	sync(before, "first")
	after := join("t")
	c.leader().Kill()
	if given := sync(after, "second"); after.Generation != before.Generation || string(given.MemberAssignment) != "first" {
		t.Fatalf("it went from generation %d to %d, and was given %+v", before.Generation, after.Generation, given)
	}
	requireError(t, kerr.ErrorForCode(sync(before, "").ErrorCode), kerr.FencedInstanceID)
	if join("other").Generation == before.Generation {
		t.Fatal("a change of topics caused no rebalance")
	}
}

func TestOffsetsOfMissingPartitionsAreRefusedAndGroupsAreFetchedTogether(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.CreateTopics, settings.TopicPartitions = false, 2 })
	c.createTopic("t", -1)
	admin, offsets := c.admin(), kadm.Offsets{}
	offsets.AddOffset("t", 1, 7, -1)
	offsets.AddOffset("t", 2, 8, -1)
	offsets.AddOffset("missing", 0, 9, -1)
	committed := localtest.Get(admin.CommitOffsets(c.ctx, "a", offsets))(t)
	localtest.Must(t, committed["t"][1].Err)
	requireError(t, committed["t"][2].Err, kerr.UnknownTopicOrPartition)
	requireError(t, committed["missing"][0].Err, kerr.UnknownTopicOrPartition)
	fetched := admin.FetchManyOffsets(c.ctx, "a", "b")
	localtest.Must(t, fetched.Error())
	if a, b := fetched["a"].Fetched.Sorted(), fetched["b"].Fetched; len(a) != 1 || a[0].At != 7 || len(b) != 0 {
		t.Fatalf("the groups have %v and %v", a, b)
	}
}
