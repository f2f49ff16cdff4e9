package security

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local/localtest"
)

func mechanisms(user, password string) []sasl.Mechanism {
	salted := scram.Auth{User: user, Pass: password}
	return []sasl.Mechanism{
		salted.AsSha512Mechanism(), salted.AsSha256Mechanism(), plain.Auth{User: user, Pass: password}.AsMechanism(),
	}
}

func (c *cluster) franz(trust *tls.Config, mechanism sasl.Mechanism, options ...kgo.Opt) *kgo.Client {
	kafka := localtest.Get(kgo.NewClient(append(options, kgo.SeedBrokers(c.Node(1).Config.Kafka), kgo.AllowAutoTopicCreation(),
		kgo.DialTLSConfig(trust), kgo.SASL(mechanism))...))(c.t)
	c.t.Cleanup(kafka.Close)
	return kafka
}

func (c *cluster) franzAs(user string, options ...kgo.Opt) *kgo.Client {
	return c.franz(c.Admin().TLS, mechanisms(user, c.passwords[user])[0], options...)
}

func (c *cluster) produce(kafka *kgo.Client, topic, value string) error {
	return kafka.ProduceSync(c.ctx, &kgo.Record{Topic: topic, Value: []byte(value)}).FirstErr()
}

func encode(request kmsg.Request) []byte {
	return new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)
}

func produceOf(topic string, batch wire.Batch) *kmsg.ProduceRequest {
	return &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{
		Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batch}},
	}}}
}

// These find codes anywhere in a printed response. A new leader says COORDINATOR_LOAD_IN_PROGRESS (14) or NOT_COORDINATOR (16)
// for a moment. An old one may also say NOT_LEADER_OR_FOLLOWER (6), REQUEST_TIMED_OUT (7) or NOT_CONTROLLER (41).
var (
	leaderChanged = regexp.MustCompile(`ErrorCode:(6|7|14|16|41)\b`)
	stillLoading  = regexp.MustCompile(`ErrorCode:(14|16)\b`)
)

// direct sends a request as it is, without the checks that a client would make first. It goes to the leader, and then to each
// replica in turn until one coordinates its group.
func direct[Response kmsg.Response](c *cluster, kafka *kgo.Client, request kmsg.Request) Response {
	c.t.Helper()
	var response kmsg.Response
	localtest.InOneReign(c.t, c.Cluster, func(reign localtest.Reign) (err error) {
		next := int(reign.Leader.ID())
		c.eventually("a replica has loaded the group", func() bool {
			response, err = kafka.Broker(next).Request(c.ctx, request)
			next = next%len(c.Nodes()) + 1
			return err != nil || !stillLoading.MatchString(fmt.Sprintf("%+v", response)) || reign.IsOver()
		})
		if printed := fmt.Sprintf("%+v", response); err == nil && leaderChanged.MatchString(printed) {
			return errors.New(printed)
		}
		return err
	})
	return response.(Response)
}

func TestKafkaDoorTurnsStrangersAway(t *testing.T) {
	c := startCluster(t)
	trust, password := c.Admin().TLS, c.passwords["alice"]
	for _, mechanism := range mechanisms("alice", password) {
		c.expect(mechanism.Name(), c.produce(c.franz(trust, mechanism), "a.1", mechanism.Name()), nil)
	}
	for _, mechanism := range slices.Concat(mechanisms("alice", c.passwords["bob"]), mechanisms("mallory", password)) {
		c.expect(mechanism.Name(), c.franz(trust, mechanism).Ping(c.ctx), kerr.SaslAuthenticationFailed)
	}
	err := c.franz(c.trustingAnother(), mechanisms("alice", password)[0]).Ping(c.ctx)
	if err == nil || !strings.Contains(err.Error(), "x509") {
		t.Errorf("a client took a certificate that it does not trust: %v", err)
	}

	produce := encode(produceOf("a.1", wire.NewBatch(wire.Record{Value: []byte("stranger")})))
	handshake := encode(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "SCRAM-SHA-256"})
	half := encode(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("n,,n=alice,r=nonce")})
	for _, settings := range []*tls.Config{nil, trust, c.presenting(c.Node(2).Config)} {
		for _, before := range [][]byte{nil, handshake, slices.Concat(handshake, half)} {
			rude := c.dial(c.leader().Config.Kafka, socket.Credentials{TLS: settings})
			rude.Write(slices.Concat(before, produce))
			if answers, _ := io.ReadAll(rude); strings.Contains(string(answers), "a.1") {
				t.Errorf("a produce was answered without a login: %q", answers)
			}
		}
	}
	c.holds("a.1=SCRAM-SHA-512 a.1=SCRAM-SHA-256 a.1=PLAIN")
}

func TestKafkaDoorEnforcesRightsToTopics(t *testing.T) {
	c := startCluster(t)
	alice, admin, ctx := c.franzAs("alice"), c.franzAs("admin"), c.ctx
	localtest.Must(t, c.produce(admin, "b.1", "his"))
	consume := func(user, topic string) error {
		return c.franzAs(user, kgo.ConsumeTopics(topic)).PollRecords(ctx, 1).Err()
	}
	c.expect("her topic", c.produce(alice, "a.1", "hers"), nil)
	c.expect("the shared topic", c.produce(alice, "shared", "hers"), nil)
	c.expect("his topic", c.produce(alice, "b.1", "no"), kerr.TopicAuthorizationFailed)
	c.expect("one that does not exist", c.produce(alice, "b.2", "no"), kerr.TopicAuthorizationFailed)
	produced := direct[*kmsg.ProduceResponse](c, alice, produceOf("b.1", wire.NewBatch(wire.Record{})))
	c.expect("his, directly", kerr.ErrorForCode(produced.Topics[0].Partitions[0].ErrorCode), kerr.TopicAuthorizationFailed)
	c.expect("consuming hers", consume("alice", "a.1"), nil)
	c.expect("the admin consuming everything", consume("admin", "_all"), nil)
	for _, topic := range []string{"b.1", "shared", "_all"} {
		c.expect("consuming "+topic, consume("alice", topic), kerr.TopicAuthorizationFailed)
	}
	if seen := localtest.Get(kadm.NewClient(alice).ListTopicsWithInternal(ctx))(t).Names(); !slices.Equal(seen, []string{"a.1", "shared"}) {
		t.Errorf("she sees topics %v", seen)
	}
	remove := func(kafka *kgo.Client) error {
		request := &kmsg.DeleteTopicsRequest{Topics: []kmsg.DeleteTopicsRequestTopic{{Topic: new("a.1")}}}
		response := direct[*kmsg.DeleteTopicsResponse](c, kafka, request)
		return kerr.ErrorForCode(response.Topics[0].ErrorCode)
	}
	c.expect("her deleting a topic", remove(alice), kerr.TopicAuthorizationFailed)
	c.holds("b.1=his a.1=hers shared=hers")
	purge := &kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "a.1",
		Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: new("0")}},
	}}}
	purged := direct[*kmsg.AlterConfigsResponse](c, alice, purge).Resources[0].ErrorCode
	c.expect("her setting its retention", kerr.ErrorForCode(purged), kerr.TopicAuthorizationFailed)
	c.expect("the admin deleting it", remove(admin), nil)
	c.holds("b.1=his shared=hers")
}

func TestKafkaGroupsNeedTheirRight(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, c.produce(c.franzAs("alice"), "a.1", "hers"))
	member := c.franzAs("alice", kgo.ConsumerGroup("a.group"), kgo.ConsumeTopics("a.1"))
	localtest.Must(t, member.PollRecords(c.ctx, 1).Err())
	localtest.Must(t, member.CommitUncommittedOffsets(c.ctx))
	id, generation := member.GroupMetadata()

	const name = "a.group"
	bob, hers := c.franzAs("bob"), []string{name}
	commit := &kmsg.OffsetCommitRequest{Group: name, MemberID: id, Generation: generation,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "a.1", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 99}}}}}
	fetch := &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{Group: name}}}
	leave := &kmsg.LeaveGroupRequest{Group: name, Members: []kmsg.LeaveGroupRequestMember{{MemberID: id}}}
	for what, code := range map[string]int16{
		"join":           direct[*kmsg.JoinGroupResponse](c, bob, &kmsg.JoinGroupRequest{Group: name}).ErrorCode,
		"sync":           direct[*kmsg.SyncGroupResponse](c, bob, &kmsg.SyncGroupRequest{Group: name}).ErrorCode,
		"heartbeat":      direct[*kmsg.HeartbeatResponse](c, bob, &kmsg.HeartbeatRequest{Group: name}).ErrorCode,
		"leave":          direct[*kmsg.LeaveGroupResponse](c, bob, leave).ErrorCode,
		"commit":         direct[*kmsg.OffsetCommitResponse](c, bob, commit).Topics[0].Partitions[0].ErrorCode,
		"fetch offsets":  direct[*kmsg.OffsetFetchResponse](c, bob, fetch).Groups[0].ErrorCode,
		"delete offsets": direct[*kmsg.OffsetDeleteResponse](c, bob, &kmsg.OffsetDeleteRequest{Group: name}).ErrorCode,
		"describe":       direct[*kmsg.DescribeGroupsResponse](c, bob, &kmsg.DescribeGroupsRequest{Groups: hers}).Groups[0].ErrorCode,
		"delete":         direct[*kmsg.DeleteGroupsResponse](c, bob, &kmsg.DeleteGroupsRequest{Groups: hers}).Groups[0].ErrorCode,
	} {
		c.expect(what, kerr.ErrorForCode(code), kerr.GroupAuthorizationFailed)
	}
	for kafka, want := range map[*kgo.Client]int{bob: 0, member: 1} {
		if groups := localtest.Get(kadm.NewClient(kafka).ListGroups(c.ctx))(t); len(groups) != want {
			t.Errorf("got groups %+v, want %d", groups, want)
		}
	}
	if saved, _ := localtest.Get(kadm.NewClient(member).FetchOffsets(c.ctx, name))(t).Lookup("a.1", 0); saved.At != 1 {
		t.Errorf("her offset is %d", saved.At)
	}
}

// If his batches counted as her producer's, hers would be taken for retries of them, or fenced off by his epoch.
func TestKafkaProducerIDsBelongToTheirUsers(t *testing.T) {
	c := startCluster(t)
	alice, bob := c.franzAs("alice"), c.franzAs("bob")
	localtest.Get(kadm.NewClient(alice).CreateTopic(c.ctx, 1, -1, nil, "shared"))(t)
	id := direct[*kmsg.InitProducerIDResponse](c, alice, new(kmsg.InitProducerIDRequest)).ProducerID
	send := func(kafka *kgo.Client, epoch uint16, sequence uint32, value string) error {
		batch := wire.NewBatch(wire.Record{Value: []byte(value)})
		binary.BigEndian.PutUint64(batch[43:], uint64(id))
		binary.BigEndian.PutUint16(batch[51:], epoch)
		binary.BigEndian.PutUint32(batch[53:], sequence)
		binary.BigEndian.PutUint32(batch[17:], wire.Checksum(batch[21:]))
		return kerr.ErrorForCode(direct[*kmsg.ProduceResponse](c, kafka, produceOf("shared", batch)).Topics[0].Partitions[0].ErrorCode)
	}
	c.expect("her first", send(alice, 0, 0, "first"), nil)
	localtest.InOneReign(t, c.Cluster, func(localtest.Reign) error {
		thief := c.franzAs("bob") // To insist, he must send both on one new connection.
		taking, insisting := send(thief, 0, 1, "stolen"), send(thief, 0, 1, "stolen")
		if taking != kerr.NotEnoughReplicas || insisting != kerr.OutOfOrderSequenceNumber {
			return fmt.Errorf("his taking her next number gave %v, and his insisting on it %v", taking, insisting)
		}
		return nil
	})
	c.expect("his own sequence", send(bob, 5, 0, "his"), nil)
	c.expect("her retry", send(c.franzAs("alice"), 0, 0, "first"), nil)
	c.expect("her second", send(alice, 0, 1, "second"), nil)
	c.expect("a copy of her first, which franz-go would not retry now", send(alice, 0, 0, "first"), kerr.UnknownServerError)
	c.holds("shared=first shared=his shared=second")
}

// The node reads her last batches back to compare them, though she may not read the topic herself.
func TestAProducerThatMayOnlyAppendRaisesItsEpoch(t *testing.T) {
	c := startCluster(t)
	alice := c.franzAs("alice")
	localtest.Get(kadm.NewClient(alice).CreateTopic(c.ctx, 1, -1, nil, "shared"))(t)
	id := direct[*kmsg.InitProducerIDResponse](c, alice, new(kmsg.InitProducerIDRequest)).ProducerID
	send := func(epoch uint16, values ...string) error {
		var records []wire.Record
		for _, value := range values {
			records = append(records, wire.Record{Value: []byte(value), Time: 1 + int64(epoch)})
		}
		batch := wire.NewBatch(records...)
		batch.Mark(wire.Producer{ID: uint64(id), Epoch: epoch})
		for {
			kafka := c.franzAs("alice", kgo.SoftwareNameAndVersion("other", "1"))
			err := kerr.ErrorForCode(direct[*kmsg.ProduceResponse](c, kafka, produceOf("shared", batch)).Topics[0].Partitions[0].ErrorCode)
			if kafka.Close(); !kerr.IsRetriable(err) || c.ctx.Err() != nil {
				return err
			}
		}
	}
	c.expect("her first", send(0, "a", "b"), nil)
	c.expect("a part of it, dated anew", send(1, "b"), kerr.UnknownServerError)
	c.expect("a new one", send(2, "c"), nil)
	c.holds("shared=a shared=b shared=c")
}

func TestAGroupsRightShowsNothingOfOtherTopics(t *testing.T) {
	c := startCluster(t)
	const name = "a.group"
	alice, admin := c.franzAs("alice"), c.franzAs("admin")
	localtest.Must(t, errors.Join(c.produce(admin, "a.1", "hers"), c.produce(admin, "b.secret", "his")))
	member := c.franzAs("admin", kgo.ConsumerGroup(name), kgo.ConsumeTopics("a.1", "b.secret"))
	for polled := 0; polled < 2; polled++ {
		localtest.Must(t, member.PollRecords(c.ctx, 1).Err())
	}
	localtest.Must(t, member.CommitUncommittedOffsets(c.ctx))

	every := &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{Group: name}}}
	for _, request := range []kmsg.Request{every, &kmsg.DescribeGroupsRequest{Groups: []string{name}}} {
		for kafka, want := range map[*kgo.Client]bool{alice: false, admin: true} {
			answer := direct[kmsg.Response](c, kafka, request).AppendTo(nil)
			if bytes.Contains(answer, []byte("b.secret")) != want {
				t.Errorf("%s shows the topic: %v, want %v", kmsg.NameForKey(request.Key()), !want, want)
			}
		}
	}
	named := &kmsg.OffsetFetchRequest{Groups: []kmsg.OffsetFetchRequestGroup{{Group: name, Topics: []kmsg.OffsetFetchRequestGroupTopic{
		{Topic: "a.1", Partitions: []int32{0}}, {Topic: "b.secret", Partitions: []int32{0}},
	}}}}
	topics := direct[*kmsg.OffsetFetchResponse](c, alice, named).Groups[0].Topics
	if hers, his := topics[0].Partitions[0], topics[1].Partitions[0]; hers.Offset != 1 || hers.ErrorCode != 0 ||
		his.Offset != -1 || his.ErrorCode != kerr.TopicAuthorizationFailed.Code {
		t.Errorf("she got %+v", topics)
	}
}
