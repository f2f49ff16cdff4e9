package wire

import (
	"errors"
	"fmt"
	"strings"
)

// Filter narrows a read by its streams' names, so it takes in streams that are made later. The zero Filter takes all.
type Filter struct {
	Prefix string // Only for a read that names no streams.
	// Shards, unless it is 0, divides the streams into so many, of which the read takes number Shard.
	Shard, Shards uint8
}

// Takes reports whether a stream passes the filter.
func (f *Filter) Takes(stream string) bool {
	return strings.HasPrefix(stream, f.Prefix) && (f.Shards == 0 || ShardOf(stream, int(f.Shards)) == int(f.Shard))
}

// TakesUnnamed is Takes for a read that names no stream. None is sent the audit trail, whoever its user is.
func (f *Filter) TakesUnnamed(stream string) bool { return stream != AuditStream && f.Takes(stream) }

// IsAudit reports whether a batch is of the audit trail.
func (d Delivery) IsAudit() bool { return d.Stream == AuditStream }

// ShardOf is the shard that has a stream. Groups' stored positions depend on it, so it can never change.
// A topic's partitions go to consecutive shards, which spreads them evenly.
func ShardOf(stream string, shards int) int {
	topic, partition, isPartition := StreamPartition(stream)
	if !isPartition {
		topic, partition = stream, 0
	}
	return int((uint64(KeyHash([]byte(topic))) + uint64(partition)) % uint64(shards))
}

func (r *ReadRequest) checkFilter() error {
	switch filter := &r.Filter; {
	case filter.Shards > MaxShards || filter.Shard >= max(filter.Shards, 1):
		return fmt.Errorf("there are at most %d shards, numbered from 0", MaxShards)
	case filter.Prefix == "":
		return nil
	case len(r.Streams) > 0:
		return errors.New("a read has a prefix, or streams and topics, but not both")
	}
	if err := CheckName(r.Filter.Prefix); err != nil {
		return fmt.Errorf("prefix: %w", err)
	}
	return nil
}

func (f *Filter) Fields(c *Codec) {
	c.Text(&f.Prefix)
	Uint(c, &f.Shard)
	Uint(c, &f.Shards)
}
