// Transactions times franz-go's transactions against any Kafka brokers. Each producer commits one after another, with
// records of 1 KB over four partitions. A consumer then checks that it is given every one. See ./run.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const partitions = 4

var (
	brokers   = flag.String("brokers", "localhost:9092", "as host:port,host:port")
	producers = flag.Int("producers", 1, "how many run at once")
	records   = flag.Int("records", 1, "in each transaction")
	rate      = flag.Float64("rate", 0, "the most transactions a second, of all producers together; 0 is no limit")
	warmUp    = flag.Duration("warm-up", 4*time.Second, "how long to run before measuring")
	measured  = flag.Duration("for", 4*time.Second, "how long to measure")
)

// tally has the times of the measured transactions, and counts the others too.
type tally struct {
	sync.Mutex
	whole, commit []time.Duration
	committed     int
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func connect(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(strings.Split(*brokers, ",")...))...)
	check(err)
	return client
}

func (t *tally) produce(ctx context.Context, number int, topic string, from time.Time) {
	producer := connect(kgo.TransactionalID(rand.Text()), kgo.DefaultProduceTopic(topic), kgo.ProducerLinger(0),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()),
		// Kafka refuses a transaction while it writes the last one's markers, and by default the client then waits 5 s for metadata.
		kgo.ConcurrentTransactionsBackoff(time.Millisecond), kgo.MetadataMinAge(10*time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return time.Millisecond }))
	defer producer.Close()
	value := make([]byte, 1000)
	var period time.Duration
	if *rate > 0 {
		period = time.Duration(float64(*producers) / *rate * float64(time.Second))
	}
	time.Sleep(period * time.Duration(number) / time.Duration(*producers))
	for began := time.Now(); began.Sub(from) < *measured; began = time.Now() {
		batch := make([]*kgo.Record, *records)
		for i := range batch {
			batch[i] = &kgo.Record{Value: value, Partition: int32(i % partitions)}
		}
		check(producer.BeginTransaction())
		check(producer.ProduceSync(ctx, batch...).FirstErr())
		staged := time.Now()
		check(producer.EndTransaction(ctx, kgo.TryCommit))
		t.Lock()
		if t.committed++; began.After(from) {
			t.whole, t.commit = append(t.whole, time.Since(began)), append(t.commit, time.Since(staged))
		}
		t.Unlock()
		time.Sleep(period - time.Since(began))
	}
}

func percentiles(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("%.1f/%.1f ms", times[len(times)/2].Seconds()*1000, times[len(times)*99/100].Seconds()*1000)
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	topic := rand.Text()
	consumer := connect(kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	_, err := kadm.NewClient(consumer).CreateTopic(ctx, partitions, 5, map[string]*string{"min.insync.replicas": new("3")}, topic)
	check(err)

	var results tally
	var running sync.WaitGroup
	from := time.Now().Add(*warmUp)
	for number := range *producers {
		running.Go(func() { results.produce(ctx, number, topic, from) })
	}
	running.Wait()

	consumer.AddConsumeTopics(topic)
	for left := results.committed * *records; left != 0; {
		fetches := consumer.PollFetches(ctx)
		check(fetches.Err())
		left -= fetches.NumRecords()
	}
	if len(results.whole) == 0 {
		log.Fatal("no transaction began in the measured time")
	}
	fmt.Printf("%d producers, %d records: %.0f transactions/s; p50/p99 of the whole %s, of the commit %s\n",
		*producers, *records, float64(len(results.whole))/measured.Seconds(), percentiles(results.whole), percentiles(results.commit))
}
