package kafka

import (
	"context"
	"sync"
	"time"

	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/server/session"
)

const (
	// spareIDCount is how many producers can start at once, at one node, while the log is slow.
	spareIDCount = 16
	// spareIDBackoff is the pause after the log has given no ID.
	spareIDBackoff = time.Second
)

// spareIDs is a stock of producer IDs, for producers whose own the log is slow to give. See broker.Config.SpareID.
//
// A producer needs only a number that the log has issued to nobody else. So each spare's client ID is retired at once,
// and the stock takes no lasting state.
type spareIDs struct {
	stock chan int64
	// start begins to fill the stock. A node that no Kafka client uses should write nothing.
	start func()
}

func newSpareIDs(ctx context.Context, hub *session.Hub) *spareIDs {
	s := &spareIDs{stock: make(chan int64, spareIDCount)}
	s.start = sync.OnceFunc(func() { go s.fill(ctx, hub) })
	return s
}

// take never waits.
func (s *spareIDs) take() (id int64, found bool) {
	select {
	case id = <-s.stock:
		return id, true
	default:
		return 0, false
	}
}

func (s *spareIDs) fill(ctx context.Context, hub *session.Hub) {
	link := hub.OpenInternal("spare IDs")
	defer link.Close()
	defer context.AfterFunc(ctx, func() { link.End(nil) })()
	link.Submit(&wire.Hello{Version: wire.ProtocolVersion})
	for ctx.Err() == nil {
		opened := link.Decide(&wire.ClientRequest{Action: wire.OpenID})
		if opened.Code != wire.OK {
			time.Sleep(spareIDBackoff)
			continue
		}
		link.Decide(&wire.ClientRequest{Action: wire.RetireID, Client: opened.Client}) // If this fails, the ID expires.
		select {
		case s.stock <- state.ProducerID(opened.Client):
		case <-ctx.Done():
		}
	}
}
