package quirks

import (
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// A transaction's batch has no offset until its commit, so its producer is told none. The exception is a stream processor's changelog,
// whose offsets go into its checkpoints. It has one writer, so the log can promise them. See journal/bugs/transactions/K16-a-forecast-offset.md.

const (
	noOffset = -1
	// noOffsets stays negative when a library adds each record's place in the batch, as sarama and librdkafka do even to noOffset.
	noOffsets = -1 << 40
	// beyondAllOffsets is for Kafka Streams, which discards it, but would log a warning for every record that had a negative one.
	beyondAllOffsets = 1 << 62
)

// UnknownOffset is what to tell a producer in place of a staged batch's offset. If it is needed, the log must promise that instead.
func (c *Client) UnknownOffset(clientID string, request *kmsg.ProduceRequest, topic string) (placeholder int64, isNeeded bool) {
	const streamsSuffix, quixPrefix = "-changelog", "changelog__"
	isStreams := c.library == java && strings.Contains(clientID, "-StreamThread-")
	switch name, isChangelog := strings.CutSuffix(topic, streamsSuffix); {
	case isStreams && isChangelog:
		return noOffset, strings.HasPrefix(name, applicationOf(*request.TransactionID))
	case isStreams:
		return beyondAllOffsets, false
	case c.library == java || c.library == franzGo:
		return noOffset, false
	}
	return noOffsets, c.library == librdkafka && strings.HasPrefix(topic, quixPrefix)
}

// applicationOf cuts the process's UUID and the thread's number off a transactional ID of Kafka Streams. The dash before them stays.
func applicationOf(txnID string) string {
	const uuidBytes = 36
	return txnID[:max(strings.LastIndexByte(txnID, '-')-uuidBytes, 0)]
}
