package kafka

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// After a failover every client asks at once. Their decoded requests come to far more than their user's memory for replies.
func TestACrowdThatEachNamesThousandsOfTopicsIsAnswered(t *testing.T) {
	c := startCluster(t)
	request := &kmsg.MetadataRequest{Version: 8}
	for i := range 3000 {
		request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: new(fmt.Sprint("shipments-", i))})
	}
	c.inOneReign(func(reign localtest.Reign) error { // A node that cannot confirm with a majority rightly hangs up.
		ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
		defer cancel()
		c.ctx = ctx
		return c.askInACrowd(reign.Leader, request)
	})
}

func (c *cluster) askInACrowd(node *local.Node, request kmsg.Request) error {
	lines := make([]line, 300)
	for i := range lines {
		lines[i] = c.dial(node)
		defer lines[i].Close()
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
		return fmt.Errorf("%d of %d were hung up on", hungUp.Load(), len(lines))
	}
	return nil
}
