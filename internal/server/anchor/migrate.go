package anchor

import (
	"bytes"
	"encoding/binary"

	"tideline/internal/core/wire"
)

func isVersion1(data []byte) bool { return bytes.HasPrefix(data, []byte("TIDEANC1")) }

// decodeVersion1 reads a record of some length whose CRC is right. Behind it may be a vote, and a CRC of the record with that.
func decodeVersion1(data []byte, length int) (r record, err error) {
	err = wire.Unmarshal(data[headerBytes:length], (*version1)(&r))
	r.anchor.Voted = decodeVote(data, length)
	return r, err
}

type version1 record

func (r *version1) Fields(c *wire.Codec) {
	wire.Uint(c, &r.serial)
	wire.Uint(c, &r.owner.Cluster)
	wire.Uint(c, &r.owner.Node)
	wire.Uint(c, &r.anchor.ID)
	r.anchor.Reached.Fields(c)
	r.anchor.Held.Fields(c)
	c.Bool(&r.anchor.Removed)
	if len(c.Rest()) > 0 {
		r.anchor.ProofKeys.Current.Fields(c)
		wire.Uint(c, &r.anchor.KeyGeneration)
	}
}

// decodeVote returns the term behind a record of some length, or 0 if there is none.
func decodeVote(data []byte, length int) wire.Term {
	end := length + 8
	if end+4 > len(data) || binary.LittleEndian.Uint32(data[end:]) != wire.Checksum(data[:end]) {
		return 0
	}
	return wire.Term(binary.LittleEndian.Uint64(data[length:]))
}
