package kafka

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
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
	c.coordinator("crew").Kill()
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

// coordinatorsOf asks the leader where some groups are. It gives nil if that cannot say.
func (c *cluster) coordinatorsOf(groups ...string) (nodes []*local.Node) {
	leader := c.leader()
	asker := localtest.Get(kgo.NewClient(append([]kgo.Opt{kgo.SeedBrokers(leader.Config.Kafka)}, franzTiming...)...))(c.t)
	defer asker.Close()
	response, err := asker.SeedBrokers()[0].Request(c.ctx, &kmsg.FindCoordinatorRequest{CoordinatorKeys: groups})
	if err != nil {
		return nil
	}
	for _, found := range response.(*kmsg.FindCoordinatorResponse).Coordinators {
		if found.ErrorCode != 0 || !c.Node(wire.NodeID(found.NodeID)).Running() {
			return nil
		}
		nodes = append(nodes, c.Node(wire.NodeID(found.NodeID)))
	}
	return nodes
}

func askCoordinatorUntil[Response kmsg.Response](c *cluster, group string, request kmsg.Request, good func(Response) bool) Response {
	return askNodeUntil(c, func() *local.Node { return c.coordinator(group) }, request, good)
}

func (c *cluster) coordinator(group string) *local.Node {
	var found []*local.Node
	c.eventually("the group has a coordinator", func() bool {
		found = c.coordinatorsOf(group)
		return found != nil
	})
	return found[0]
}

// askNodeUntil repeats a request on new connections until the answer will do.
func askNodeUntil[Response kmsg.Response](c *cluster, node func() *local.Node, request kmsg.Request, good func(Response) bool) (response Response) {
	c.eventually(fmt.Sprintf("%T is answered", request), func() (ok bool) {
		to := c.dial(node())
		defer to.Close()
		response, ok = to.ask(request).(Response)
		return ok && good(response)
	})
	return response
}

const manyGroups = 3000

// askEachGroup sends every group's request to its coordinator, on a few connections at once, before it reads any response.
func askEachGroup[Response kmsg.Response](c *cluster, groups []string, request func(number int) kmsg.Request,
	check func(number int, response Response) int16) error {
	const connectionsEach = 6
	coordinators, lines := c.coordinatorsOf(groups...), make(map[[2]int]line)
	if coordinators == nil {
		return kerr.CoordinatorNotAvailable
	}
	lineOf := func(number int) line {
		key := [2]int{int(coordinators[number].ID()), number % connectionsEach}
		if lines[key].Conn == nil {
			lines[key] = c.dial(coordinators[number])
		}
		return lines[key]
	}
	defer func() {
		for _, each := range lines {
			each.Close()
		}
	}()
	for number := range groups {
		if _, err := lineOf(number).Write(encode(request(number))); err != nil {
			return kerr.NetworkException
		}
	}
	for number := range groups {
		response, answered := lineOf(number).receive(request(number)).(Response)
		if !answered {
			return kerr.NetworkException
		}
		if err := kerr.ErrorForCode(check(number, response)); err != nil {
			return err
		}
	}
	return nil
}

func TestThreeThousandGroupsSpreadOverTheReplicasAndOutliveThem(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	groups, members := make([]string, manyGroups), make([]string, manyGroups)
	try := 0 // Groups that a move left half formed are abandoned.
	prefix := func() string { return fmt.Sprint("group-", try, "-") }
	c.eventually("the groups are formed", func() bool {
		try++
		for number := range groups {
			groups[number] = fmt.Sprint(prefix(), number)
		}
		return askEachGroup(c, groups, func(number int) kmsg.Request {
			return &kmsg.JoinGroupRequest{Version: 3, Group: groups[number], SessionTimeoutMillis: 600_000, ProtocolType: "consumer",
				Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}}
		}, func(number int, response *kmsg.JoinGroupResponse) int16 {
			members[number] = response.MemberID
			return response.ErrorCode
		}) == nil && askEachGroup(c, groups, func(number int) kmsg.Request {
			return &kmsg.SyncGroupRequest{Version: 3, Group: groups[number], MemberID: members[number], Generation: 1}
		}, func(_ int, response *kmsg.SyncGroupResponse) int16 { return response.ErrorCode }) == nil
	})
	insist := func(what string, step func() error) {
		c.eventually(what, func() bool {
			err := step()
			if err != nil && !kerr.IsRetriable(err) {
				t.Fatalf("before %s: %v", what, err)
			}
			return err == nil
		})
	}
	awaitShares := func(replicas int) {
		c.eventually(fmt.Sprint(replicas, " replicas list equal shares of the groups"), func() bool {
			total := 0
			for _, node := range slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *local.Node) bool { return !node.Running() }) {
				listed := askNodeUntil(c, func() *local.Node { return node }, &kmsg.ListGroupsRequest{Version: 2},
					func(listed *kmsg.ListGroupsResponse) bool { return listed.ErrorCode == 0 })
				isAbandoned := func(group kmsg.ListGroupsResponseGroup) bool { return !strings.HasPrefix(group.Group, prefix()) }
				share := len(slices.DeleteFunc(listed.Groups, isAbandoned))
				if total += share; share > manyGroups/replicas*5/4 {
					return false
				}
			}
			return total == manyGroups
		})
	}
	awaitShares(5)

	for round, victim := range []func() *local.Node{c.follower, c.leader} {
		victim().Kill()
		awaitShares(4 - round)
		insist("each group has committed in its first generation", func() error {
			return askEachGroup(c, groups, func(number int) kmsg.Request {
				return &kmsg.OffsetCommitRequest{Version: 7, Group: groups[number], MemberID: members[number], Generation: 1,
					Topics: []kmsg.OffsetCommitRequestTopic{
						{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: int64(number + round)}}},
					}}
			}, func(_ int, response *kmsg.OffsetCommitResponse) int16 {
				return response.Topics[0].Partitions[0].ErrorCode
			})
		})
		insist("each group's offset is read", func() error {
			return askEachGroup(c, groups, func(number int) kmsg.Request {
				return &kmsg.OffsetFetchRequest{Version: 5, Group: groups[number]}
			}, func(number int, response *kmsg.OffsetFetchResponse) int16 {
				if response.ErrorCode == 0 && response.Topics[0].Partitions[0].Offset != int64(number+round) {
					t.Fatalf("group %d has offset %d", number, response.Topics[0].Partitions[0].Offset)
				}
				return response.ErrorCode
			})
		})
	}
}

func TestAStaticMemberRestartsWithoutARebalance(t *testing.T) {
	c := startCluster(t)
	join := func(topic string) *kmsg.JoinGroupResponse {
		subscription := kmsg.ConsumerMemberMetadata{Topics: []string{topic}}
		return askCoordinatorUntil(c, "g", &kmsg.JoinGroupRequest{
			Version: 5, Group: "g", InstanceID: new("only"), SessionTimeoutMillis: 600_000, ProtocolType: "consumer",
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription.AppendTo(nil)}},
		}, func(joined *kmsg.JoinGroupResponse) bool { return joined.ErrorCode == 0 })
	}
	sync := func(joined *kmsg.JoinGroupResponse, offered string) *kmsg.SyncGroupResponse {
		return askCoordinatorUntil(c, "g", &kmsg.SyncGroupRequest{
			Version: 3, Group: "g", InstanceID: new("only"), MemberID: joined.MemberID, Generation: joined.Generation,
			GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: joined.MemberID, MemberAssignment: []byte(offered)}},
		}, func(synced *kmsg.SyncGroupResponse) bool {
			return !kerr.IsRetriable(kerr.ErrorForCode(synced.ErrorCode))
		})
	}
	before := join("t")
	sync(before, "first")
	after := join("t")
	c.coordinator("g").Kill()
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
