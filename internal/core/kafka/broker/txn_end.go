package broker

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Before version 5 an EndTxn says nothing of which transaction it is for, so one that was held up would end the next (KAFKA-17754).
// Here it can end only a transaction whose number its connection knows. A connection learns that by adding to the transaction.
// Any other is told to ask again, and learns it then: a client that does ask again is still waiting, so it has begun no other.

// maxKnownTxns bounds what a connection remembers. A producer has one ID.
const maxKnownTxns = 16

// knownTxns is the latest open transaction that this connection has met, for each transactional ID.
type knownTxns map[string]knownTxn

type knownTxn struct {
	number uint64
	since  time.Duration // A request that had arrived by then is no sign that its client is still there.
}

func (k *knownTxns) note(name string, number uint64, since time.Duration) {
	if *k == nil || len(*k) >= maxKnownTxns {
		*k = knownTxns{}
	}
	(*k)[name] = knownTxn{number, since}
}

// ending is an EndTxn in progress.
type ending struct {
	*txnDesk
	x       *exchange
	txn     wire.TxnRef
	tries   int
	streams []string // The transaction's, as of the latest look.

	isDecided bool // The log has said that the transaction commits, in pieces.
	inDoubt   bool // One of this node's own tries may have committed it.
}

func (c *txnDesk) endTxn(x *exchange, request *kmsg.EndTxnRequest) {
	e := &ending{txnDesk: c, x: x, txn: wire.TxnRef{
		Name: request.TransactionalID, Producer: protocol.TxnProducer(request.ProducerID, request.ProducerEpoch), OwnEpoch: request.Version >= 5,
	}}
	if e.txn.Producer.ID != 0 && e.txn.Producer == c.fenced {
		// It tried to begin another transaction, so this is no retry of a commit that the log remembers.
		e.answer(&wire.Result{Code: wire.StaleEpoch})
		return
	}
	if known := c.txns[e.txn.Name]; x.arrivedAt > known.since {
		e.txn.Number = known.number
	}
	if request.Commit && wire.CheckName(e.txn.Name) == nil {
		e.publish()
	} else {
		e.ask(wire.AbortTxn)
	}
}

// publish reads the staged batches, and appends them. The first try reads this node's copy as it is, since the leader refuses
// an append that was made from a stale one.
func (e *ending) publish() {
	e.tries++
	e.consult(e.x, &wire.CatalogRequest{Txns: []string{e.txn.Name}, WithStaged: true, Linearizable: e.tries > 1}, func(catalog *wire.Catalog) {
		view := &catalog.Txns[0]
		if view.Producer != e.txn.Producer || !e.txn.OwnEpoch && view.Number != e.txn.Number {
			view = new(wire.TxnView)
		}
		if slices.ContainsFunc(view.Groups, e.barred) {
			if e.effects.HangUp == nil { // Otherwise the rights may be stale.
				e.ask(wire.FailTxn)
			}
			return
		}
		rights := e.config.Rights.Groups
		if len(view.Staged) == 0 && e.tries == 1 && !rights.CoverEverything() { // With no append, nothing would show the view to be stale.
			e.publish()
			return
		}
		if e.streams = view.Streams; len(view.Staged) == 0 {
			e.ask(wire.CommitTxn)
			return
		}
		commit := new(wire.AppendRequest)
		commit.Rider = &wire.Rider{Txn: &wire.TxnRider{TxnRef: e.txn, Version: view.Version}}
		for _, part := range view.Staged {
			commit.Batches = append(commit.Batches, wire.StreamBatch{Stream: part.Stream, Batch: part.Batch.Unmarked()})
		}
		e.write(e.x, commit, e.published)
	})
}

// published lets no refusal speak for earlier tries: the client is told only what the transaction's row then says.
func (e *ending) published(result *wire.Result) {
	e.inDoubt = e.inDoubt || result.Code == wire.Unknown
	switch {
	case result.Code == wire.OK:
		next := e.txn.Producer.Next()
		e.answer(&wire.Result{Index: wire.Index(next.ID), Offset: wire.Offset(next.Epoch)})
	case forbidsCommit(result.Code):
		e.ask(wire.FailTxn)
	default:
		e.ask(wire.CommitTxn)
	}
}

// forbidsCommit reports whether a topic was deleted, or its settings or the user's rights have changed.
func forbidsCommit(code wire.Code) bool {
	return code == wire.NoTopic || code == wire.Invalid || code == wire.TooLarge || code == wire.Denied || code == wire.StreamEnded
}

func (e *ending) ask(action wire.TxnAction) {
	const mostPublications = 3
	request := wire.TxnRequest{Action: action, TxnRef: e.txn}
	if action == wire.CommitTxn {
		request.Streams = e.streams
	}
	e.stepTxn(e.x, request, 1, func(result *wire.Result, inDoubt bool) {
		e.inDoubt = e.inDoubt || inDoubt
		switch hasMovedOn := result.Code == wire.StaleEpoch || result.Code == wire.NotIssued || result.Code == wire.NoTxn; {
		case result.Code == wire.Busy && result.Offset == wire.AwaitsPieces:
			e.isDecided = e.isDecided || result.Index != 0
			if waited := e.now - e.x.arrivedAt; waited < patience/2 { // Then the client is told to ask again.
				e.pause(e.x, max(waited/16, time.Millisecond), func() { e.ask(action) })
				return
			}
		case e.isDecided && (hasMovedOn || result.Code == wire.Unchecked):
			// The ID has moved on since the last look, which it can only do after the last piece.
			result = &wire.Result{Index: wire.Index(e.txn.Producer.ID), Offset: wire.Offset(e.txn.Producer.Epoch)}
		case e.inDoubt && hasMovedOn && action != wire.AbortTxn:
			// The row may have forgotten the outcome, and a client that asked only once would take a refusal for an abort.
			result = &wire.Result{Code: wire.Unknown}
		case result.Code == wire.StaleEpoch && result.Offset == wire.MayHaveCommitted && !e.client.MayRepeatOldCommits():
			result = &wire.Result{Code: wire.Unchecked}
		case forbidsCommit(result.Code) && action == wire.CommitTxn:
			e.ask(wire.FailTxn)
			return
		case result.Code == wire.Busy && result.Sequence != 0:
			e.txns.note(e.txn.Name, uint64(result.Sequence), e.now)
		case result.Code == wire.Busy && action == wire.CommitTxn && e.tries < mostPublications:
			e.publish()
			return
		case result.Code == wire.OK && action == wire.FailTxn && !result.Repeat:
			result = &wire.Result{Code: wire.StaleEpoch}
		}
		e.answer(result)
	})
}

func (e *ending) answer(result *wire.Result) {
	response := e.x.response.(*kmsg.EndTxnResponse)
	if response.ErrorCode = protocol.TxnCode(result.Code, response.Version >= 2); result.Code == wire.OK {
		response.ProducerID, response.ProducerEpoch = int64(result.Index), int16(result.Offset)
	}
}
