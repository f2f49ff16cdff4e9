package poll

import (
	"testing"
	"time"
)

func TestAUsersBusyConnectionsDelayAnotherUserByOneOfThem(t *testing.T) {
	var shared turns
	var now time.Duration
	cost := map[string]time.Duration{"mallory": 5 * time.Millisecond, "alice": 10 * time.Microsecond}
	left := map[string]int{"mallory": 1000, "alice": 100}
	for _, user := range []string{"mallory", "alice"} {
		for range left[user] {
			shared.add(&side{conn: &Conn{user: user}})
		}
	}
	for len(shared.waiting) > 0 {
		began := now
		shared.serve(func() time.Duration { return now }, func(s *side) {
			now += cost[s.conn.user]
			left[s.conn.user]--
		})
		if now-began > longestRound+cost["mallory"] {
			t.Fatalf("a round took %v", now-began)
		}
		if left["alice"] > 0 && left["mallory"] < 999 {
			t.Fatalf("after %v, alice still has %d connections waiting", now, left["alice"])
		}
	}
	if left["mallory"] != 0 || left["alice"] != 0 {
		t.Errorf("these were never served: %v", left)
	}
}
