// Package client is the Go client for Tideline, a replicated append-only log.
//
//	log, err := client.New(client.Config{Addrs: []string{"10.0.0.1:7100", "10.0.0.2:7100"}})
//	...
//	receipt, err := log.Append(ctx, client.Record{Stream: "orders", Value: order})
//	...
//	for entry, err := range log.Read(ctx, client.Query{Streams: []string{"orders"}, Follow: true}) {
//
// A client finds the leader, learns of the other replicas, and retries through failures by itself. A retry never
// saves an append twice, and a read that moves to another replica has no gap and no repeat.
// A cluster that has security also needs [Config.TLS], and a User and a Password or else a Token.
//
// A Kafka topic of several partitions is several streams. Name it by [Record.Topic] and [Query.Topics].
//
// [Client.Process] reads entries, appends what a handler makes of them and keeps its place, exactly once, alone or in a group.
//
// # Three outcomes
//
// An append ends in one of three ways:
//
//   - Saved: the error is nil. It is on the disks of a majority.
//   - Refused: the error is [ErrRefused]. This call put nothing in the log and never will, so it is safe to repeat.
//   - Unknown: the error is [ErrUnknown]. It may be in the log, or may get there yet: the client goes on trying until
//     it is closed. Appending the same thing again may save it twice.
//
// To make even that safe, and across restarts too, name a [Config.ClientID] and give each [Batch] a Sequence.
//
// # Witnesses
//
// A client keeps a proof of the latest commit that it was told of, and shows it to the replicas. After a disk has been rolled
// back, that keeps them from resuming without those entries. If they already have, calls fail with [ErrWrongCluster].
//
// # Speed
//
// [Client.Append] waits for its answer. [Client.Submit] does not, and keeps its appends in order. Either way, appends
// that are in flight together share writes to the socket, and nothing is delayed in the hope of company. When answers
// slow down, a backlog waits in the client, and an append that has too little time left for its tries is refused.
// That can be after half of its timeout, if later appends are waiting behind it.
//
// [Reader.Next] gives entries that can be kept. [Reader.Visit] lends them where they land, and leaves no garbage.
package client
