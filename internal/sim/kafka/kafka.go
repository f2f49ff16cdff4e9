// Package kafka drives the Kafka door's pure parts with a model of how Kafka's clients retry, and judges what the
// clients are told against the ledger.
//
// The clients act on error codes as the real ones do, so a wrong code shows as what it would cause: a record that is
// saved twice, out of order or after it was refused, a consumer that skips, or a commit from a deposed member.
//
// A group coordinator lives in its replica's process. A conversation sits at the client's end of a simulated connection
// instead, since the network carries only native messages. It meets every fault that it would in the process, and more.
package kafka

import (
	"fmt"
	"strconv"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/machine"
	"tideline/internal/sim/place"
	"tideline/internal/sim/traffic"
)

const (
	topic      = "kafka"
	partitions = 3
	groupName  = "readers"
)

// Topics are those that these clients and their transactions write to.
func Topics() []string { return []string{topic, txnTopic} }

// Writes reports whether a stream belongs to these clients.
func Writes(stream string) bool {
	name, _, ok := wire.StreamPartition(stream)
	return ok && name == topic
}

// Clients is all of the Kafka clients, and the coordinators that they talk to.
type Clients struct {
	*traffic.Traffic // For the world, and for whether it is paused.
	coordinators     [place.Limit]*coordinator
	machines         [place.Limit]*machine.Machine
	producers        []*producer
	consumers        []*consumer
	hopper           *consumer // Nil unless one is reading.
	meddler          *client
	judge
}

// Start sets so many producers going, and as many members of one consumer group.
func Start(world *traffic.Traffic, count int) *Clients {
	k := &Clients{Traffic: world, judge: judge{Traffic: world}}
	k.meddler = k.newClient("kafka-meddler", 0)
	for number := range count {
		p := &producer{client: k.newClient("kafka-producer", number), idempotent: number%3 != 1}
		p.barred = number%4 == 2
		c := &consumer{client: k.newClient("kafka-consumer", number)}
		if number%3 == 1 {
			c.instance = &c.name
		}
		k.producers, k.consumers = append(k.producers, p), append(k.consumers, c)
		p.create()
		c.join()
	}
	return k
}

func (k *Clients) newClient(kind string, number int) *client {
	return &client{
		Clients: k, name: kind + "-" + strconv.Itoa(number), zone: place.East + place.Place(number%2),
		random: chance.New(k.Seed, kind, number),
	}
}

// Unanswered describes a batch that has no answer, or is "" if there is none.
func (k *Clients) Unanswered() string {
	for _, p := range k.producers {
		for _, q := range p.queues {
			if len(q.batches) > 0 {
				return "batch " + q.batches[0].String() + " has no answer"
			}
		}
	}
	return ""
}

// Unread describes a record that the group has not been given, or is "" if there is none. The text changes with any
// progress. That includes a higher commit, since a new owner first reads again what the last one had not committed.
func (k *Clients) Unread() string {
	for number := range partitions {
		if len(k.consumers) > 0 && k.delivered[number] < k.end(number) && k.delivered[number] >= k.oldest(number) {
			return fmt.Sprintf("the group has read partition %d only as far as offset %d, and committed %d",
				number, k.delivered[number], k.committedEnds[number])
		}
	}
	return ""
}

// Saved is how many batches producers were told are saved.
func (k *Clients) Saved() int { return k.acknowledged }

func (k *Clients) now() time.Duration { return k.Timeline.Now() }

// wrong fails the run, unless a loss has been excused so that nothing more can be judged.
func (j *judge) wrong(format string, arguments ...any) {
	if !j.Stopped() {
		failure.Raise(failure.KafkaAnswer, format, arguments...)
	}
}
