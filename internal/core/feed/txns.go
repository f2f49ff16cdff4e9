package feed

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// afterAbortFor is how long a transaction counts for wire.Catalog.AfterAbort. It outlasts sarama's retries, which are 100 ms apart.
const afterAbortFor = 2 * time.Second

// describeTxn takes one step, so that the batches and the version that a commit is made from are of one instant.
func (b *catalogBuilder) describeTxn() (work int) {
	view := b.state.Txn(b.request.Txns[len(b.catalog.Txns)], b.user, b.request.WithStaged && len(b.request.Txns) == 1)
	b.catalog.Txns = append(b.catalog.Txns, view)
	b.offsets += 8 * len(view.Streams) // A name takes about as much room as so many.
	return topicWork + len(view.Streams) + len(view.Staged)
}

func (b *catalogBuilder) listTxn() (work int) {
	view, found := b.state.TxnAt(b.slot, b.user)
	if !found || b.endPageIfFull() {
		b.txnsDone = true
		return 0
	}
	b.slot++
	if view.Name != "" {
		b.catalog.Txns = append(b.catalog.Txns, view)
		b.pageBytes += view.Size()
	}
	return topicWork + len(view.Streams)
}

// seekAbort looks at one transactional ID for wire.Catalog.AfterAbort.
func (b *catalogBuilder) seekAbort() (work int) {
	view, found := b.state.TxnAfterAbortAt(b.abortSlot, b.user)
	b.abortSlot++
	age := time.Duration(b.Clock()-view.BegunAt) * time.Millisecond
	b.catalog.AfterAbort = age.Abs() < afterAbortFor && slices.ContainsFunc(view.Streams, func(stream string) bool {
		topic, _, _ := wire.StreamPartition(stream)
		_, isAsked := b.described[topic]
		return isAsked
	})
	b.abortsDone = !found || b.catalog.AfterAbort
	return 1 + len(view.Streams)
}
