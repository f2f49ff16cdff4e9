package streams

import (
	"encoding/binary"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// Row is a stream's row. Replicas build files of these and compare them, so its bytes must follow from the log alone.
type Row struct {
	index.Tree
	Life
}

// Life is the part of a row that appends leave alone. With no user and no trim it takes one byte.
type Life struct {
	// Owner is charged for the row. Releases before state version 5 did not record one, and their streams pass for the anonymous user's.
	Owner string
	Start wire.Offset // The entries before this have been trimmed.
	Tally wire.Tally

	// These are from its latest deletion, if it implied a topic: where it ended, and what tells the next topic from that one.
	DeletedAt wire.Offset
	Birth     wire.Birth

	Closed bool // It takes no more appends, for good.
	// The next append clears these two.
	Deleted bool // A user has removed all of its entries, and no condition on it holds.
	Expired bool // Retention has, and its index is forgotten.

	Shelved parts.Shelved // If it is not empty, the row is no stream's. See package shelf.
}

// The flags with which an encoded row begins.
const (
	isClosed = 1 << iota
	isDeleted
	IsExpired
	hasOwner
	hasStart
	IsShelf
	hasBirth
)

func (s *Row) Fields(c *wire.Codec) {
	s.Life.Fields(c)
	s.Tree.Fields(c)
}

// FieldsV4 reads a row that was only its index.
func (s *Row) FieldsV4(c *wire.Codec) { s.Tree.Fields(c) }

func (l *Life) Fields(c *wire.Codec) {
	var flags uint8
	if c.Decoding() {
		wire.Uint(c, &flags)
		*l = Life{Closed: flags&isClosed != 0, Deleted: flags&isDeleted != 0, Expired: flags&IsExpired != 0}
	} else {
		flags = l.flags()
		wire.Uint(c, &flags)
	}
	if flags&hasOwner != 0 {
		c.Text(&l.Owner)
	}
	if flags&IsShelf != 0 {
		c.Text((*string)(&l.Shelved))
	}
	if flags&hasStart != 0 {
		wire.Uint(c, &l.Start)
		l.Tally.Fields(c)
	}
	if flags&hasBirth != 0 {
		wire.Uint(c, &l.DeletedAt)
		wire.Uint(c, &l.Birth)
	}
}

func (l *Life) flags() (flags uint8) {
	if *l == (Life{}) {
		return 0
	}
	for bit, isSet := range [...]bool{l.Closed, l.Deleted, l.Expired, l.Owner != "", l.Start > 0, l.Shelved != "", l.Birth != 0} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return flags
}

// IsVacant reports whether the row is kept only so that its name's offsets are never used again.
func (l *Life) IsVacant() bool { return l.Deleted || l.Expired }

func (l *Life) HasEnded() bool { return l.Closed || l.IsVacant() }

const expiredStreamBytes = 32

func (l *Life) Charge(name string) quota.Usage {
	charge := quota.StreamCharge(name)
	if l.HasEnded() {
		charge[quota.StreamCount] = 0
	}
	if l.Expired {
		charge[quota.StreamBytes] -= quota.StreamRowBytes - expiredStreamBytes
	}
	return charge
}

// Encoded is a row's value, as stream.Fields writes it. Nil stands for no row.
type Encoded []byte

// split returns the encoded life and index.
func (e Encoded) split() ([]byte, index.Encoded) {
	at := 1
	if e[0]&(hasStart|IsShelf|hasBirth) != 0 {
		var c wire.Codec
		c.StartDecoding(e)
		new(Life).Fields(&c)
		at = len(e) - len(c.Rest())
	} else if e[0]&hasOwner != 0 {
		length, lengthBytes := binary.Uvarint(e[at:])
		at += lengthBytes + int(length)
	}
	return e[:at], index.Encoded(e[at:])
}

func (e Encoded) Head() index.Head {
	if e == nil {
		return index.Head{}
	}
	_, tree := e.split()
	return tree.Head()
}

func (e Encoded) Life() (l Life) {
	if e != nil && e[0] != 0 {
		var c wire.Codec
		c.StartDecoding(e)
		l.Fields(&c)
	}
	return l
}

func (e Encoded) Decode() (row Row) {
	if e != nil {
		var c wire.Codec
		c.StartDecoding(e)
		row.Fields(&c)
	}
	return row
}

// RowPointers is how many loose pointers any stream may keep. To pack fewer would save nothing, since the block needs a
// pointer too. Only those beyond are surplus, and count toward parts.Limits.LoosePointers.
const RowPointers = 3

func Surplus(tree *index.Tree) int { return max(tree.Loose()-RowPointers, 0) }

func (s *Row) HasOutlived(floor wire.Position) bool { return !s.Expired && s.LiesBefore(floor) }
