package feed

import (
	"fmt"
	"slices"

	"tideline/internal/core/state"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/wire"
)

// A read of a topic subscribes to partition 0, whose stream has the topic's name. The state reports any change to a topic as
// growth of that stream. So before each pull the read finds the partitions that the topic has in the very state that it is
// about to be served from, and cannot pass over an entry of a new one.

// refusal is an error that ends a read with a result of its own.
type refusal struct{ *wire.Result }

func (r refusal) Error() string { return r.Detail }

// addressesOf pairs a read's names with what they stand for.
func addressesOf(request *wire.ReadRequest) []wire.Address {
	addresses := make([]wire.Address, len(request.Streams))
	for i, name := range request.Streams {
		addresses[i].Name = name
		if len(request.Addressing) > 0 {
			addresses[i].Addressing = request.Addressing[i]
		}
	}
	return addresses
}

// trackTopics subscribes a read to its topics' new partitions, or returns the reason that it cannot go on.
func (f *Feed) trackTopics(r *read) *wire.Result {
	var added []wire.Address
	for _, s := range r.active {
		if s.addressing == wire.AsStream {
			continue
		}
		topic, partition := s.stream, 0
		if s.addressing == wire.AsPartition {
			topic, partition, _ = wire.StreamPartition(topic)
		}
		switch partitions := f.state.Partitions(topic); {
		case s.addressing == wire.AsBareName && partitions > 1:
			return topics.RefuseBareName(topic, partitions)
		case s.addressing == wire.AsBareName:
		case partitions == 0 && r.until == wire.Forever: // A consumer may start before its producer.
		case partitions == 0:
			return &wire.Result{Code: wire.NoTopic, Detail: fmt.Sprintf("there is no topic %q", topic)}
		case partition >= partitions:
			return topics.RefusePartition(topic, partition)
		case s.addressing == wire.AsTopic:
			for ; s.lastPartition+1 < partitions && len(added) <= wire.MaxStreamsPerRead; s.lastPartition++ {
				added = append(added, wire.Address{Name: wire.PartitionStream(topic, s.lastPartition+1)})
			}
		}
	}
	if len(added) == 0 {
		return nil
	}
	return f.widen(r, added)
}

// endOfStreams is the index after a read's last entry, if it asks for that and the rows are at hand. See wire.OfItsStreams.
func endOfStreams(log *state.State, r *read) (end wire.Index) {
	if r.wholeLog || r.from != wire.OfItsStreams {
		return wire.Forever
	}
	looked := 0
	for _, s := range r.subscriptions {
		partitions := 1
		if s.stream == "" {
			continue
		} else if s.addressing == wire.AsTopic {
			partitions = max(log.Partitions(s.stream), 1)
		}
		for partition := range partitions {
			stream := wire.PartitionStream(s.stream, partition)
			if looked++; looked > wire.MaxStreamsPerRead || !log.Knows(stream) {
				return wire.Forever
			}
			end = max(end, log.Stream(stream).End.Index)
		}
	}
	return end
}

// formerPartitions lists the streams that a subscription's topic had before it was deleted, and has no longer.
func formerPartitions(log *state.State, s *subscription) (streams []string) {
	if s.addressing != wire.AsTopic || !log.Knows(s.stream) {
		return nil
	}
	for partition := max(log.Partitions(s.stream), 1); partition < len(log.Topics.Get(s.stream).Starts); partition++ {
		streams = append(streams, wire.PartitionStream(s.stream, partition))
	}
	return streams
}

// missedPartitions is those of a new read's former partitions that have lost entries ahead of it. It must be told, as one that was open is.
func missedPartitions(log *state.State, r *read) (missed []wire.Address) {
	for i := 0; (r.origin == wire.FromIndex || r.origin == wire.FromTime || r.reachesBack) && i < len(r.subscriptions); i++ {
		for _, stream := range formerPartitions(log, &r.subscriptions[i]) {
			end := log.Stream(stream).End
			isAhead := end.Index > wire.Index(r.from)
			if r.origin == wire.FromTime {
				isAhead = end.Index > 0 && end.Time >= int64(r.from)
			} else if r.reachesBack {
				isAhead = state.MayBeTrimmedSince(log, stream, r.since)
			}
			if isAhead && log.Start(stream) == end.Offset {
				missed = append(missed, wire.Address{Name: stream})
			}
		}
	}
	return missed
}

// hasTopicNews reports whether a topic that the read names may have changed since its last pull was planned, as one can
// during a job. The fan-out stage would not know.
func (f *Feed) hasTopicNews(r *read) bool {
	return r.plannedAt != f.state.LogID.End && slices.ContainsFunc(r.active, func(s *subscription) bool { return s.addressing != wire.AsStream })
}

// lacksPartition reports whether a new read names a topic or a partition that this replica does not know, or not yet.
func (f *Feed) lacksPartition(r *read) bool {
	return slices.ContainsFunc(r.subscriptions, func(s subscription) bool {
		if s.addressing != wire.AsTopic && s.addressing != wire.AsPartition {
			return false
		}
		topic, partition, _ := wire.StreamPartition(s.stream)
		return partition >= f.state.Partitions(topic)
	})
}

// widen adds streams to a read, and makes all of its subscriptions active.
func (f *Feed) widen(r *read, added []wire.Address) *wire.Result {
	streams, bytes := len(added), 0
	for _, s := range r.subscriptions {
		if s.stream != "" {
			streams++
		}
	}
	if streams > wire.MaxStreamsPerRead {
		return &wire.Result{Code: wire.TooLarge, Detail: fmt.Sprintf(
			"a read has at most %d streams and partitions: read these topics apart", wire.MaxStreamsPerRead)}
	}
	for _, address := range added {
		bytes += subscriptionBytes + len(address.Name)
	}
	if refusal := f.reserve(r.reader, bytes); refusal != nil {
		return refusal
	}
	r.bytes += bytes
	f.unparkAll(r) // The waitlists point into the slice that is about to move.
	r.subscriptions = addSubscriptions(r, r.subscriptions, added)
	r.makeAllActive()
	return nil
}
