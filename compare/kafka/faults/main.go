// Faults stages, on one Kafka broker, each case that docs/kafka.md calls a fault of clients, and prints whether it shows there.
// The broker must advertise the address of this program's proxy. See ./run, and journal/measurements/faults-of-clients-on-apache-kafka.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

var (
	broker = flag.String("broker", "127.0.0.1:7141", "where the broker listens")
	front  = flag.String("front", "127.0.0.1:7140", "the address that it advertises, at which the proxy will listen")
)

// trial is one case's topic, which has one partition to begin with.
type trial struct {
	ctx   context.Context
	topic string
	proxy *proxy
	admin *kadm.Client
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	p := startProxy(*front, *broker)
	admin := kadm.NewClient(connect())
	defer admin.Close()
	fmt.Println("| issue | case | shows | what happened |\n| --- | --- | --- | --- |")
	for i, c := range cases {
		t := trial{ctx, fmt.Sprintf("faults-%d-%d", time.Now().Unix(), i), p, admin}
		t.create()
		shows, happened := c.stage(t)
		fmt.Printf("| %s | %s | %s | %s |\n", c.issue, c.name, map[bool]string{true: "yes", false: "no"}[shows], happened)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func connect(options ...kgo.Opt) *kgo.Client {
	return must(kgo.NewClient(append(options, kgo.SeedBrokers(*front), kgo.MetadataMinAge(10*time.Millisecond))...))
}

func (t trial) create() {
	must(t.admin.CreateTopic(t.ctx, 1, 1, nil, t.topic))
	t.awaitPartitions(1)
}

// awaitPartitions returns their ends, once the broker leads that many.
func (t trial) awaitPartitions(count int) kadm.ListedOffsets {
	for ; ; time.Sleep(50 * time.Millisecond) {
		if ends, err := t.admin.ListEndOffsets(t.ctx, t.topic); err == nil && ends.Error() == nil && len(ends[t.topic]) >= count {
			return ends
		}
		must(0, t.ctx.Err())
	}
}

// saved is the values in the topic, in each partition's order.
func (t trial) saved() (values []string) {
	var total int64
	t.awaitPartitions(1).Each(func(end kadm.ListedOffset) { total += end.Offset })
	consumer := connect(kgo.ConsumeTopics(t.topic))
	defer consumer.Close()
	for int64(len(values)) < total {
		fetches := consumer.PollFetches(t.ctx)
		must(0, fetches.Err())
		fetches.EachRecord(func(record *kgo.Record) { values = append(values, string(record.Value)) })
	}
	return values
}

// doubles reports whether a value is saved twice, and describes the topic.
func (t trial) doubles() (bool, string) {
	saved := t.saved()
	return len(slices.Compact(slices.Sorted(slices.Values(saved)))) < len(saved), fmt.Sprint("the topic has ", saved)
}

// forgetProducers shortens the day for which the broker remembers an idle producer, until it has forgotten the topic's.
func (t trial) forgetProducers() {
	alter := func(change kadm.AlterConfig) {
		change.Name = "producer.id.expiration.ms"
		for _, response := range must(t.admin.AlterBrokerConfigs(t.ctx, []kadm.AlterConfig{change})) {
			must(0, response.Err)
		}
	}
	alter(kadm.AlterConfig{Value: new("1")})
	defer alter(kadm.AlterConfig{Op: kadm.DeleteConfig})
	for len(must(t.admin.DescribeProducers(t.ctx, kadm.TopicsSet{t.topic: {0: {}}})).SortedProducers()) > 0 {
		time.Sleep(100 * time.Millisecond)
	}
}
