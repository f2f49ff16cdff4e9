// Transactions times franz-go's transactions against any Kafka brokers. Each producer commits one after another, with
// records of 1 KB over four partitions, while a read_committed consumer checks that it is given every one. See ./run.
//
// Three spans are timed. The commit is the call that ends a transaction. Kafka answers that before any consumer can see the
// records and Tideline after, so "until read" goes on from the same start until the consumer has them all. The whole begins when
// the transaction was due, so it includes the wait of a producer that cannot hold the rate.
package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"
)

const partitions = 4

var (
	brokers   = flag.String("brokers", "localhost:9092", "as host:port,host:port")
	producers = flag.Int("producers", 1, "how many run at once")
	records   = flag.Int("records", 1, "in each transaction")
	rate      = flag.Float64("rate", 0, "transactions offered a second, by all producers together; 0 is as many as they can")
	warmUp    = flag.Duration("warm-up", 4*time.Second, "how long to run before measuring")
	measured  = flag.Duration("for", 4*time.Second, "how long to measure")
	older     = flag.Bool("older", false, "speak the protocol of Kafka 3.8, which has one epoch for many transactions")
)

type transaction struct {
	due, began, staged, committed time.Time // These are its producer's,
	read                          time.Time // and these the consumer's.
	unread                        int
}

// tally has every transaction. Its place here begins each of its records.
type tally struct {
	sync.Mutex
	all    []*transaction
	unread sync.WaitGroup
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func connect(options ...kgo.Opt) *kgo.Client {
	if *older {
		options = append(options, kgo.MaxVersions(kversion.V3_8_0()))
	}
	// Kafka refuses a transaction while it writes the last one's markers, and by default the client then waits 5 s for metadata.
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(strings.Split(*brokers, ",")...),
		kgo.ConcurrentTransactionsBackoff(time.Millisecond), kgo.MetadataMinAge(10*time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return time.Millisecond }))...)
	check(err)
	return client
}

// newProducer returns one that has its ID.
func newProducer(ctx context.Context, topic string) *kgo.Client {
	producer := connect(kgo.TransactionalID(rand.Text()), kgo.DefaultProduceTopic(topic), kgo.ProducerLinger(0),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
	for _, _, err := producer.ProducerID(ctx); err != nil; _, _, err = producer.ProducerID(ctx) {
		check(ctx.Err())
		time.Sleep(100 * time.Millisecond) // Kafka is creating its log of transactions.
	}
	return producer
}

func (t *tally) begin(due time.Time) (*transaction, []*kgo.Record) {
	txn, value := &transaction{due: due, began: time.Now(), unread: *records}, make([]byte, 1000)
	t.unread.Add(1)
	t.Lock()
	binary.BigEndian.PutUint64(value, uint64(len(t.all)))
	t.all = append(t.all, txn)
	t.Unlock()
	batch := make([]*kgo.Record, *records)
	for i := range batch {
		batch[i] = &kgo.Record{Value: value, Partition: int32(i % partitions)}
	}
	return txn, batch
}

func (t *tally) produce(ctx context.Context, producer *kgo.Client, due, until time.Time, period time.Duration) {
	for ; due.Before(until) && time.Now().Before(until); due = due.Add(period) {
		if time.Sleep(time.Until(due)); period == 0 {
			due = time.Now()
		}
		txn, batch := t.begin(due)
		check(producer.BeginTransaction())
		check(producer.ProduceSync(ctx, batch...).FirstErr())
		txn.staged = time.Now()
		check(producer.EndTransaction(ctx, kgo.TryCommit))
		txn.committed = time.Now()
	}
}

func (t *tally) consume(ctx context.Context, consumer *kgo.Client) {
	for {
		fetches := consumer.PollFetches(ctx)
		check(fetches.Err())
		now := time.Now()
		t.Lock()
		for record := range fetches.RecordsAll() {
			txn := t.all[binary.BigEndian.Uint64(record.Value)]
			if txn.unread--; txn.unread < 0 {
				log.Fatal("a record was delivered twice")
			} else if txn.unread == 0 {
				txn.read = now
				t.unread.Done()
			}
		}
		t.Unlock()
	}
}

func percentiles(all []*transaction, span func(*transaction) time.Duration) string {
	var times []time.Duration
	for _, txn := range all {
		times = append(times, span(txn))
	}
	slices.Sort(times)
	return fmt.Sprintf("%.1f/%.1f", times[len(times)/2].Seconds()*1000, times[len(times)*99/100].Seconds()*1000)
}

func main() {
	flag.Parse()
	time.AfterFunc(*warmUp+*measured+time.Minute, func() { log.Fatal("some transactions were not committed and read in time") })
	ctx, topic := context.Background(), rand.Text()
	consumer := connect(kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxPartitionBytes(8<<20))
	_, err := kadm.NewClient(consumer).CreateTopic(ctx, partitions, 5, map[string]*string{"min.insync.replicas": new("3")}, topic)
	check(err)
	clients := make([]*kgo.Client, *producers)
	for i := range clients {
		clients[i] = newProducer(ctx, topic)
	}

	var results tally
	consumer.AddConsumeTopics(topic)
	go results.consume(ctx, consumer)
	var spacing time.Duration
	if *rate > 0 {
		spacing = time.Duration(float64(time.Second) / *rate)
	}
	var running sync.WaitGroup
	start := time.Now()
	from := start.Add(*warmUp)
	for i, producer := range clients {
		running.Go(func() {
			results.produce(ctx, producer, start.Add(time.Duration(i)*spacing), from.Add(*measured), time.Duration(*producers)*spacing)
		})
	}
	running.Wait()
	results.unread.Wait()

	timed := slices.DeleteFunc(slices.Clone(results.all), func(txn *transaction) bool { return txn.began.Before(from) })
	if len(timed) == 0 {
		log.Fatal("no transaction began in the measured time")
	}
	fmt.Printf("%d producers, %d records: %.0f/s; p50/p99 ms: commit %s, until read %s, whole %s\n",
		*producers, *records, float64(len(timed))/measured.Seconds(),
		percentiles(timed, func(txn *transaction) time.Duration { return txn.committed.Sub(txn.staged) }),
		percentiles(timed, func(txn *transaction) time.Duration { return txn.read.Sub(txn.staged) }),
		percentiles(timed, func(txn *transaction) time.Duration { return txn.committed.Sub(txn.due) }))
}
