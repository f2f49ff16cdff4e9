package web

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// appendAtLeader goes round the door, as a client of another node does.
func (c *trio) appendAtLeader(stream, value string) {
	const connection = 1 << 30 // None of the door's.
	leader := c.replicas[c.leading-1]
	before, request := leader.Status().Entries, lockstep.Append("", 0, stream, []byte(value))
	request.ID = 1
	for _, message := range []wire.Message{&wire.Hello{Version: wire.ProtocolVersion}, request} {
		c.due = append(c.due, dueEvent{c.now, c.leading, replica.FromClient{Connection: connection, Message: message}})
	}
	if c.idle(100 * time.Millisecond); leader.Status().Entries != before+1 {
		c.Fatal("the leader did not save the append")
	}
}

// The door's node is cut off. The client waits for a second, gives up, and appends at the leader.
func TestAnErasureThatIsGivenUpOnAnOpenConnectionTakesNoNewerEntry(t *testing.T) {
	bug := knownbug.Expect(t, "t-commit-3")
	for _, closes := range []bool{true, false} {
		withTrio(t, func(c *trio) {
			c.expect(200, "saved", "POST /v1/append/s", "old")
			c.deaf = c.doorAt
			connection, hangUp := context.WithCancel(c.Context())
			defer hangUp()
			go c.door.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(connection, "POST", "/v1/erase/s?all", nil))
			if c.idle(time.Second); closes {
				hangUp()
			}
			c.appendAtLeader("s", "new")
			c.deaf = 0
			c.idle(3 * time.Second)
			switch isLeft := strings.Contains(c.expect(200, "", "GET /v1/read?stream=s&linearizable&text", ""), "new"); {
			case isLeft:
			case closes:
				c.Error("the newer entry is erased even if the client closes")
			default:
				bug.Errorf("an entry was erased that was appended after the client had given up")
			}
		})
	}
}
