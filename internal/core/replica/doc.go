// Package replica ties the pure parts into one member of the cluster, or a relay: events in, effects out.
//
// A driver, which is the host or the simulator, calls [Replica.Step] for each event at hand and then [Replica.Flush].
// Batching comes from that alone: the more has arrived since the last flush, the larger the next frame, write and
// acknowledgement. One flush runs the parts in the order that a write passes through them:
//
//	raft      counts acknowledgements and moves the commit position
//	state     applies the committed frames
//	router    answers the clients that waited for them, then decides waiting writes and seals new frames
//	feed      sends entries to readers
//	upkeep    checkpoints, snapshots, fills in, scrubs and archives
//	store     starts the next write to the disk, while raft sends the same frames to the followers
//
// A node that does not lead forwards its clients' writes (proxy.go), and frames travel without the bytes that the
// proxies have already sent to every node (frameref.go).
package replica
