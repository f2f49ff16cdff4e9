package feed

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
