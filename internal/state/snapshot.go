package state

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"tideline/internal/index"
	"tideline/internal/wire"
)

// Version is the version of the encoded state, which is both a checkpoint's content and what a snapshot sends:
//
//	+-----+---------+---------+---------+---------+--------+-----------+--------+
//	| CRC | version | summary | streams | clients | topics | producers | groups |
//	+-----+---------+---------+---------+---------+--------+-----------+--------+
//
// The CRC and version take four little-endian bytes each. The rest follows the Fields methods in this file.
const Version = 2

const headerBytes = 8

// Snapshot is the state as it once was. Any thread may use it while the state moves on.
type Snapshot struct {
	Summary
	streams   frozen[index.Tree]
	clients   frozen[client]
	topics    frozen[wire.Topic]
	producers frozen[producer]
	groups    frozen[wire.Group]
}

// Freeze takes a snapshot, cheaply.
func (s *State) Freeze() *Snapshot {
	return &Snapshot{s.Summary, s.streams.freeze(), s.clients.freeze(), s.topics.freeze(), s.producers.freeze(), s.groups.freeze()}
}

// Encode takes time in proportion to the state, so it belongs in a job.
func (s *Snapshot) Encode() []byte {
	const usualRowBytes = 40
	data := wire.Marshal(make([]byte, headerBytes, headerBytes+usualRowBytes*(s.streams.count+s.clients.count)), s)
	binary.LittleEndian.PutUint32(data[4:], Version)
	binary.LittleEndian.PutUint32(data, wire.Checksum(data[4:]))
	return data
}

// Decode reads what Encode wrote. The state refers to the data, which must not change, until all its rows have been used.
func Decode(data []byte) (*State, error) {
	if len(data) < headerBytes || binary.LittleEndian.Uint32(data) != wire.Checksum(data[4:]) {
		return nil, fmt.Errorf("%w: the state's checksum does not match", wire.ErrMalformed)
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != Version {
		return nil, &wire.VersionError{Format: "state", Found: version, Known: Version}
	}
	s := new(State)
	if err := wire.Unmarshal(data[headerBytes:], (*decoded)(s)); err != nil {
		return nil, fmt.Errorf("%w: the state does not parse", err)
	}
	for slot := range s.groups.used {
		group := &s.groups.at(slot).value
		group.Roster = bytes.Clone(group.Roster) // Or it would keep all of data in memory.
	}
	return s, nil
}

// Fields lists the snapshot's fields for encoding.
func (s *Snapshot) Fields(c *wire.Codec) {
	s.code(c)
	s.streams.encode(c, (*index.Tree).Fields)
	s.clients.encode(c, (*client).Fields)
	s.topics.encode(c, (*wire.Topic).Fields)
	s.producers.encode(c, (*producer).Fields)
	s.groups.encode(c, (*wire.Group).Fields)
}

type decoded State

func (s *decoded) Fields(c *wire.Codec) {
	s.code(c)
	s.streams.decode(c, (*index.Tree).Fields, func(_ []byte, tree *index.Tree) { s.loosePointers += tree.Loose() })
	s.clients.decode(c, (*client).Fields, func(id []byte, _ *client) {
		if bytes.HasPrefix(id, []byte(wire.IssuedPrefix)) {
			s.liveIssued++
		}
	})
	s.topics.decode(c, (*wire.Topic).Fields, func([]byte, *wire.Topic) {})
	s.producers.decode(c, (*producer).Fields, func([]byte, *producer) {})
	s.groups.decode(c, (*wire.Group).Fields, func([]byte, *wire.Group) {})
}

func (s *Summary) code(c *wire.Codec) {
	s.Mark.Fields(c)
	wire.List(c, (*[]wire.Reign)(&s.History))
	s.Membership.Fields(c)
	s.Whole.Fields(c)
	wire.Uint(c, &s.Issued)
	wire.Uint(c, &s.Forgotten)
	wire.Uint(c, &s.Archived)
	wire.Uint(c, &s.Deleted)
	wire.Uint(c, &s.Unconfirmed)
	s.clock.Fields(c)
}

func (cl *client) Fields(c *wire.Codec) {
	wire.Uint(c, &cl.last)
	c.Bool(&cl.retired)
	wire.Int(c, &cl.usedAt)
	wire.List(c, &cl.results)
}

func (s *saved) Fields(c *wire.Codec) {
	wire.Uint(c, &s.index)
	wire.Uint(c, &s.offset)
	wire.Uint(c, &s.digest)
}
