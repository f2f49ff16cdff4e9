// Package wire defines Tideline's vocabulary and every byte that crosses a socket or enters the log.
//
// From the inside out:
//
//   - A [Record] is what a user calls an entry. Records travel in a [Batch], which is a Kafka v2 record batch.
//   - A [Command] is one decision of the leader: an append of some batches, a new client ID, a piece of the index.
//   - A [Frame] is a run of commands under one checksum. It is the unit that Raft replicates and the disk stores.
//   - A [Message] is a request, a reply, or an [Envelope] between replicas or relays.
//
// Decoders never trust a length, never panic, and return values that share memory with their input.
// docs/formats.md describes the same formats for people who write other implementations.
package wire
