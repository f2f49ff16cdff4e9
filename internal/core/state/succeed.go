package state

import (
	"slices"

	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/wire"
)

// leastIssuedLeap is more client IDs than the lost part of any history can have handed out.
const leastIssuedLeap, leapSpread = countLeapDivisor * parts.LeastLeap, 1 << 48

// Succession is what a seed says of the cluster that starts from it. No frame changes it.
type Succession struct {
	// Predecessors is the clusters whose place this one takes. Some may have left no frame in its log.
	Predecessors []wire.ClusterID
	// Sponsor is the replica whose vote the first leader needs, or 0. See raft.Config.
	Sponsor wire.NodeID
	// SeededFloor is for its first frame. It lies above the numbers of all predecessors, even those that left no frame.
	SeededFloor wire.Floor
	Partings    wire.Partings
	// LaterUsers is for that frame too. It is what the lost part of the log did to the users.
	LaterUsers wire.ChangeUsers
}

// SeededCommands is those for the cluster's first frame.
func (s *Succession) SeededCommands() []wire.Command {
	if change := s.LaterUsers; len(change.Put)+len(change.Remove) > 0 {
		return []wire.Command{&change}
	}
	return nil
}

func (s *Succession) code(c *wire.Codec) {
	wire.Each(c, &s.Predecessors, wire.Uint)
	if wire.Uint(c, &s.Sponsor); c.Since(7) {
		wire.Uint(c, &s.SeededFloor)
		wire.List(c, (*[]wire.Parting)(&s.Partings))
		s.LaterUsers.Fields(c)
	}
}

// Succeed makes this the first state of a cluster that carries on from a dead one.
//
// Every issued client ID ends, since its holder may have been told of appends that are now lost. The count of issued
// IDs leaps, so that none which the lost history gave out is given out again. The leap depends on the new cluster,
// which keeps apart two clusters that carry on from the same one. Named IDs and idempotency keys stay as they are.
func (s *State) Succeed(cluster wire.ClusterID, membership wire.Membership) {
	s.Clients.RetireAll(clients.IsHandedOut)
	s.Cold.Shelved.EndedID = s.Cold.Shelved.HighestID
	s.Issued += leapOf(cluster)
	s.Membership, s.Sponsor, s.Disks = membership, 0, nil
	// The new replicas have settings of their own, and may have been given a copy of the archive.
	s.ArchiveID, s.Consents, s.ArchiveTerms = 0, nil, nil
	s.Scrub, s.RelayRoll = wire.Scrub{}, ""
	s.Releases = nil
	s.Cold.Retired = nil // Only a restore of the dead cluster could need them.
}

// GiveUpTail gives up the log from a position, whose first entry has this index, to its end. A client's retry of an append there
// must not be told that it is saved. So each ID goes back to its last number that is kept, or is retired if that is not remembered.
func (s *State) GiveUpTail(from wire.Position, first wire.Index) {
	s.GivenUp = append(slices.Clip(s.GivenUp), wire.Span{From: from, To: s.LogID.End})
	if first == s.Entries() {
		return
	}
	if s.Cold.Shelved.Named+s.Cold.Shelved.Keys > 0 {
		s.Cold.Lost = append(slices.Clip(s.Cold.Lost), streams.LostEntries{First: first, End: s.Entries()})
	}
	s.Clients.ForgetAllFrom(first)
}

func leapOf(cluster wire.ClusterID) uint64 { return leastIssuedLeap + uint64(cluster)%leapSpread }

// lastWriter is the cluster that wrote the last frame, or 0 if the log is empty.
func (s *State) lastWriter() wire.ClusterID { return s.History.TermStartBefore(s.LogID.End).Cluster }

// Replay is Apply for a log that may pass from one cluster to the next. No frame records what the next one's seed did.
func (s *State) Replay(frame wire.Frame) {
	if last := s.lastWriter(); last != 0 && last != frame.Cluster() {
		s.Succeed(frame.Cluster(), s.Membership)
		keptKeys := false                             // The releases that wrote no wire.Rescued did not.
		_ = frame.Stored(func(command wire.Command) { // Apply says so if it cannot be decoded.
			_, isRescued := command.(*wire.Rescued)
			keptKeys = keptKeys || isRescued
		})
		if !keptKeys {
			s.Clients.RetireAll(wire.IsIdempotencyID)
		}
	}
	s.Apply(frame, func(string) {})
}

// UndoSeed takes back the leap, if this is the state from which the cluster began. Replay makes it again at the cluster's
// first frame. If that never came, the cluster has left no trace in the log, so it must leave none in the state.
func (s *State) UndoSeed(cluster wire.ClusterID) {
	if last := s.lastWriter(); last != 0 && last != cluster {
		s.Issued -= leapOf(cluster)
	}
}
