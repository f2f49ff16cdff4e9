package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tideline/internal/audit"
	"tideline/internal/bench/score"
	"tideline/internal/bench/workload"
)

// producerGroup is one [[producers]] table at work.
type producerGroup struct {
	*workload.Producers
	name   string
	sizes  workload.Weights
	shards []*shard
	waits  score.Series
}

// producer is one place in a group, filled by one client after another if they have a lifetime.
type producer struct {
	name     string
	current  *connection
	backlog  []time.Duration // When the appends were due that current has had no room for.
	answered time.Duration
	renewAt  time.Duration
}

// connection is one client, with its own ID.
type connection struct {
	producer *producer
	client   Client
	writer   *audit.Writer
	bytes    int // Of its unanswered appends.
}

// What one shard can send while staying well under a core, so that it is seldom late.
const (
	shardAppendsPerSecond = 20e3
	shardEntriesPerSecond = 400e3
	shardBytesPerSecond   = 150e6
	maxShards             = 16
)

// shardCount depends on the workload alone, so that a seed gives the same arrivals on any machine.
func shardCount(spec *workload.Producers) int {
	entries := spec.Share()
	if spec.Burst != nil {
		entries *= max(spec.Burst.Times, 1)
	}
	load := max(entries/float64(spec.EntriesPerAppend)/shardAppendsPerSecond, entries/shardEntriesPerSecond,
		entries*spec.MeanEntryBytes()/shardBytesPerSecond)
	return int(min(math.Ceil(load), float64(spec.Count), maxShards))
}

func (r *run) newProducerGroup(number int, spec *workload.Producers) *producerGroup {
	g := &producerGroup{Producers: spec, name: fmt.Sprintf("producers %d", number)}
	g.sizes = workload.NewWeights(len(spec.Sizes), func(i int) float64 { return spec.Sizes[i][1] })
	total, count := workload.ZipfWeights(spec.Count, spec.Zipf).Total(), shardCount(spec)
	for first := range count {
		s := newShard(r, g)
		for rank := first; rank < spec.Count; rank += count {
			p := &producer{name: fmt.Sprintf("producer %d.%d", number, rank+1)}
			s.connect(p)
			s.producers = append(s.producers, p)
		}
		s.weights = workload.NewWeights(len(s.producers), func(i int) float64 {
			return workload.Zipf(spec.Zipf, first+i*count) / total
		})
		g.shards = append(g.shards, s)
	}
	return g
}

func (s *shard) connect(p *producer) {
	p.current = &connection{producer: p, client: s.run.system.Connect(0)}
	s.open[p.current] = true
	s.run.record(func(history *audit.History) {
		p.current.writer = history.Writer(fmt.Sprintf("%s (client %d)", p.name, len(history.Writers)))
	})
}

// planRenewals gives each producer its own phase. All have the same lifetime, so they stay in this order for good.
func (s *shard) planRenewals(start time.Duration) {
	if s.group.Lifetime == 0 {
		return
	}
	for _, p := range s.producers {
		p.renewAt = start + time.Duration(s.random.Float64()*float64(s.group.Lifetime.Duration()))
	}
	s.renewals = slices.SortedStableFunc(slices.Values(s.producers), func(a, b *producer) int {
		return cmp.Compare(a.renewAt, b.renewAt)
	})
}

// renew replaces the clients whose time has come, and says when the next one's will.
func (s *shard) renew(now time.Duration) time.Duration {
	if len(s.renewals) == 0 {
		return math.MaxInt64
	}
	for p := s.renewals[0]; p.renewAt <= now; p = s.renewals[0] {
		p.renewAt += s.group.Lifetime.Duration()
		s.renewals = append(s.renewals[1:], p)
		old := p.current
		s.connect(p)
		s.closeIfSpent(old)
		s.sendBacklog(p)
	}
	return s.renewals[0].renewAt
}

func (s *shard) closeIfSpent(c *connection) {
	if c != c.producer.current && c.bytes == 0 {
		s.close(c)
	}
}

func (s *shard) close(c *connection) {
	if s.open[c] {
		delete(s.open, c)
		s.closing.Go(c.client.Close)
	}
}

// prefillQuotas shares the entries out over all shards by the producers' own mix.
func prefillQuotas(groups []*producerGroup, entries int64) map[*shard]int64 {
	var total, sum float64
	for _, g := range groups {
		total += g.Share()
	}
	quotas, given := make(map[*shard]int64), int64(0)
	for _, g := range groups {
		for _, s := range g.shards {
			sum += g.Share() * s.weights.Total()
			quotas[s] = int64(math.Round(float64(entries)*sum/total)) - given
			given += quotas[s]
		}
	}
	return quotas
}
