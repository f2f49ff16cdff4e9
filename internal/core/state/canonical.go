package state

import "tideline/internal/core/wire"

// EncodeCanonical is Encode, except that every replica gives the same bytes for the same log. The archive needs that, since
// two replicas may upload one state, and the log records the hash of only one copy.
//
// Encode does not promise it. Rows of these tables are removed and their slots are reused, and a replica that has
// restarted has closed up its free slots. And a log from a6f969f has sizes only from some segment on, which 373dcb2 let differ
// between replicas. Not every such difference shows in a state, so an upgraded log also relies on store.StateCopyName.
func (s *Snapshot) EncodeCanonical() []byte {
	sorted := *s
	if s.SizedFrom() > 0 {
		sorted.Sizes = Sizes{}
	}
	sorted.Hashes.Recent = nil
	sorted.isCanonical = true
	return sorted.Encode()
}

// Gist hashes what a6f969f's states already said of the log and its streams. The replicas of an upgraded log agree on that,
// whichever checkpoints they came from, though their encoded states may differ.
func (s *Snapshot) Gist() wire.Hash { return wire.HashOf(wire.Marshal(nil, gist{s})) }

type gist struct{ *Snapshot }

func (g gist) Fields(c *wire.Codec) {
	g.code(c, oldestVersion)
	g.streams.Encode(c)
	g.older.Encode(c)
	g.Cold.Fields(c)
}
