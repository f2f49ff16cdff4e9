// Package proxy lets any node take writes. A follower or relay sends its clients' writes to the leader in bundles, and
// passes the results back.
//
//	clients ──> proxy ── Forward ───> leader
//	              │   <─ Forwarded ───┘
//	              └───── BundleCopy ──> every other node
//
// This spreads the cost of thousands of connections over all nodes. Because every node also gets a copy of a large
// bundle, the leader need not send those bytes on (see package frameref).
//
// # A proxy always answers
//
// Each write that a [Proxy] takes gets exactly one result. That is the leader's if it comes in time. Otherwise it is
// wire.Unknown, since the leader may have saved the write. A proxy never sends a write twice, and [Dedup] stops the
// network from doing so. So a refusal by the leader still means that this try is not in the log.
//
// # Backlog waits at the proxy
//
// A window bounds the bytes that a proxy has at the leader (package flow). The rest wait in the node's own queue, which
// serves its clients in turn. The queues that all clients share therefore stay short.
package proxy
