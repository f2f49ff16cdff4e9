package security

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// A slow machine can only lengthen these times. With one node, a limit at each node is the whole limit.
func TestRatesAreLimitedAtEveryDoor(t *testing.T) {
	const entries, least = 50, 2 * time.Second // At 1 MB/s, less a second's burst and the last message.
	t.Parallel()
	c := &cluster{t: t, Cluster: localtest.Start(t, local.Options{Secure: true, Replicas: 1}), ctx: patient(t)}
	c.passwords = map[string]string{"admin": c.Admin().Password, "native": "p", "kafka": "p", "http": "p"}
	for _, name := range []string{"native", "kafka", "http"} {
		own := []string{name}
		localtest.Get(c.as("admin", "").AddUser(c.ctx, client.User{Name: name, NewPassword: "p", Read: own, Append: own, AppendRate: 1e6, ReadRate: 1e6}))(t)
	}
	value, native, browser := strings.Repeat("v", 100_000), c.as("native", ""), c.browser(c.Admin().TLS)
	producer := c.franzAs("kafka", kgo.ProducerBatchCompression(kgo.NoCompression()))
	overHTTP := func(method, path, body string) (string, error) {
		request, _ := http.NewRequestWithContext(c.ctx, method, "https://http:p@"+c.Node(1).Config.HTTP+path, strings.NewReader(body))
		response, err := browser.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		return string(text), err
	}
	var doors sync.WaitGroup
	try := func(door string, appendOne func() error, readAll func() int) {
		doors.Go(func() {
			began := time.Now()
			for range entries {
				c.expect(door, appendOne(), nil)
			}
			appending, count := time.Since(began), readAll()
			reading := time.Since(began) - appending
			if t.Logf("%s: %v to append, and %v to read %d", door, appending, reading, count); min(appending, reading) < least || count != entries {
				t.Fail()
			}
		})
	}
	try("native", func() error { return errorOf(native.Append(c.ctx, record("native", value))) }, func() (count int) {
		for _, err := range native.Read(c.ctx, client.Query{Streams: []string{"native"}}) {
			c.expect("reading", err, nil)
			count++
		}
		return count
	})
	try("Kafka", func() error { return c.produce(producer, "kafka", value) }, func() (count int) {
		for consumer := c.franzAs("kafka", kgo.ConsumeTopics("kafka")); count < entries && c.ctx.Err() == nil; {
			count += consumer.PollFetches(c.ctx).NumRecords()
		}
		return count
	})
	try("HTTP", func() error { return errorOf(overHTTP("POST", "/v1/append/http", value)) }, func() int {
		text, err := overHTTP("GET", "/v1/read?stream=http", "")
		c.expect("reading over HTTP", err, nil)
		return strings.Count(text, value)
	})
	doors.Wait()
}

func TestALimitedReadOfMoreThanAWindowEndsAndHoldsUpNoOther(t *testing.T) {
	const entries = 100
	c := startCluster(t)
	for admin, count := c.as("admin", ""), 0; count < entries; count++ {
		localtest.Get(admin.Append(c.ctx, record("a.long", strings.Repeat("v", 100_000)), record("a.short", "v")))(t)
	}
	c.user("change", "alice", "--read-rate", "200kB")
	alice := c.connect(client.Config{TLS: c.Admin().TLS, User: "alice", Password: c.passwords["alice"], Timeout: 20 * time.Second})
	long := localtest.Get(alice.Open(c.ctx, client.Query{Streams: []string{"a.long"}, Linearizable: true, Node: 1}))(t)
	for count := range entries {
		if localtest.Get(long.Next(c.ctx))(t); count == 4 {
			short := localtest.Get(alice.Open(c.ctx, client.Query{Streams: []string{"a.short"}, Node: 1}))(t)
			localtest.Get(short.Next(c.ctx))(t)
			c.user("change", "alice", "--read-rate", "0")
		}
	}
}
