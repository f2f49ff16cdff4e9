package web

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestAKeyARangeAndAStreamAreErased(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.changeTopic(wire.CreateTopic, 3)
		for i := range 6 {
			c.expect(200, "saved", fmt.Sprint("POST /v1/topics/t?key=customer-", i%3), fmt.Sprint("t", i))
			c.expect(200, "saved", "POST /v1/append/cart:9", fmt.Sprint("c", i))
		}
		left := func(query, want string) {
			t.Helper()
			if got := strings.Join(strings.Fields(c.expect(200, "", "GET /v1/read?linearizable&text&"+query, "")), " "); got != want {
				t.Errorf("%s has %q, and should have %q", query, got, want)
			}
		}
		for query, phrase := range map[string]string{
			"t": "say what", "t?all&key=a": "say what", "t?kye=a&all": "no parameter", "t?from_offset=1": "name one", "t?all&partition=3": "has 3 partitions",
			"cart:9?until_offset=0": "must be beyond", "cart:9?until_offset=7": "ends at offset 6", "nobody?all": "there is no topic",
			"_all?key=customer-1": "name the stream", "_all?all": "name the stream",
		} {
			c.expect(400, phrase, c.erasing(query), "")
		}
		c.expect(400, "there is no erasure 1", "GET /v1/erasures/1", "")

		c.expect(200, `"erasure":3,"entries":2`, c.erasing("t?key=customer-1"), "")
		left("topic=t", "t0 t2 t3 t5")
		c.expect(200, `"erasure":4,"entries":2`, "POST /v1/erase/cart:9?from_offset=1&until_offset=3", "")
		left("stream=cart:9", "c0 c3 c4 c5")
		c.expect(200, `"erasure":5`, c.erasing("cart:9?all"), "")
		c.expect(200, "hidden", "GET /v1/erasures/5", "")
		for tries := 0; !strings.Contains(c.expect(200, "", "GET /v1/erasures/5", ""), "erased"); tries++ {
			if c.idle(time.Second); tries == 60 {
				t.Fatal("the erasure does not end")
			}
		}
		left("", "t0 t2 t3 t5")
	})
}

// scatterKey gives the key "a" 5,000 ranges.
func (c *trio) scatterKey() {
	pairs := strings.Repeat(`,{"stream":"s","key":"a","value":""},{"stream":"s","key":"b","value":""}`, 5000)
	c.expect(200, "saved", "POST /v1/append", `{"entries":[`+pairs[1:]+`]}`, "Content-Type: application/json")
}

func TestAnErasureThatStopsHalfwayIsNotCalledRefused(t *testing.T) {
	withTrio(t, func(c *trio) {
		for range 12 { // More than is erased in the second that the request has.
			c.scatterKey()
		}
		c.expect(504, "only partly done, so erase again", c.erasing("s?key=a"), "")
	})
}

// There is room for 65,536 unfinished ranges, and this key needs more.
func TestAnErasureThatIsRefusedHalfwayIsNotCalledRefused(t *testing.T) {
	withTrio(t, func(c *trio) {
		for range 12 {
			c.scatterKey()
		}
		c.deaf = c.doorAt%3 + 1 // So no erasure can finish.
		got := c.ask(httptest.NewRequest("POST", strings.TrimPrefix(c.erasing("s?key=a&timeout=30s"), "POST "), nil))
		if text := got.Body.String(); got.Code != 504 || !strings.Contains(text, "only partly done, so erase again") || !strings.Contains(text, "too many") {
			t.Errorf("it got %d %s", got.Code, got.Body)
		}
	})
}

func TestAnErasureMayTakeLongerThanARequestMayBeHeldUp(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.scatterKey()
		c.queueing = 40 * time.Millisecond
		began := c.now
		got := c.ask(httptest.NewRequest("POST", strings.TrimPrefix(c.erasing("s?key=a"), "POST "), nil))
		if !strings.Contains(got.Body.String(), `"entries":5000`) || c.now-began < wire.TicketLife {
			t.Errorf("after %v it got %d %s", c.now-began, got.Code, got.Body)
		}
	})
}

func TestAStreamThatIsNamedLikeTheWholeLogIsErased(t *testing.T) {
	withTrio(t, func(c *trio) {
		c.expect(200, "saved", "POST /v1/append/_all?key=k", "x")
		c.expect(200, "saved", "POST /v1/append/_all", "y")
		c.expect(200, `"entries":1`, c.erasing("_all?key=k"), "")
		c.expect(200, `"entries":2`, c.erasing("_all?all"), "")
	})
}
