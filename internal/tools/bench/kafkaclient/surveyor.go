package kafkaclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// sessionLife lets go of the connections of the many readers that ask only at their start and their end.
const sessionLife = 2 * time.Second

// Surveyor asks where topics end. It has connections of its own, so that no question waits behind a fetch.
type Surveyor struct {
	cluster *Cluster
	life    context.Context

	mutex   sync.Mutex
	topics  []string
	session *session
	asking  int
	idle    *time.Timer
}

// NewSurveyor makes one that lasts until the context ends.
func (c *Cluster) NewSurveyor(life context.Context) *Surveyor {
	return &Surveyor{cluster: c, life: life}
}

// Ends tries until the context ends. Several goroutines may call it at once.
func (v *Surveyor) Ends(ctx context.Context, topics []string) ([]wire.Offset, error) {
	v.count(1)
	defer v.count(-1)
	for {
		s, err := v.current(ctx, topics)
		if err != nil {
			return nil, err
		}
		ends, err := listEnds(s, topics)
		if err == nil {
			return ends, nil
		}
		s.fail(err)
	}
}

func (v *Surveyor) count(change int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.idle != nil {
		v.idle.Stop()
	}
	if v.asking += change; v.asking == 0 && v.session != nil {
		idle := v.session
		v.idle = time.AfterFunc(sessionLife, func() { idle.fail(nil) })
	}
}

func (v *Surveyor) current(ctx context.Context, topics []string) (*session, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.session.live() || !slices.Equal(topics, v.topics) {
		s, err := v.cluster.begin(ctx, v.life, topics, v.session)
		if err != nil {
			return nil, err
		}
		v.session, v.topics = s, topics
	}
	return v.session, nil
}

func listEnds(s *session, topics []string) ([]wire.Offset, error) {
	const latest = -1
	byLeader, ends, numbers := make(map[int32][]kmsg.ListOffsetsRequestTopic), make([]wire.Offset, len(topics)), Number(topics)
	for i, topic := range topics {
		byLeader[s.leaders[i]] = append(byLeader[s.leaders[i]], kmsg.ListOffsetsRequestTopic{
			Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{CurrentLeaderEpoch: -1, Timestamp: latest}},
		})
	}
	for leader, asked := range byLeader {
		l, err := s.link(leader)
		if err != nil {
			return nil, err
		}
		response, err := ask[*kmsg.ListOffsetsResponse](l, &kmsg.ListOffsetsRequest{Version: 4, ReplicaID: -1, Topics: asked})
		if err != nil {
			return nil, err
		}
		for _, topic := range response.Topics {
			if len(response.Topics) != len(asked) || len(topic.Partitions) != 1 {
				return nil, errUnasked
			} else if code := topic.Partitions[0].ErrorCode; code != 0 {
				return nil, kerr.ErrorForCode(code)
			}
			ends[numbers[topic.Topic]] = wire.Offset(topic.Partitions[0].Offset)
		}
	}
	return ends, nil
}
