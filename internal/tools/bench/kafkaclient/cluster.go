// Package kafkaclient is a client of the Kafka protocol that is light enough for one process to run 5,000 of.
//
// A general client spends several goroutines and a walk over all of its partitions on each request, and so many of
// them starve the replicas that share their machine. On the wire this one does as they do: every client has its own
// connections and metadata, a producer is idempotent with acks=all and five requests in flight, and a consumer polls
// and goes where it is sent. It asks for nothing newer than Kafka 3.1.
//
// Every topic has one partition. A producer that is refused asks its broker who leads, and keeps its connection if that
// has not changed. There is one way to recover from anything else: end the [session], and begin another.
package kafkaclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
)

const (
	// silenceLimit is how long a broker that owes an answer may send nothing.
	silenceLimit = 3 * time.Second
	// backOff is the pause after a failure.
	backOff         = 25 * time.Millisecond
	creationTimeout = time.Minute
)

// Cluster is what a client is told.
type Cluster struct {
	Seeds       []string
	Credentials socket.Credentials
	Pollers     *poll.Group // If not nil, these serve the connections.
	// Complain is given each refusal that no retry is likely to mend.
	Complain func(error)
}

// CreateTopics asks for five copies of which three must have each record, or as near to that as there are brokers. It
// returns once all are being served.
func (c *Cluster) CreateTopics(ctx context.Context, topics []string) error {
	ctx, cancel := context.WithTimeout(ctx, creationTimeout)
	defer cancel()
	s, err := c.begin(ctx, ctx, []string{}, nil)
	if err != nil {
		return err
	}
	copies := min(max(len(s.brokers), len(c.Seeds)), 5) // A seed that is not up yet must not lower the number.
	request := &kmsg.CreateTopicsRequest{Version: 3, TimeoutMillis: int32(creationTimeout.Milliseconds())}
	for _, topic := range topics {
		request.Topics = append(request.Topics, kmsg.CreateTopicsRequestTopic{
			Topic: topic, NumPartitions: 1, ReplicationFactor: int16(copies),
			Configs: []kmsg.CreateTopicsRequestTopicConfig{
				{Name: "min.insync.replicas", Value: new(strconv.Itoa(copies/2 + 1))},
			},
		})
	}
	controller, err := c.dial(s.ctx, s.brokers[s.controller], creationTimeout, s.fail)
	if err != nil {
		return err
	}
	response, err := ask[*kmsg.CreateTopicsResponse](controller, request)
	for i := 0; err == nil && i < len(response.Topics); i++ {
		err = kerr.ErrorForCode(response.Topics[i].ErrorCode)
	}
	if err == nil {
		_, err = c.NewSurveyor(ctx).Ends(ctx, topics)
	}
	return err
}

// Has reports whether the first seed that answers knows a topic.
func (c *Cluster) Has(ctx context.Context, topic string) bool {
	for _, seed := range c.Seeds {
		s := &session{cluster: c, brokers: make(map[int32]string)}
		if err := s.survey(ctx, seed, []string{topic}); len(s.brokers) > 0 {
			return err == nil
		}
	}
	return false
}

// session is what a client believes about some topics, and its connections. The first failure ends it all.
type session struct {
	cluster    *Cluster
	ctx        context.Context
	fail       context.CancelCauseFunc
	brokers    map[int32]string
	controller int32
	leaders    []int32 // Of the topics, in order.

	mutex sync.Mutex
	links map[int32]*link
}

// begin tries until it finds a leader for every topic, or the context ends. The session lasts no longer than life.
// If the last one failed, it first pauses, and then keeps away from any broker that was to blame.
func (c *Cluster) begin(ctx, life context.Context, topics []string, last *session) (*session, error) {
	var failure error
	if last != nil {
		failure = context.Cause(last.ctx)
	}
	for seeds := c.Seeds; ; {
		if refusal, ok := errors.AsType[*kerr.Error](failure); ok && !refusal.Retriable {
			c.Complain(failure)
		}
		if lost, ok := errors.AsType[*brokerError](failure); ok {
			seeds = slices.DeleteFunc(slices.Clone(seeds), func(seed string) bool { return seed == lost.address })
		}
		if len(seeds) == 0 {
			seeds = c.Seeds
		}
		if failure != nil {
			time.Sleep(backOff)
		}
		if ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), failure)
		}
		s := &session{cluster: c, brokers: make(map[int32]string), fail: func(error) {}}
		if failure = s.survey(ctx, seeds[rand.IntN(len(seeds))], topics); failure == nil {
			return s.renew(life), nil
		}
	}
}

// renew ends the session, and begins one that believes the same and has no connections.
func (s *session) renew(life context.Context) *session {
	s.fail(nil)
	next := &session{
		cluster: s.cluster, brokers: s.brokers, controller: s.controller, leaders: s.leaders, links: make(map[int32]*link),
	}
	next.ctx, next.fail = context.WithCancelCause(life)
	return next
}

func (s *session) survey(ctx context.Context, seed string, topics []string) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	l, err := s.cluster.dial(ctx, seed, silenceLimit, fail)
	if err != nil {
		return err
	}
	return s.learn(l, topics)
}

// learn asks a broker who leads the topics.
func (s *session) learn(l *link, topics []string) error {
	request := &kmsg.MetadataRequest{Version: 12, Topics: make([]kmsg.MetadataRequestTopic, len(topics))}
	for i := range topics {
		request.Topics[i].Topic = &topics[i]
	}
	response, err := ask[*kmsg.MetadataResponse](l, request)
	if err != nil {
		return err
	}
	s.controller = response.ControllerID
	for _, broker := range response.Brokers {
		s.brokers[broker.NodeID] = net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port)))
	}
	described := make(map[string]*kmsg.MetadataResponseTopic, len(topics))
	for i, topic := range response.Topics {
		described[*topic.Topic] = &response.Topics[i]
	}
	s.leaders = nil
	for _, name := range topics {
		topic := described[name]
		if topic == nil || len(topic.Partitions) == 0 || s.brokers[topic.Partitions[0].Leader] == "" {
			return fmt.Errorf("topic %s has no leader", name)
		}
		s.leaders = append(s.leaders, topic.Partitions[0].Leader)
	}
	return nil
}

// link returns the connection to a broker, or else ends the session.
func (s *session) link(broker int32) (l *link, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if l = s.links[broker]; l == nil {
		if l, err = s.cluster.dial(s.ctx, s.brokers[broker], silenceLimit, s.fail); err != nil {
			s.fail(err)
		}
		s.links[broker] = l
	}
	return l, err
}

func (s *session) live() bool { return s != nil && s.ctx.Err() == nil }
