package broker

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestACommitThatWasDecidedSucceedsThoughItsProducerIsFencedBeforeTheNextLook(t *testing.T) {
	for decidedFor, want := range map[wire.Index]protocol.Code{7: protocol.None, 0: protocol.ProducerFenced} {
		results := []wire.Result{{Code: wire.Busy, Offset: wire.AwaitsPieces, Index: decidedFor}, {Code: wire.StaleEpoch}}
		c, got := New(Config{}), protocol.RequestTimedOut
		c.FromClient(0, protocol.Request{Body: &kmsg.EndTxnRequest{Version: 5, TransactionalID: "id", ProducerID: 7, Commit: true}})
		for now := time.Duration(0); now < time.Second; now += 10 * time.Millisecond {
			effects := c.Flush(now)
			for _, response := range effects.ToClient {
				got = response.Body.(*kmsg.EndTxnResponse).ErrorCode
			}
			for _, message := range append([]wire.Message(nil), effects.ToReplica...) {
				switch request := message.(type) {
				case *wire.CatalogRequest:
					c.FromReplica(now, &wire.Catalog{ID: request.ID, Txns: make([]wire.TxnView, 1)})
				case *wire.TxnRequest:
					results[0].ID = request.ID
					c.FromReplica(now, &results[0])
					results = results[1:]
				}
			}
		}
		if got != want {
			t.Errorf("after a decision for producer %d the commit got code %d", decidedFor, got)
		}
	}
}
