package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

// Most of these topics share a ticket. One that has entries needs its own to be deleted.
func TestOneRequestCreatesOrDeletesHundredsOfTopics(t *testing.T) {
	c := startCluster(t)
	admin := localtest.Get(kadm.NewOptClient(kgo.SeedBrokers(c.brokers...)))(t)
	defer admin.Close()
	round := 0
	c.inOneReign(func(localtest.Reign) error {
		round++
		var names []string
		for i := range 300 {
			names = append(names, fmt.Sprint("t", round, "-", i))
		}
		created, err := admin.CreateTopics(c.ctx, 1, -1, nil, names...)
		if err != nil || created.Error() != nil || len(created) != len(names) {
			return fmt.Errorf("creating: %v, %v, %d answers", err, created.Error(), len(created))
		}
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: names[200]}))(t)
		deleted, err := admin.DeleteTopics(c.ctx, names...)
		if err != nil || deleted.Error() != nil || len(deleted) != len(names) {
			return fmt.Errorf("deleting: %v, %v, %d answers", err, deleted.Error(), len(deleted))
		}
		return nil
	})
}
