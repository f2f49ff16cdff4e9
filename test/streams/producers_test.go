package streams_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
)

// BenchmarkIdleProducers makes twice as many rows of Kafka's producers as memory may hold, and then has the oldest write again.
// It takes a minute, since a row must be idle for 21 s before it leaves. Run it with -benchtime 1x.
func BenchmarkIdleProducers(b *testing.B) {
	const producers, topics, pause = 300, 200, 200 * time.Millisecond
	c := newCarrier(b, 0, local.Options{Replicas: 3, Configure: func(settings *config.Config) { settings.Quotas.TotalStateMB = 4 }})
	log := c.connect()
	for topic := range topics {
		_, err := log.Append(b.Context(), client.Record{Stream: fmt.Sprint(topic)})
		c.must(err)
	}
	next := int64(1)
	writeToAll := func(producer *kgo.Client) error {
		records := make([]*kgo.Record, topics)
		for topic := range records {
			records[topic] = &kgo.Record{Topic: fmt.Sprint(topic)}
		}
		for _, saved := range producer.ProduceSync(b.Context(), records...) {
			if saved.Err != nil || saved.Record.Offset != next || saved.Record.ProducerEpoch != 0 {
				return fmt.Errorf("offset %d was given as %d, in epoch %d: %v", next, saved.Record.Offset, saved.Record.ProducerEpoch, saved.Err)
			}
		}
		next++
		return nil
	}
	var fleet []*kgo.Client
	for ticks := time.Tick(pause / 4); len(fleet) < producers; {
		producer, err := kgo.NewClient(kgo.SeedBrokers(c.Node(1).Config.Kafka), kgo.ProducerLinger(0))
		c.must(err)
		defer producer.Close()
		c.must(writeToAll(producer))
		fleet = append(fleet, producer)
		for range 4 { // Only frames age the log.
			<-ticks
			_, err = log.Append(b.Context(), client.Record{Stream: "clock"})
			c.must(err)
		}
	}
	c.must(c.leader().Restart())
	fmt.Printf("an idle producer's write to every topic, p50/p99/max in ms: %s\n",
		spread(timeEach(b, 20, 1, func(i int) error { return writeToAll(fleet[i]) })))
}
