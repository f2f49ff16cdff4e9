package kafka

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// cluster is five running replicas and a native client, with methods that fail the test instead of returning errors.
type cluster struct {
	*local.Cluster
	t       *testing.T
	ctx     context.Context // Ends only a test that hangs.
	native  *client.Client
	brokers []string
}

func startCluster(t *testing.T, changes ...func(*config.Config)) *cluster {
	return startClusterWith(t, local.Options{}, changes...)
}

func startClusterWith(t *testing.T, options local.Options, changes ...func(*config.Config)) *cluster {
	t.Parallel()
	options.Configure = func(settings *config.Config) {
		settings.SegmentMB = 2
		for _, change := range changes {
			change(settings)
		}
	}
	c := &cluster{t: t, Cluster: localtest.Start(t, options)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
	t.Cleanup(cancel)
	c.ctx, c.native = ctx, localtest.Get(client.New(client.Config{Addrs: c.Addrs()}))(t)
	t.Cleanup(func() { c.native.Close() })
	for _, node := range c.Nodes() {
		c.brokers = append(c.brokers, node.Config.Kafka)
	}
	return c
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for ; !holds(); time.Sleep(10 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.t.Fatal("gave up waiting until", what)
		}
	}
}

func (c *cluster) leader() *local.Node { return localtest.Get(c.Settle(c.ctx))(c.t) }

func (c *cluster) inOneReign(step func(localtest.Reign) error) {
	c.t.Helper()
	localtest.InOneReign(c.t, c.Cluster, step)
}

func (c *cluster) follower() *local.Node { return c.Node(c.leader().ID()%5 + 1) }

var franzTiming = []kgo.Opt{
	kgo.DialTimeout(time.Second), kgo.ProduceRequestTimeout(100 * time.Millisecond), kgo.RequestTimeoutOverhead(time.Second),
	kgo.MetadataMinAge(100 * time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }),
}

func (c *cluster) franz(options ...kgo.Opt) *kgo.Client {
	options = append([]kgo.Opt{kgo.SeedBrokers(c.brokers...), kgo.AllowAutoTopicCreation()}, options...)
	kafka := localtest.Get(kgo.NewClient(append(options, franzTiming...)...))(c.t)
	c.t.Cleanup(kafka.Close)
	return kafka
}

func (c *cluster) admin() *kadm.Client { return kadm.NewClient(c.franz()) }

func (c *cluster) createTopic(name string, partitions int32) {
	localtest.Get(c.admin().CreateTopic(c.ctx, partitions, -1, nil, name))(c.t)
}

// entries reads a stream through the native door.
func (c *cluster) entries(stream string) (entries []client.Entry) {
	return c.entriesOf(client.Query{Streams: []string{stream}})
}

func (c *cluster) partition(topic string, number int) []client.Entry {
	return c.entriesOf(client.Query{Topics: []string{topic}, Partitions: []int{number}})
}

func (c *cluster) entriesOf(query client.Query) (entries []client.Entry) {
	query.Linearizable = true
	reader := localtest.Get(c.native.Open(c.ctx, query))(c.t)
	defer reader.Close()
	for {
		entry, err := reader.Next(c.ctx)
		if errors.Is(err, io.EOF) {
			return entries
		}
		localtest.Must(c.t, err)
		entries = append(entries, entry)
	}
}

func (c *cluster) poll(consumer *kgo.Client, count int) (records []*kgo.Record) {
	c.t.Helper()
	for len(records) < count {
		fetches := consumer.PollRecords(c.ctx, count-len(records))
		localtest.Must(c.t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}

// line is a bare connection to one broker, for requests that no client would send.
type line struct {
	net.Conn
	t *testing.T
}

func (c *cluster) dial(node *local.Node) line {
	connection := localtest.Get(net.Dial("tcp", node.Config.Kafka))(c.t)
	c.t.Cleanup(func() { connection.Close() })
	deadline, _ := c.ctx.Deadline()
	connection.SetDeadline(deadline)
	return line{connection, c.t}
}

func encode(request kmsg.Request) []byte {
	return new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)
}

func (l line) send(request kmsg.Request) { localtest.Get(l.Write(encode(request)))(l.t) }

// receive returns the response to a request, or nil if the broker hung up.
func (l line) receive(request kmsg.Request) kmsg.Response {
	l.t.Helper()
	var header [8]byte
	_, err := io.ReadFull(l, header[:])
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		return nil
	}
	localtest.Must(l.t, err)
	body := make([]byte, binary.BigEndian.Uint32(header[:])-4)
	localtest.Get(io.ReadFull(l, body))(l.t)
	response := request.ResponseKind()
	if response.IsFlexible() && request.Key() != kmsg.ApiVersions.Int16() {
		body = body[1:] // The header's tags, of which there are none.
	}
	localtest.Must(l.t, response.ReadFrom(body))
	return response
}

func (l line) ask(request kmsg.Request) kmsg.Response {
	l.t.Helper()
	l.send(request)
	return l.receive(request)
}

// brokerCount is how many brokers this one lists, or 0 if it hangs up. It closes the line.
func (l line) brokerCount() int {
	defer l.Close()
	if listed, ok := l.ask(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{}}).(*kmsg.MetadataResponse); ok {
		return len(listed.Brokers)
	}
	return 0
}
