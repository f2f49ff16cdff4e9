package broker

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// commitWith is what a producer is told if the log gives these results to its commit's requests.
func commitWith(view wire.TxnView, results ...wire.Result) protocol.Code {
	return commitBy("", view, results...)
}

func commitBy(software string, view wire.TxnView, results ...wire.Result) protocol.Code {
	c, got := New(Config{}), protocol.RequestTimedOut
	c.client.Recognize(software)
	c.FromClient(0, protocol.Request{Body: &kmsg.EndTxnRequest{Version: 5, TransactionalID: "id", ProducerID: 7, Commit: true}})
	for now := time.Duration(0); now < time.Second; now += 10 * time.Millisecond {
		effects := c.Flush(now)
		for _, response := range effects.ToClient {
			got = response.Body.(*kmsg.EndTxnResponse).ErrorCode
		}
		for _, message := range append([]wire.Message(nil), effects.ToReplica...) {
			switch request := message.(type) {
			case *wire.CatalogRequest:
				c.FromReplica(now, &wire.Catalog{ID: request.ID, Txns: []wire.TxnView{view}})
			case wire.Write:
				results[0].ID = request.Routing().ID
				c.FromReplica(now, &results[0])
				results = results[1:]
			}
		}
	}
	return got
}

func TestACommitThatWasDecidedSucceedsThoughItsProducerIsFencedBeforeTheNextLook(t *testing.T) {
	for decidedFor, want := range map[wire.Index]protocol.Code{7: protocol.None, 0: protocol.ProducerFenced} {
		decided := wire.Result{Code: wire.Busy, Offset: wire.AwaitsPieces, Index: decidedFor}
		if got := commitWith(wire.TxnView{}, decided, wire.Result{Code: wire.StaleEpoch}); got != want {
			t.Errorf("after a decision for producer %d the commit got code %d", decidedFor, got)
		}
	}
}

func TestACommitIsNotCalledFencedWhileTheNodesOwnTryIsInDoubt(t *testing.T) {
	staged := wire.TxnView{Staged: []wire.StreamBatch{{Stream: "t", Batch: wire.NewBatch(wire.Record{})}}}
	staged.Producer.ID = 7
	for _, view := range []wire.TxnView{{}, staged} {
		for first, want := range map[wire.Code]protocol.Code{wire.Unknown: protocol.GroupCode(wire.Unknown), wire.NotLeader: protocol.ProducerFenced} {
			if got := commitWith(view, wire.Result{Code: first}, wire.Result{Code: wire.StaleEpoch}); got != want {
				t.Errorf("with %d batches and a first try that ended as %v, the commit got code %d", len(view.Staged), first, got)
			}
		}
	}
}

func TestACommitThatCanNeverBePublishedFailsItsTransaction(t *testing.T) {
	small := wire.TxnView{Staged: []wire.StreamBatch{{Stream: "t", Batch: wire.NewBatch(wire.Record{})}}}
	small.Producer.ID = 7
	for size, view := range map[string]wire.TxnView{"large": {}, "small": small} {
		for _, code := range []wire.Code{wire.NoTopic, wire.StreamEnded} {
			if got := commitWith(view, wire.Result{Code: code}, wire.Result{}); got != protocol.ProducerFenced {
				t.Errorf("a %s transaction was refused as %v, and its commit got code %d", size, code, got)
			}
		}
	}
}

func TestOnlyJavaIsToldThatACommitWhichARescueMayHaveKeptIsFenced(t *testing.T) {
	for software, want := range map[string]protocol.Code{
		"apache-kafka-java": protocol.ProducerFenced, "librdkafka": protocol.UnknownServerError, "": protocol.UnknownServerError,
	} {
		if got := commitBy(software, wire.TxnView{}, wire.Result{Code: wire.StaleEpoch, Offset: wire.MayHaveCommitted}); got != want {
			t.Errorf("%q got code %d", software, got)
		}
	}
}
