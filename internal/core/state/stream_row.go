package state

import (
	"encoding/binary"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// stream is a stream's row. Replicas build files of these and compare them, so its bytes must follow from the log alone.
type stream struct {
	index.Tree
	life
}

// life is the part of a row that appends leave alone. With no user and no trim it takes one byte.
type life struct {
	// owner is charged for the row. Releases before state version 5 did not record one, and their streams pass for the anonymous user's.
	owner string
	start wire.Offset // The entries before this have been trimmed.
	tally wire.Tally

	// These are from its latest deletion, if it implied a topic: where it ended, and what tells the next topic from that one.
	deletedAt wire.Offset
	birth     wire.Birth

	closed bool // It takes no more appends, for good.
	// The next append clears these two.
	deleted bool // A user has removed all of its entries, and no condition on it holds.
	expired bool // Retention has, and its index is forgotten.

	shelved parts.Shelved // If it is not empty, the row is no stream's. See shelf.go.
}

// The flags with which an encoded row begins.
const (
	isClosed = 1 << iota
	isDeleted
	isExpired
	hasOwner
	hasStart
	isShelf
	hasBirth
)

func (s *stream) Fields(c *wire.Codec) {
	s.life.Fields(c)
	s.Tree.Fields(c)
}

// fieldsV4 reads a row that was only its index.
func (s *stream) fieldsV4(c *wire.Codec) { s.Tree.Fields(c) }

func (l *life) Fields(c *wire.Codec) {
	var flags uint8
	if c.Decoding() {
		wire.Uint(c, &flags)
		*l = life{closed: flags&isClosed != 0, deleted: flags&isDeleted != 0, expired: flags&isExpired != 0}
	} else {
		flags = l.flags()
		wire.Uint(c, &flags)
	}
	if flags&hasOwner != 0 {
		c.Text(&l.owner)
	}
	if flags&isShelf != 0 {
		c.Text((*string)(&l.shelved))
	}
	if flags&hasStart != 0 {
		wire.Uint(c, &l.start)
		l.tally.Fields(c)
	}
	if flags&hasBirth != 0 {
		wire.Uint(c, &l.deletedAt)
		wire.Uint(c, &l.birth)
	}
}

func (l *life) flags() (flags uint8) {
	if *l == (life{}) {
		return 0
	}
	for bit, isSet := range [...]bool{l.closed, l.deleted, l.expired, l.owner != "", l.start > 0, l.shelved != "", l.birth != 0} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return flags
}

// isVacant reports whether the row is kept only so that its name's offsets are never used again.
func (l *life) isVacant() bool { return l.deleted || l.expired }

func (l *life) hasEnded() bool { return l.closed || l.isVacant() }

const expiredStreamBytes = 32

func (l *life) charge(name string) quota.Usage {
	charge := quota.StreamCharge(name)
	if l.hasEnded() {
		charge[quota.StreamCount] = 0
	}
	if l.expired {
		charge[quota.StreamBytes] -= quota.StreamRowBytes - expiredStreamBytes
	}
	return charge
}

// encodedStream is a row's value, as stream.Fields writes it. Nil stands for no row.
type encodedStream []byte

// split returns the encoded life and index.
func (e encodedStream) split() ([]byte, index.Encoded) {
	at := 1
	if e[0]&(hasStart|isShelf|hasBirth) != 0 {
		var c wire.Codec
		c.StartDecoding(e)
		new(life).Fields(&c)
		at = len(e) - len(c.Rest())
	} else if e[0]&hasOwner != 0 {
		length, lengthBytes := binary.Uvarint(e[at:])
		at += lengthBytes + int(length)
	}
	return e[:at], index.Encoded(e[at:])
}

func (e encodedStream) head() index.Head {
	if e == nil {
		return index.Head{}
	}
	_, tree := e.split()
	return tree.Head()
}

func (e encodedStream) life() (l life) {
	if e != nil && e[0] != 0 {
		var c wire.Codec
		c.StartDecoding(e)
		l.Fields(&c)
	}
	return l
}

func (e encodedStream) decode() (row stream) {
	if e != nil {
		var c wire.Codec
		c.StartDecoding(e)
		row.Fields(&c)
	}
	return row
}
