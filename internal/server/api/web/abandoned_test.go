package web

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// elsewhere is a connection that is none of the door's.
const elsewhere = 1 << 30

// atLeader goes round the door, as a client of another node does.
func (c *trio) atLeader(request wire.Write) {
	c.Helper()
	send := func(message wire.Message) {
		c.due = append(c.due, dueEvent{c.now, c.leading, replica.FromClient{Connection: elsewhere, Message: message}})
		c.idle(50 * time.Millisecond)
	}
	if c.heardElsewhere == nil {
		send(&wire.Hello{Version: wire.ProtocolVersion})
	}
	request.Routing().ID = 1
	again := wire.CopyForTicket(request)
	if send(request); again != nil {
		*wire.TicketOf(again) = *c.heardElsewhere.(*wire.Result).Ticket
		send(again)
	}
	if result := c.heardElsewhere.(*wire.Result); result.Code != wire.OK {
		c.Fatalf("the leader answered %+v", result)
	}
}

func (c *trio) end() (end endReply) {
	c.must(json.Unmarshal([]byte(c.expect(200, "", "GET /v1/end", "")), &end))
	return end
}

// erasing is a request to erase from what the log has now.
func (c *trio) erasing(query string) string {
	name, rest, _ := strings.Cut(query, "?")
	return fmt.Sprintf("POST /v1/erase/%s?until=%d&%s", name, c.end().End, rest)
}

// The door's node is cut off. The client waits for a second, gives up, and appends at the leader.
func TestAnErasureThatIsGivenUpOnAnOpenConnectionTakesNoNewerEntry(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.expect(200, "saved", "POST /v1/append/s", "old")
		c.deaf = c.doorAt
		got := httptest.NewRecorder()
		go c.door.ServeHTTP(got, httptest.NewRequest("POST", "/v1/erase/s?all&until=1", nil))
		c.idle(time.Second)
		c.atLeader(lockstep.Append("", 0, "s", []byte("new")))
		c.deaf = 0
		c.idle(3 * time.Second)
		if left := c.expect(200, "", "GET /v1/read?stream=s&linearizable&text", ""); left != "new\n" {
			c.Errorf("%q is left, and the erasure got %s", left, got.Body)
		}
	})
}

func TestALateErasureOfATopicTakesOnlyWhatItsClientHadSeen(t *testing.T) {
	for _, what := range []string{"all", "key=k", "from_offset=0&partition=0"} {
		withTrio(t, func(c *trio) {
			c.changeTopic(wire.CreateTopic, 3)
			c.expect(400, "until or until_offset is required", "POST /v1/erase/t?"+what, "")
			c.expect(416, "beyond", "POST /v1/erase/t?until=1&"+what, "")
			c.expect(200, "saved", "POST /v1/topics/t?partition=0&key=k&lines", "old\nold")
			late := c.erasing("t?" + what)
			for _, partition := range []string{"0", "2", "0"} {
				c.expect(200, "saved", "POST /v1/topics/t?key=k&partition="+partition, "new")
			}
			c.expect(200, `"entries":2`, late, "")
			if left := c.expect(200, "", "GET /v1/read?topic=t&linearizable&text", ""); left != "new\nnew\nnew\n" {
				c.Errorf("after %s, %q is left", late, left)
			}
		})
	}
}

func TestALateChangeOfSettingsUndoesNoLaterOne(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.changeTopic(wire.CreateTopic, 1)
		const set = "PATCH /v1/topics/t?set="
		c.expect(400, "revision is required", set+"retention.bytes=0", "")
		c.expect(400, "revision cannot be", set+"retention.bytes=0&revision=1-2x", "")
		seen := "&revision=" + c.end().Revision
		c.expect(200, "saved", set+"retention.bytes=-1"+seen, "")
		c.expect(412, "overtaken", set+"retention.bytes=0"+seen, "")
		c.expect(200, "saved", set+"retention.bytes=-1"+seen, "") // A retry changes nothing.
		c.expect(200, "saved", set+"segment.ms=5"+seen, "")
		c.expect(200, "saved", set+"retention.bytes=0&revision="+c.end().Revision, "")
	})
}

func TestALateChangeOfACursorUndoesNoMove(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.expect(200, "saved", "POST /v1/append/s", "x")
		c.expect(200, `"generation":1`, "PUT /v1/cursors/c?position=0", "")
		c.expect(200, "saved", "POST /v1/append", `{"moves":[{"cursor":"c","generation":1,"from":0,"to":1,"selection":"1"}]}`, "Content-Type: application/json")
		c.expect(412, `"position":1,"generation":1`, "PUT /v1/cursors/c?position=0", "")
		c.expect(400, "if_generation and if_position", "DELETE /v1/cursors/c", "")
		for _, change := range []string{"PUT /v1/cursors/c?position=0&if_generation=1", "DELETE /v1/cursors/c?if_generation=1"} {
			c.expect(400, "if_generation and if_position", change, "")
			c.expect(412, "cursor_changed", change+"&if_position=0", "")
		}
		c.expect(200, `"generation":3`, "PUT /v1/cursors/c?position=0&if_generation=1&if_position=1", "")
		c.expect(412, "cursor_changed", "DELETE /v1/cursors/c?if_generation=1&if_position=any", "")
		c.expect(200, "saved", "DELETE /v1/cursors/c?if_generation=3&if_position=any", "")
	})
}

func TestACreationThatACutOffDoorHeldBringsBackNoCursor(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.deaf = c.doorAt
		got := httptest.NewRecorder()
		go c.door.ServeHTTP(got, httptest.NewRequest("PUT", "/v1/cursors/c?position=0", nil))
		c.idle(10 * time.Millisecond)
		c.atLeader(&wire.CursorRequest{Action: wire.SetCursor, Cursor: wire.Cursor{Name: "c"}})
		c.atLeader(&wire.CursorRequest{Action: wire.DeleteCursor, Cursor: wire.Cursor{Name: "c", Generation: 1}})
		c.deaf = 0
		if c.idle(5 * time.Second); got.Code != 503 || !strings.Contains(got.Body.String(), "overtaken") {
			c.Errorf("it got %d %s", got.Code, got.Body)
		}
		c.expect(404, "no_cursor", "GET /v1/cursors/c", "")
	})
}
