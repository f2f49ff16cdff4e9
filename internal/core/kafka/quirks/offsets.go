package quirks

import (
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A transaction's batch has no offset until its commit, so its producer is told none. The exception is a stream processor's changelog,
// whose offsets go into its checkpoints. It has one writer, so the log can promise them. See journal/bugs/transactions/K16-a-forecast-offset.md.

// OffsetAnswer is what a producer is told of a staged batch's offset.
type OffsetAnswer int

const (
	// PromisedOffset is the forecast, which the log must then keep.
	PromisedOffset OffsetAnswer = iota
	// noOffset is -1, the only such number that Java knows.
	noOffset
	// negativeOffset stays negative when a library adds each record's place in the batch, as sarama and librdkafka do even to -1.
	// It rises from batch to batch, for programs that check their order.
	negativeOffset
	// beyondAllOffsets is for Kafka Streams, which discards it, but would log a warning for every record that had a negative one.
	beyondAllOffsets
)

// Of gives the number for a batch with this forecast.
func (a OffsetAnswer) Of(forecast int64) int64 {
	switch a {
	case noOffset:
		return -1
	case negativeOffset:
		return forecast - 1<<53
	case beyondAllOffsets:
		return 1 << 62
	}
	return forecast
}

// OffsetAnswer is for a transaction's batches to one topic.
func (c *Client) OffsetAnswer(clientID string, request *kmsg.ProduceRequest, topic string) OffsetAnswer {
	const streamsSuffix, quixPrefix = "-changelog", "changelog__"
	isStreams := c.library == java && strings.Contains(clientID, "-StreamThread-")
	switch name, isChangelog := strings.CutSuffix(topic, streamsSuffix); {
	case isStreams && isChangelog && strings.HasPrefix(name, applicationOf(*request.TransactionID)):
		return PromisedOffset
	case isStreams && !isChangelog:
		return beyondAllOffsets
	case c.library == java:
		return noOffset
	case c.library == librdkafka && strings.HasPrefix(topic, quixPrefix):
		return PromisedOffset
	}
	return negativeOffset
}

// applicationOf cuts the process's UUID and the thread's number off a transactional ID of Kafka Streams. The dash before them stays.
func applicationOf(txnID string) string {
	const uuidBytes = 36
	return txnID[:max(strings.LastIndexByte(txnID, '-')-uuidBytes, 0)]
}
