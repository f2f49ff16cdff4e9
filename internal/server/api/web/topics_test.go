package web

import (
	"context"
	"fmt"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

func (c *trio) changeTopic(action wire.TopicAction, partitions uint32) {
	c.Helper()
	admin := c.hub.OpenInternal("test")
	defer admin.Close()
	admin.Submit(&wire.Hello{Version: wire.ProtocolVersion})
	send := func(ticket wire.Ticket) *wire.Result {
		admin.Submit(&wire.TopicRequest{Route: wire.Route{ID: 1}, Ticket: ticket, Action: action, Name: "t", Partitions: partitions})
		c.idle(100 * time.Millisecond)
		replies, _ := admin.Collect(nil)
		return replies[len(replies)-1].(*wire.Result)
	}
	if result := send(*send(wire.Ticket{}).Ticket); result.Code != wire.OK {
		c.Fatalf("the change to the topic got %+v", result)
	}
}

// subscribe returns a function that ends the subscription, and gives all that it was sent.
func (c *trio) subscribe(query string) (end func() string) {
	ctx, cancel := context.WithCancel(c.Context())
	response, done := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(done)
		c.door.ServeHTTP(response, httptest.NewRequestWithContext(ctx, "GET", "/v1/follow?"+query, nil))
	}()
	c.idle(100 * time.Millisecond)
	return func() string {
		c.idle(100 * time.Millisecond)
		cancel()
		<-done
		return response.Body.String()
	}
}

func TestATopicIsKeyedAsByKafkaAndReadWholeAsItGrows(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.expect(404, "no_topic", "GET /v1/read?topic=t", "")
		whole, bare := c.subscribe("topic=t"), c.subscribe("stream=t")
		var values, streams []string
		for _, partitions := range []int{1, 3, 12} {
			if partitions > 1 {
				c.changeTopic(wire.GrowTopic, uint32(partitions))
			}
			var together []string
			for i := range 20 {
				key, value := "é-0123456789-shipment"[:i+2], fmt.Sprintf("v%d", len(values))
				partition := kgo.StickyKeyPartitioner(nil).ForTopic("t").Partition(&kgo.Record{Key: []byte(key)}, partitions)
				values, streams = append(values, value), append(streams, wire.PartitionStream("t", partition))
				if i < 5 {
					c.expect(200, fmt.Sprintf(`"stream":%q`, streams[len(streams)-1]), "POST /v1/topics/t?key="+key, value)
				} else {
					together = append(together, fmt.Sprintf(`{"topic":"t","key":%q,"value":%q}`, key, value))
				}
			}
			c.expect(200, "saved", "POST /v1/append", strings.Join(together, "\n"), "Content-Type: application/x-ndjson")
		}
		c.holds("topic=t", values...)
		c.holds("topic=t&from_time=1", values...)
		c.holds("topic=t&stream=t&stream=t%231", values...)
		for i, entry := range c.entries("") {
			if entry.Stream != streams[i] {
				c.Errorf("key %q is in %s, and Kafka's clients put it in %s", *entry.Key, entry.Stream, streams[i])
			}
		}
		if got := regexp.MustCompile(`v\d+`).FindAllString(whole(), -1); !slices.Equal(got, values) {
			c.Errorf("the topic's subscriber got %q", got)
		}
		if events := bare(); strings.Count(events, `"value"`) != 20 || !strings.Contains(events, "topic of 3 partitions") {
			c.Errorf("the subscriber to the bare name got %s", events)
		}
	}, func(config *replica.Config) { config.Limits.WideBatches = 4 })
}

func TestASubscriberHearsOfANewPartitionWhileTheOthersAreQuiet(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.changeTopic(wire.CreateTopic, 2)
		end := c.subscribe("topic=t&from_end")
		c.changeTopic(wire.GrowTopic, wire.MaxPartitions)
		c.expect(200, "saved", "POST /v1/topics/t?partition=1023", "news")
		if events := end(); !strings.Contains(events, "news") {
			c.Errorf("it got only %q", events)
		}
		c.holds("topic=t", "news")
		c.expect(413, "too_large", "GET /v1/read?topic=t&stream=other", "")
	})
}

func TestPartitionZeroNeverPassesForItsTopic(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.changeTopic(wire.CreateTopic, 4)
		c.expect(400, "4 partitions", "GET /v1/read?stream=t", "")
		c.expect(400, "4 partitions", "POST /v1/append/t?key=k", "x")
		c.expect(400, "4 partitions", "POST /v1/append", `{"entries":[{"stream":"s"},{"stream":"t"},{"stream":"t","key":""},{"stream":"t"}]}`)
		c.expect(400, "own offsets", "GET /v1/read?topic=t&from_offset=0", "")
		c.expect(400, "own offsets", "POST /v1/topics/t?if_next_offset=0", "x")
		c.expect(404, "no partition 4", "GET /v1/read?topic=t&partition=4", "")
		c.expect(404, "no partition 4", "POST /v1/topics/t?partition=4", "x")
		c.expect(400, "from 0", "POST /v1/topics/t?partition=-1", "x")
		c.holds("")

		c.expect(200, "saved", "POST /v1/topics/t?partition=0&key=k&if_next_offset=0", "a")
		c.expect(200, "saved", "POST /v1/topics/t?partition=1&key=k", "b")
		c.expect(200, "saved", "POST /v1/append/t", "c")
		c.holds("topic=t&partition=0", "a", "c")
		c.holds("topic=t&partition=0&from_offset=1", "c")
		c.holds("stream=t%231", "b")

		for range 16 {
			c.expect(200, "saved", "POST /v1/topics/t?lines", "1\n2\n3\n4")
		}
		for partition := range 4 {
			if got := len(c.entries(fmt.Sprint("topic=t&partition=", partition))); got < 4 {
				c.Errorf("appends without keys left partition %d with %d entries", partition, got)
			}
		}
	})
}

func TestARetryIsSavedOnceThoughItsKeyHasMoved(t *testing.T) {
	withTrio(t, func(c *trio) {
		requests := []string{"POST /v1/topics/t?key=HF-17&client=c&sequence=1", "POST /v1/append/t?key=HF-17&client=c&sequence=2"}
		for _, request := range requests {
			c.expect(200, "saved", request, "x")
		}
		c.changeTopic(wire.GrowTopic, 12)
		for _, request := range requests {
			c.expect(200, `"repeat":true`, request, "x")
		}
		c.expect(200, `"stream":"t#11"`, "POST /v1/topics/t?key=HF-17&client=c&sequence=3", "y")
		c.holds("topic=t", "x", "x", "y")
	})
}

func TestATopicsNameDoesNotStandForTheOffsetsOfItsFirstPartition(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.changeTopic(wire.CreateTopic, 3)
		c.expect(400, "its own offsets", "POST /v1/append", `{"if":[{"stream":"t","next_offset":0}],"entries":[{"topic":"t","key":"a"}]}`)
		c.expect(200, "saved", "POST /v1/topics/t?partition=2&if_next_offset=0", "v")
		c.expect(400, "topic of 3 partitions", "GET /v1/end?stream=t", "")
		c.expect(200, `{"s":0,"t":0,"t#1":0,"t#2":1}`, "GET /v1/end?topic=t&stream=s", "")
		c.expect(200, `{"t":0}`, "GET /v1/end?topic=t&partition=0", "")
		c.expect(404, "no partition 3", "GET /v1/end?topic=t&partition=3", "")
		c.expect(404, "no_topic", "GET /v1/end?topic=none", "")
		c.expect(200, "saved", "POST /v1/append", `{"if":[{"stream":"s","next_offset":0}],"entries":[{"topic":"t"},{"stream":"s"}]}`)
	})
}
