package replica

import "tideline/internal/core/wire"

// router takes each write from its arrival to its answer: through the queue, and then into a frame or on to the leader.
type router struct {
	*parts
	owner routerOwner

	writes    writes
	recorder  recorder
	drafter   drafter
	sealer    wire.Sealer
	proxying  proxying
	results   results
	handovers []pendingHandover
	// leadersAge is the log's age in minutes when a leader last found a connection too old. A node that is behind goes by
	// that, or its new connections would all look old too.
	leadersAge wire.Sequence
}

// routerOwner is all that a router asks of its Replica: to apply frames, and to speak to sessions.
type routerOwner interface {
	wantsToLend() bool
	maybeLend()
	reclaim()
	catchUp()
	applyAll()
	send(Connection, wire.Message)
	prefaceAll([]wire.Sender, *wire.Result)
}
