package state

import (
	"fmt"
	"slices"

	"tideline/internal/core/storage/hashtree"
	"tideline/internal/core/wire"
)

// TopicOf is the name that a stream shares with its topic's other partitions, or else its own.
func TopicOf(stream string) string {
	if topic, _, isPartition := wire.StreamPartition(stream); isPartition {
		return topic
	}
	return stream
}

// TopicsToBlank is those of the erasures that have not ended, up to a number. They are sorted.
func (s *Summary) TopicsToBlank(count uint64) (topics []string) {
	erasures := &s.Cleaning.Erasures
	for _, erase := range erasures.Between(max(erasures.Collected, erasures.Blanking.Done), count) {
		topics = append(topics, TopicOf(erase.Stream))
	}
	slices.Sort(topics)
	return slices.Compact(topics)
}

// ObstacleToBlanking is why the erasures up to a number need a collection, as far as the state shows. An erasure also destroys what
// its topic had lost before, which blanking does not look for.
func (s *State) ObstacleToBlanking(count uint64) error {
	erasures := &s.Cleaning.Erasures
	for _, erase := range erasures.Between(max(erasures.Collected, erasures.Blanking.Done), count) {
		if erase.Start > 0 {
			return fmt.Errorf("%w: %q has been trimmed", wire.ErrUnblankable, erase.Stream)
		}
	}
	for _, topic := range s.TopicsToBlank(count) {
		for number := range max(int(s.Topics.Get(topic).Partitions), 1) {
			if stream := wire.PartitionStream(topic, number); s.Knows(stream) && s.Start(stream) > 0 || s.Base(stream).Began > 0 {
				return fmt.Errorf("%w: %q has been trimmed, compacted or carried", wire.ErrUnblankable, stream)
			}
		}
	}
	if s.Deleted > 0 && s.Txns.Count() > 0 {
		return fmt.Errorf("%w: the log has transactions, and its start has been deleted", wire.ErrUnblankable)
	}
	return s.ObstacleInLog()
}

// ObstacleInLog is the part of that which can also arise during a round. Blanking replaces only objects that have hashes, in the
// cluster's own folder.
func (s *Summary) ObstacleInLog() error {
	round := &s.Cleaning.Erasures.Blanking
	_, lacksHashes := s.NextUnhashed()
	switch first, last := s.History.TermStartBefore(s.Deleted.Start()+1), s.History.TermStartBefore(s.LogID.End); {
	case s.GivenUp.Overlaps(s.Deleted.Start(), s.LogID.End):
		return fmt.Errorf("%w: a part of the log has been given up", wire.ErrUnblankable)
	case first.Cluster != last.Cluster:
		return fmt.Errorf("%w: a part of the log is from before a rescue", wire.ErrUnblankable)
	case s.Cleaning.Erasures.IsBlanking() && round.Stage > wire.BlankingBegun && s.ArchiveID != 0 && max(round.Archived, s.Deleted) < round.Cut:
		return fmt.Errorf("%w: the log has been given an archive meanwhile", wire.ErrUnblankable)
	case lacksHashes || slices.ContainsFunc(s.Hashes.Exceptions, func(e hashtree.Exception) bool { return e.Segment >= s.Deleted }):
		return fmt.Errorf("%w: some archived segments have no hash in the tree", wire.ErrUnblankable)
	}
	return nil
}
