package feed

import (
	"slices"

	"tideline/internal/core/wire"
)

// describeTxn takes one step, so that the batches and the version that a commit is made from are of one instant.
func (b *catalogBuilder) describeTxn() (work int) {
	view := b.state.Txns.View(b.request.Txns[len(b.catalog.Txns)], b.user, b.request.WithStaged && len(b.request.Txns) == 1)
	b.catalog.Txns = append(b.catalog.Txns, view)
	b.offsets += 8 * len(view.Streams) // A name takes about as much room as so many.
	return topicWork + len(view.Streams) + len(view.Staged)
}

func (b *catalogBuilder) listTxn() (work int) {
	view, found := b.state.Txns.ViewAt(b.slot, b.user)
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

// seekTxnDoor looks at one transactional ID for wire.Catalog.TxnDoor. A request for metadata does not say whose it is. Another
// host's will do if the asker's has none, since proxies can give one client a different address at each node.
func (b *catalogBuilder) seekTxnDoor() (work int) {
	door, view, found := b.state.Txns.DoorAt(b.doorSlot, b.user, b.Clock())
	b.doorSlot++
	isAbout := slices.ContainsFunc(view.Streams, func(stream string) bool {
		topic, _, _ := wire.StreamPartition(stream)
		_, isAsked := b.described[topic]
		return isAsked
	})
	isAskers := isAbout && door.Host == b.request.Host
	if isAskers || isAbout && b.catalog.TxnDoor == 0 {
		b.catalog.TxnDoor = door.Node
	}
	b.doorsDone = !found || isAskers
	return 1 + len(view.Streams)
}
