package broker

import (
	"cmp"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
)

// FromLogin takes in a request by which the client renews its login (KIP-368), with the door's response. That leaves in its turn.
// The conversation must not be Full.
func (c *Conn) FromLogin(now time.Duration, request protocol.Request, response kmsg.Response) {
	if c.now = now; c.parting == nil {
		c.exchanges = append(c.exchanges, &exchange{Request: request, response: response, begun: true})
	}
}

// Part hangs up once every request that has begun is answered. The others have no effect, so a client that sends all
// of its unanswered requests again has nothing saved twice.
func (c *Conn) Part(reason error) { c.parting = cmp.Or(c.parting, reason) }
