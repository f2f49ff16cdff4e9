package wire

// PlaceAfter is a voter's place in the line to succeed a leader, which goes round the IDs in order. Replicas and clients both go by
// it, so that clients can be connected to the next leader beforehand. It is only a preference.
func (id NodeID) PlaceAfter(leader NodeID) uint64 { return uint64(id) - uint64(leader) }
