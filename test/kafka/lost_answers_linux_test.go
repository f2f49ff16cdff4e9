//go:build clients

// The tag tests what clients in other languages do after a lost answer. It is off so that `go test ./...` needs only Go.
// `make clients` and `make test` set it. See journal/bugs/kafka/W50-a-retry-in-another-partition.md.

package kafka

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/check/knownbug"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// manyPartitions is so many that no run of retries goes round them all, and comes back to the first by luck.
const manyPartitions = 64

// W50: a retry is known for one only in its own partition, so every client that the documents advise must keep it there.
func TestClientRetriesStayInTheirPartitions(t *testing.T) {
	t.Parallel()
	for name, produce := range map[string]func(context.Context, []string, string, string, io.Reader) error{
		"Java":       example(java("clients/java/Example.java")...).produce,
		"librdkafka": example("python3", "clients/python/example.py").produce,
		"kafkajs":    example("node", "clients/node/example.js").produce,
		"franz-go":   produceAnywhereWithFranz,
		"sarama":     saramaClient{}.produce,
	} {
		t.Run(name, func(t *testing.T) {
			c := startLossy(t, manyPartitions)
			lines, feed := io.Pipe()
			defer feed.Close()
			produced := make(chan error, 1)
			go func() {
				defer lines.Close()
				produced <- produce(c.ctx, c.brokers, "lossy", "t", lines)
			}()
			sent := []string{"a", "b", "c"}
			for _, value := range sent {
				c.loseNextSuccess(func() {})
				fmt.Fprintln(feed, value)
				c.eventually("the retry of "+value+" succeeds", func() bool { return c.retried.Load() || len(produced) > 0 })
			}
			feed.Close()
			localtest.Must(t, <-produced)
			if saved := c.values(); !slices.Equal(saved, sent) {
				t.Errorf("%v were sent, and the log has %v", sent, saved)
			}
		})
	}
}

// A node with no leader resets a connection that asks for metadata, and kafkajs's own connect() then gives up.
func TestClientKafkaJSExampleStartsThoughAConnectionBreaks(t *testing.T) {
	for _, key := range []kmsg.Key{kmsg.Metadata, kmsg.InitProducerID} {
		t.Run(key.Name(), func(t *testing.T) {
			c := startLossyWith(t, local.Options{Replicas: 1}, 1)
			c.lostRequest.Store(&key)
			localtest.Must(t, example("node", "clients/node/example.js").produce(c.ctx, c.brokers, "lossy", "t", strings.NewReader("a\n")))
			if saved := c.values(); !slices.Equal(saved, []string{"a"}) || c.lostRequest.Load() != nil {
				t.Errorf("the log has %v, or no connection broke", saved)
			}
		})
	}
}

func TestClientKafkaJSKeepsAKeysPartitionWhileTheTopicGrows(t *testing.T) {
	if saved := startLossy(t, 1).sendWhileGrowing(advisedPartitioner); len(saved) != 1 {
		t.Errorf("one record was sent, and the log has %v", saved)
	}
}

func TestClientKafkaJSFailsARetryWhosePartitionIsGone(t *testing.T) {
	c := startLossy(t, manyPartitions)
	admin := c.admin()
	c.loseNextSuccess(func() {
		admin.DeleteTopic(c.ctx, "t")
		admin.CreateTopic(c.ctx, 1, -1, nil, "t")
	})
	err := c.kafkaJS(advisedPartitioner, `await send({ partition: 1, value: 'a' })`)
	if err == nil || !strings.Contains(err.Error(), "t has no partition 1") {
		t.Errorf("the send ended with %v", err)
	}
}

func TestClientKafkaJSDefaultPartitionerDoublesNoKeylessRecord(t *testing.T) {
	bug := knownbug.Expect(t, "W50")
	c := startLossy(t, manyPartitions)
	c.loseNextSuccess(func() {})
	localtest.Must(t, c.kafkaJS(defaultPartitioner, `await send({ value: 'a' })`))
	if saved := c.values(); len(saved) > 1 {
		bug.Errorf("one record was sent, and the log has %v", saved)
	}
}

func TestClientKafkaJSDefaultPartitionerDoublesNothingWhileTheTopicGrows(t *testing.T) {
	bug := knownbug.Expect(t, "W50")
	if saved := startLossy(t, 1).sendWhileGrowing(defaultPartitioner); len(saved) > 1 {
		bug.Errorf("one record was sent, and the log has %v", saved)
	}
}

// W51: while "a" backs off, the other sends come under its number. They may fail. With one broker no two are ever in flight.
func TestClientKafkaJSDoublesNoRecordOfOverlappingSends(t *testing.T) {
	if saved := startLossyWith(t, local.Options{Replicas: 1}, 1).sendOverlapping(); hasDouble(saved) {
		t.Errorf("four different records were sent, and the log has %v", saved)
	}
}

// The retry may go to another broker while a send is in flight to the first, and so get the next number.
func TestClientKafkaJSDoublesNoRecordOfSendsToTwoBrokers(t *testing.T) {
	bug := knownbug.Sometimes(t, "W51")
	if saved := startLossy(t, 1).sendOverlapping(); hasDouble(saved) {
		bug.Errorf("four different records were sent, and the log has %v", saved)
		if len(saved) > 2*4 {
			t.Errorf("one answer was lost, and records are more than doubled: %v", saved)
		}
	}
}

// A send is saved in one partition and fails for good in the other. Then no connection lasts for the 2 s that its number is kept.
func TestClientKafkaJSGoesOnAfterAFailedSendThoughItsConnectionsAreShort(t *testing.T) {
	c := startLossyWith(t, local.Options{Replicas: 1}, 2)
	localtest.Must(t, c.kafkaJS(advisedPartitioner, `
		const messages = [{ partition: 0, value: 'a' }, { partition: 1, value: 'x'.repeat(2 << 20) }]
		await producer.send({ topic: 't', messages }).then(() => process.exit(2), () => {})
		for (let burst = 0; burst < 5; burst++) {
			await producer.disconnect()
			await new Promise(done => setTimeout(done, 1000))
			await connect(producer)
			for (const value of 'bc') await send({ partition: 0, value }).then(() => process.exit(), () => {})
		}
		throw new Error('every send failed')`))
	if saved := c.values(); !slices.Equal(saved, []string{"a", "b"}) {
		t.Errorf("the log has %v", saved)
	}
}

// sendOverlapping returns what was saved, which must include all that was acknowledged.
func (c *lossy) sendOverlapping() []string {
	c.loseNextSuccess(func() {})
	output := localtest.Get(c.kafkaJSOutput(advisedPartitioner,
		`await Promise.allSettled([...'abcd'].map(value => send({ value }).then(() => console.log('acknowledged', value))))`))(c.t)
	saved := c.values()
	for line := range strings.Lines(output) {
		if value, found := strings.CutPrefix(strings.TrimSpace(line), "acknowledged "); found && !slices.Contains(saved, value) {
			c.t.Errorf("%q was acknowledged, and the log has %v", value, saved)
		}
	}
	return saved
}

func hasDouble(sorted []string) bool { return len(slices.Compact(slices.Clone(sorted))) < len(sorted) }

const (
	advisedPartitioner = `require('./clients/node/partitioner')`
	defaultPartitioner = `require('kafkajs').Partitioners.DefaultPartitioner`
)

// kafkaJS runs statements that call send with a message for the topic "t".
func (c *lossy) kafkaJS(partitioner, statements string) error {
	_, err := c.kafkaJSOutput(partitioner, statements)
	return err
}

func (c *lossy) kafkaJSOutput(partitioner, statements string) (string, error) {
	script := fmt.Sprintf(`
		const retry = { initialRetryTime: 300, maxRetryTime: 500, retries: Number.MAX_SAFE_INTEGER }
		const producer = new (require('kafkajs').Kafka)({ brokers: process.argv.slice(1), retry })
			.producer({ idempotent: true, maxInFlightRequests: 1, retry, createPartitioner: %s })
		const send = message => producer.send({ topic: 't', messages: [message] })
		const connect = require('./clients/node/connect')
		connect(producer).then(async () => { %s }).then(() => process.exit())`, partitioner, statements)
	return execute(c.ctx, nil, append([]string{"node", "-e", script}, c.brokers...)...)
}

// sendWhileGrowing sends one record with a key, and adds partitions before its retry. It returns what was saved.
func (c *lossy) sendWhileGrowing(partitioner string) []string {
	admin := c.admin()
	c.loseNextSuccess(func() { admin.UpdatePartitions(c.ctx, manyPartitions, "t") })
	localtest.Must(c.t, c.kafkaJS(partitioner, `await send({ key: 'k', value: 'a' })`))
	if topics := localtest.Get(admin.ListTopics(c.ctx, "t"))(c.t); len(topics["t"].Partitions) != manyPartitions {
		c.t.Fatal("the topic did not grow")
	}
	return c.values()
}

// produceAnywhereWithFranz is franz.produce without its check of offsets, which holds only for one partition.
func produceAnywhereWithFranz(ctx context.Context, brokers []string, id, topic string, lines io.Reader) error {
	kafka, err := kgo.NewClient(append(franzSettings(nil), kgo.SeedBrokers(brokers...), kgo.ClientID(id))...)
	if err != nil {
		return err
	}
	defer kafka.Close()
	for scanner := bufio.NewScanner(lines); err == nil && scanner.Scan(); {
		err = kafka.ProduceSync(ctx, &kgo.Record{Topic: topic, Value: []byte(scanner.Text())}).FirstErr()
	}
	return err
}

// lossy is a cluster with the topic "t", behind proxies that can break a connection in place of a produce's success.
type lossy struct {
	*cluster
	beforeLoss atomic.Pointer[func()] // Not nil while a success is to be lost.
	retried    atomic.Bool            // A success has been let through since.

	lostRequest atomic.Pointer[kmsg.Key] // If not nil, the next request of this kind breaks its connection.
}

func startLossy(t *testing.T, partitions int32) *lossy {
	return startLossyWith(t, local.Options{}, partitions)
}

// startLossyWith runs the proxies on 127.0.0.2, in front of replicas on 127.0.0.1.
func startLossyWith(t *testing.T, options local.Options, partitions int32) *lossy {
	front := strings.NewReplacer("127.0.0.1", "127.0.0.2").Replace
	c := &lossy{cluster: startClusterWith(t, options, func(settings *config.Config) {
		settings.Bind = "127.0.0.1"
		settings.Kafka = front(settings.Kafka)
		for i := range settings.Members {
			settings.Members[i].Kafka = front(settings.Members[i].Kafka)
		}
	})}
	for _, broker := range c.brokers {
		listener := localtest.Get(net.Listen("tcp", broker))(t)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for {
				client, err := listener.Accept()
				if err != nil {
					return
				}
				go c.forward(client.(*net.TCPConn), strings.Replace(broker, "127.0.0.2", "127.0.0.1", 1))
			}
		}()
	}
	c.leader()
	c.createTopic("t", partitions)
	return c
}

// loseNextSuccess has the next success held back while meanwhile runs, and then lost with its connection.
func (c *lossy) loseNextSuccess(meanwhile func()) {
	c.retried.Store(false)
	c.beforeLoss.Store(&meanwhile)
}

func (c *lossy) forward(client *net.TCPConn, address string) {
	defer client.Close()
	client.SetLinger(0) // A reset, as when a node dies.
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer node.Close()
	var produceVersions sync.Map // By correlation ID.
	go func() {
		defer node.Close()
		for request := readFrame(client); request != nil; request = readFrame(client) {
			key := kmsg.Key(binary.BigEndian.Uint16(request[4:]))
			if lost := c.lostRequest.Load(); lost != nil && *lost == key && c.lostRequest.CompareAndSwap(lost, nil) {
				return
			}
			if key == kmsg.Produce {
				produceVersions.Store(string(request[8:12]), int16(binary.BigEndian.Uint16(request[6:])))
			}
			node.Write(request)
		}
	}()
	for answer := readFrame(node); answer != nil; answer = readFrame(node) {
		if version, found := produceVersions.LoadAndDelete(string(answer[4:8])); found && isSuccess(version.(int16), answer[8:]) {
			if meanwhile := c.beforeLoss.Swap(nil); meanwhile != nil {
				(*meanwhile)()
				return
			}
			c.retried.Store(true)
		}
		client.Write(answer)
	}
}

// readFrame returns a request or an answer with its length, or nil once the connection has ended.
func readFrame(from io.Reader) []byte {
	frame := make([]byte, 4)
	if _, err := io.ReadFull(from, frame); err != nil {
		return nil
	}
	frame = append(frame, make([]byte, binary.BigEndian.Uint32(frame))...)
	if _, err := io.ReadFull(from, frame[4:]); err != nil {
		return nil
	}
	return frame
}

func isSuccess(version int16, body []byte) bool {
	answer := kmsg.ProduceResponse{Version: version}
	if answer.IsFlexible() {
		body = body[1:] // The header's empty list of tags.
	}
	return answer.ReadFrom(body) == nil && len(answer.Topics) > 0 && answer.Topics[0].Partitions[0].ErrorCode == 0
}

// values returns what all the partitions hold, sorted.
func (c *lossy) values() (values []string) {
	if c.beforeLoss.Load() != nil {
		c.t.Fatal("no answer was lost")
	}
	for _, entry := range c.entriesOf(client.Query{Topics: []string{"t"}}) {
		values = append(values, string(entry.Value))
	}
	slices.Sort(values)
	return values
}
