package kafka

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func TestAProducerIsToldWhyTheClusterWaits(t *testing.T) {
	c := startCluster(t)
	c.createTopic("orders", 1)
	localtest.Must(t, c.PowerOff())
	for _, node := range c.Nodes()[:3] {
		localtest.Must(t, node.Start())
	}
	c.eventually("a refusal names the absent voters", func() bool {
		broker := c.dial(c.Node(1))
		defer broker.Close()
		response, ok := broker.ask(produceOf("orders", wire.NewBatch(wire.Record{}))).(*kmsg.ProduceResponse)
		if !ok {
			return false
		}
		message := response.Topics[0].Partitions[0].ErrorMessage
		return message != nil && strings.Contains(*message, "waiting for replicas 4, 5")
	})
}
