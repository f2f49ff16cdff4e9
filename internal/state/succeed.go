package state

import "tideline/internal/wire"

// leastIssuedLeap is more client IDs than the lost part of any history can have handed out.
const leastIssuedLeap, leapSpread = 1 << 40, 1 << 48

// Succeed makes this the first state of a cluster that carries on from a dead one.
//
// Every issued client ID ends, since its holder may have been told of appends that are now lost. The count of issued
// IDs leaps, so that none which the lost history gave out is given out again. The leap depends on the new cluster,
// which keeps apart two clusters that carry on from the same one. Named IDs stay as they are.
func (s *State) Succeed(cluster wire.ClusterID, membership wire.Membership) {
	for slot := range s.clients.used {
		if id := s.clients.at(slot).name; wire.IsIssued(id) {
			s.retireClient(id, "")
		}
	}
	s.Issued += leastIssuedLeap + uint64(cluster)%leapSpread
	s.Membership = membership
}
