package lockstep

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// These are the two steps by which the HTTP door claims a worker's shards.
func TestAWorkerAtAnEdgeLearnsWhichShardsItHolds(t *testing.T) {
	c := withRelay(t, wire.FirstEdge)
	edge := c.Members[3]
	ask := func(id wire.RequestID, request wire.Message) wire.Message {
		edge.Tell(request)
		require(t, c.Wait(time.Second))
		for _, reply := range edge.Replies() {
			if wire.ReplyID(reply) == id {
				return reply
			}
		}
		t.Fatalf("%T got no answer", request)
		return nil
	}
	claim := &wire.CursorRequest{Action: wire.ClaimShards, Cursor: wire.Cursor{Name: "job", Worker: "w", Shards: 2}}
	claim.ID, claim.Lease = 7, 6*time.Second
	if result := ask(7, claim).(*wire.Result); result.Code != wire.OK {
		t.Fatalf("the claim got %+v", result)
	}
	if refusal, isRefused := ask(8, &wire.CatalogRequest{ID: 8, Linearizable: true, Cursors: claim.Names()}).(*wire.Result); isRefused {
		t.Errorf("the claim is saved, but its cursors cannot be read: %s", refusal.Detail)
	}
}
