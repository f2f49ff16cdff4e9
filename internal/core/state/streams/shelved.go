package streams

import (
	"strings"

	"tideline/internal/core/wire"
)

// ShelfMark begins the name of a row that is no stream's, but holds another part's. No other name may have a control character.
const ShelfMark = "\x01"

func IsShelfName(name string) bool { return strings.HasPrefix(name, ShelfMark) }

var Tombstone = wire.Marshal(nil, new(Row))

func isTombstone(name, value []byte) bool { return name[0] == ShelfMark[0] && value[0]&IsShelf == 0 }

// Shelved says what is on the shelf, so that most names which memory lacks need no search.
type Shelved struct {
	Named, Issued, Keys, Producers, Groups, Txns uint64
	// The highest numbers that have ever been shelved, and the highest of an ID that a rescue has ended there.
	HighestID, HighestProducer, EndedID uint64
	EndedTxnStep                        uint64 // The count of changes to transactions at the latest rescue.
}

func (s *Shelved) Fields(c *wire.Codec) {
	for _, number := range [...]*uint64{&s.Named, &s.Issued, &s.Producers, &s.Groups, &s.HighestID, &s.HighestProducer, &s.EndedID} {
		wire.Uint(c, number)
	}
	if c.Since(6) {
		wire.Uint(c, &s.Keys)
		wire.Uint(c, &s.Txns)
		wire.Uint(c, &s.EndedTxnStep)
	}
}

func (s *Shelved) Count() uint64 {
	return s.Named + s.Issued + s.Keys + s.Producers + s.Groups + s.Txns
}

func (s *Shelved) Clients(id string) *uint64 {
	if wire.IsIdempotencyID(id) {
		return &s.Keys
	}
	if wire.IsIssued(id) {
		return &s.Issued
	}
	return &s.Named
}

// LostEntries is the indexes that a restore gave up. See State.GiveUpTail.
type LostEntries struct{ First, End wire.Index }

func (l *LostEntries) Fields(c *wire.Codec) {
	wire.Uint(c, &l.First)
	wire.Uint(c, &l.End)
}
