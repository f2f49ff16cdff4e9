// Package frameref keeps the log's payload off the leader's network.
//
// A proxy sends each large bundle of writes to every node (see package proxy). So by the time that the leader has put
// those writes in a frame, the other nodes already hold nearly all of its bytes. The leader then sends a
// wire.CompactFrame, which has references in place of those bytes, and is a twentieth of the size. A follower does the
// same for the relays that it feeds. Bitcoin's compact blocks (BIP 152) work in a similar way.
//
//	proxy ──── Forward ────> leader ── Replicate, compact ──> follower
//	  └──────────────────── BundleCopy ──────────────────────────^
//
// # Why this is safe
//
// This package is a compression layer under Raft, which never sees it. A [Sender] compresses the Replicate messages that
// Raft emits, and a [Receiver] restores them before Raft receives them. It may delay a message or lose it, as a network
// may. It cannot change one, because a reference names a bundle by its SHA-256. So a follower still acknowledges
// nothing but the leader's whole frame, synced.
//
// # When a bundle is missing
//
// The bundles that a node holds are only a cache. If one has not come soon after the frame that refers to it, the
// receiver asks for a repair, which has those bytes inline. So a slow or dead proxy costs one round trip to the leader.
// If the repair does not come either, the receiver drops the message. Raft then sends it again, and a frame that is sent
// for a second time always goes whole.
package frameref
