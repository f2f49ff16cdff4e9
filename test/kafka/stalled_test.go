package kafka

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/tools/local/localtest"
)

func TestAFollowerThatHasStoppedCopyingSendsItsReadersAway(t *testing.T) {
	c := startCluster(t)
	c.createTopic("orders", 1)
	stuck := c.follower()
	get := func(path string) *http.Response {
		request := localtest.Get(http.NewRequestWithContext(c.ctx, "GET", "http://"+stuck.Config.HTTP+path, nil))(t)
		return localtest.Get(http.DefaultClient.Do(request))(t)
	}
	readiness := func(want int) func() bool {
		return func() bool {
			response := get("/readyz")
			response.Body.Close()
			return response.StatusCode == want
		}
	}
	consumer := c.dial(stuck)
	fetchCode := func(want protocol.Code) func() bool {
		return func() bool {
			request := &kmsg.FetchRequest{Version: 4, Topics: []kmsg.FetchRequestTopic{{
				Topic: "orders", Partitions: []kmsg.FetchRequestTopicPartition{{}},
			}}}
			response, open := consumer.ask(request).(*kmsg.FetchResponse)
			if !open {
				consumer = c.dial(stuck)
			}
			return open && response.Topics[0].Partitions[0].ErrorCode == want
		}
	}
	c.eventually("it serves a consumer", fetchCode(protocol.None))
	events := get("/v1/follow?stream=orders&timeout=1m")
	defer events.Body.Close()

	// The follower goes on until it needs a file that it has not made yet.
	localtest.Must(t, stuck.FillDisk(true))
	for range 40 {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "filler", Value: make([]byte, 500_000)}))(t)
	}
	c.eventually("it is not ready", readiness(http.StatusServiceUnavailable))
	c.eventually("it sends the consumer away", fetchCode(protocol.NotLeaderOrFollower))
	if text, err := io.ReadAll(events.Body); err != nil || !strings.Contains(string(text), "stopped copying") {
		t.Errorf("its HTTP follower got %q and %v", text, err)
	}

	localtest.Must(t, stuck.FillDisk(false))
	c.eventually("it is ready again", readiness(http.StatusOK))
	c.eventually("it serves consumers again", fetchCode(protocol.None))
}

// The leader goes on hearing from it, and in a quiet log it is never far behind.
func TestAFollowerThatHasStoppedCopyingLosesItsGroups(t *testing.T) {
	c := startCluster(t)
	c.createTopic("orders", 1)
	stuck, admin, offsets := c.follower(), c.admin(), kadm.Offsets{}
	offsets.AddOffset("orders", 0, 0, -1)
	commit := func(group string) {
		c.eventually(group+" has committed", func() bool { return admin.CommitAllOffsets(c.ctx, group, offsets) == nil })
	}
	commit("the first group")
	number := 0
	c.eventually("the follower has a group", func() bool {
		number++
		return c.coordinator(fmt.Sprint(number)) == stuck
	})
	commit(fmt.Sprint(number))
	localtest.Must(t, stuck.FillDisk(true))
	for range 40 {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "filler", Value: make([]byte, 500_000)}))(t)
	}
	c.eventually("the group has moved", func() bool { return c.coordinator(fmt.Sprint(number)) != stuck })
	commit(fmt.Sprint(number))
}
