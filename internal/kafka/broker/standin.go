package broker

import (
	"fmt"
	"time"

	"tideline/internal/wire"
)

const (
	// advicePatience is well within a client's timeout. Without advice it is told the truth.
	advicePatience = 200 * time.Millisecond
	// standInLife outlasts the five minutes for which clients keep their metadata.
	standInLife = 10 * time.Minute
)

// Cell holds the time until which a door stands in for the leader to some client. All of that client's connections
// share it, since one may ask for metadata and another produce. An atomic.Int64 is one.
type Cell interface {
	Load() int64
	Store(int64)
}

// standIn gets a client round a leader that it cannot reach. A Kafka client produces only to the broker that it is told
// leads. So a replica that is asked who does first asks the leader about that client. If the leader has been missing it,
// the replica names itself, and passes the client's batches on.
type standIn struct {
	client string // Its host and ID, which is as near as the protocol comes to naming a process.
	until  Cell   // Nil until the client has been introduced.
}

// introduce lets the replica, if it leads, know whom it is hearing from.
func (c *Conversation) introduce(clientID string) {
	client := fmt.Sprintf("%.64s %.32s", c.config.Host, clientID)
	if len(clientID) > 32 {
		client += fmt.Sprintf(" %08x", wire.Checksum([]byte(clientID)))
	}
	c.standIn = standIn{client, c.config.StandIn(client)}
	c.tell(&wire.ReachRequest{Route: wire.Route{ID: c.nextID()}, Client: client})
}

func (c *Conversation) standsIn() bool { return c.now < time.Duration(c.standIn.until.Load()) }

// chooseLeader calls then with the broker that this client is to take for the leader of its partitions.
func (c *Conversation) chooseLeader(x *exchange, catalog *wire.Catalog, then func(wire.NodeID)) {
	truth := func() {
		c.standIn.until.Store(0)
		then(catalog.Leader)
	}
	if _, listed := findBroker(catalog, c.config.Node); !listed || catalog.Leader == 0 || catalog.Leader == c.config.Node {
		truth()
		return
	}
	question := &wire.ReachRequest{Route: wire.Route{ByChoice: true}, Client: c.standIn.client}
	c.forward(x, question, advicePatience, func(result *wire.Result) {
		if result.Advice != wire.GoRound {
			truth()
			return
		}
		c.standIn.until.Store(int64(c.now + standInLife))
		then(c.config.Node)
	})
}
