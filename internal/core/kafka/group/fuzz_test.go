package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// A roster comes from the log, and holds subscriptions that came from clients.
func FuzzRoster(f *testing.F) {
	subscription := (&kmsg.ConsumerMemberMetadata{Topics: []string{"t"}}).AppendTo(nil)
	var saved roster
	saved.strategy = "range"
	saved.members = []*member{{id: "m", strategies: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: subscription}}}}
	f.Add(wire.Marshal(nil, &saved))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := NewCoordinator(1)
		g := c.create("g")
		g.restore(wire.Group{Roster: data})
		g.subscribed([]kmsg.OffsetDeleteRequestTopic{{Topic: "t"}})
		c.Tick(time.Hour)
	})
}
