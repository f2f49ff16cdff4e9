package kafka

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// After a failover every client asks at once. Their decoded requests come to far more than their user's memory for replies.
func TestACrowdThatEachNamesThousandsOfTopicsIsAnswered(t *testing.T) {
	c := startCluster(t)
	request := &kmsg.MetadataRequest{Version: 8}
	for i := range 3000 {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: new(fmt.Sprint("shipments-", i))})
	}
	leader, lines := c.leader(), make([]line, 300)
	for i := range lines {
		lines[i] = c.dial(leader)
	}
	var asking sync.WaitGroup
	var hungUp atomic.Int32
	for _, l := range lines {
		asking.Go(func() {
			if l.ask(request) == nil {
				hungUp.Add(1)
			}
		})
	}
	if asking.Wait(); hungUp.Load() > 0 {
		t.Errorf("%d of %d were hung up on", hungUp.Load(), len(lines))
	}
}
