package kafka

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/tools/local/localtest"
)

// Its transactional producer hangs if a broker that it remembers as a group's coordinator is no longer listed.
func TestARemovedReplicaStaysListedToLibrdkafkaButNotAtItsAddress(t *testing.T) {
	c := startCluster(t)
	leader, removed := c.leader(), c.follower()
	localtest.Must(t, c.native.RemoveMember(c.ctx, int(removed.ID())))
	for software, isWanted := range map[string]bool{"librdkafka": true, "kgo": false} {
		line := c.dial(leader)
		line.ask(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: "1"})
		brokers := line.ask(&kmsg.MetadataRequest{Version: 1}).(*kmsg.MetadataResponse).Brokers
		at := slices.IndexFunc(brokers, func(broker kmsg.MetadataResponseBroker) bool { return broker.NodeID == int32(removed.ID()) })
		if isListed := at >= 0; isListed != isWanted || isListed && brokers[at].Port != 0 {
			t.Errorf("after the removal of %v, %s is told of %+v", removed, software, brokers)
		}
	}
}
