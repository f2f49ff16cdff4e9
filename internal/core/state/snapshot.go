package state

import (
	"encoding/binary"
	"fmt"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/removals"
	"tideline/internal/core/state/spending"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

// headerBytes begin the encoded state, which is both a checkpoint's content and what a snapshot sends:
//
//	+-----+---------+---------+----------+---------+---------+--------+-----------+--------+---------------+-------+---------+------+
//	| CRC | version | summary | accounts | streams | clients | topics | producers | groups | older streams | bases | cursors | txns |
//	+-----+---------+---------+----------+---------+---------+--------+-----------+--------+---------------+-------+---------+------+
//
// The CRC and version take four little-endian bytes each. The rest follows the Fields methods in this file, and ends with any later parts.
// The version is the Format that the log had reached.
const headerBytes = 8

// Format is the cluster's. Whatever the release before could not read, or would apply otherwise, must wait for it.
func (s *Summary) Format() wire.Format { return max(s.format, wire.BaseFormat) }

func (s *Summary) raiseFormat(format wire.Format) {
	if format > s.Format() {
		s.format = format
	}
}

// Snapshot is the state as it once was. Any thread may use it while the state moves on.
type Snapshot struct {
	Summary
	streams  table.Frozen[streams.Row]
	older    table.Frozen[streams.Row]
	bases    table.Frozen[packs.Base]
	parts    [partCount]parts.Frozen
	accounts []quota.Account
	lasting  removals.Lasting
	withheld txns.Withheld

	authorship spending.Authorship

	isCanonical bool
}

// Freeze takes a snapshot, cheaply.
func (s *State) Freeze() *Snapshot {
	assert.That(!s.IsHalfApplied(), "a snapshot holds only whole frames")
	return &Snapshot{
		Summary: s.Summary, accounts: s.accounts.Freeze(), streams: s.Streams.Young.Freeze(), older: s.Streams.Older.Freeze(),
		bases: s.bases.Freeze(), parts: s.freezeParts(), lasting: s.Removals.Lasting.Freeze(),
		authorship: s.authorship.Freeze(), withheld: s.Withheld.Freeze(),
	}
}

// Encode takes time in proportion to the state, so it belongs in a job.
func (s *Snapshot) Encode() []byte {
	size := s.streams.Size() + s.older.Size() + s.bases.Size()
	for _, part := range s.parts {
		size += part.Size()
	}
	data := wire.MarshalVersion(make([]byte, headerBytes, headerBytes+size+size/8), s.Format(), s)
	binary.LittleEndian.PutUint32(data[4:], uint32(s.Format()))
	binary.LittleEndian.PutUint32(data, wire.Checksum(data[4:]))
	return data
}

// Decode reads what Encode wrote. The state refers to the data, which must never change.
func Decode(data []byte) (*State, error) {
	if len(data) < headerBytes || binary.LittleEndian.Uint32(data) != wire.Checksum(data[4:]) {
		return nil, fmt.Errorf("%w: the state's checksum does not match", wire.ErrMalformed)
	}
	version := binary.LittleEndian.Uint32(data[4:])
	if version < oldestVersion || wire.Format(version) > wire.NewestFormat {
		return nil, &wire.VersionError{Format: "state", Found: version, Known: uint32(wire.NewestFormat)}
	}
	s := New(wire.Membership{})
	s.raiseFormat(wire.Format(version))
	if err := wire.UnmarshalVersion(data[headerBytes:], wire.Format(version), decoded{s, version}); err != nil {
		return nil, fmt.Errorf("%w: the state does not parse", err)
	}
	if version < 4 {
		s.inherit(false)
	}
	if s.Cleaning.Expired > 0 {
		s.Removals.NoteExpiry(s.LogID.End)
	}
	return s, nil
}

// DecodePrefix reads a state that other bytes follow, and whose end only its checksum shows. It returns nil if there is none.
func DecodePrefix(data []byte) *State {
	sum := uint32(0)
	for end := 5; end <= len(data); end++ {
		if sum = wire.ExtendChecksum(sum, data[end-1:end]); sum != binary.LittleEndian.Uint32(data) {
			continue
		}
		if s, err := Decode(data[:end]); err == nil {
			return s
		}
	}
	return nil
}

// Fields lists the snapshot's fields for encoding.
func (s *Snapshot) Fields(c *wire.Codec) {
	s.code(c, uint32(s.Format()))
	wire.List(c, &s.accounts)
	s.streams.Encode(c)
	s.encodeParts(c, 0, firstParts)
	s.older.Encode(c)
	s.bases.Encode(c)
	s.encodeParts(c, firstParts, middleParts)
	if s.inherited.Fields(c); c.Since(6) {
		s.lasting.Fields(c)
		s.authorship.Fields(c)
	}
	if c.Since(7) {
		s.withheld.Fields(c)
	}
	s.encodeParts(c, middleParts, partCount)
}

// decoded is a state that is being read from some version of the encoding.
type decoded struct {
	*State
	version uint32
}

func (s decoded) Fields(c *wire.Codec) {
	s.code(c, s.version)
	if s.version < 5 {
		s.migrateTables(c)
		return
	}
	s.accounts.Decode(c)
	s.Streams.Young.Adopt(c, func(row *streams.Row) { s.Streams.SurplusPointers += streams.Surplus(&row.Tree) })
	s.decodeParts(c, 0, firstParts)
	s.Streams.Older.Adopt(c, func(*streams.Row) {})
	s.bases.Decode(c, func(*packs.Base) {})
	s.decodeParts(c, firstParts, middleParts)
	if s.inherited.Fields(c); c.Since(6) {
		s.Removals.Lasting.Fields(c)
		s.authorship.Fields(c)
	}
	if c.Since(7) {
		s.Withheld.Fields(c)
	}
	s.decodeParts(c, middleParts, partCount)
}

func (s *Summary) code(c *wire.Codec, version uint32) {
	if s.LogID.Fields(c); c.Decoding() {
		s.Precedents.Horizon = s.LogID
	}
	wire.List(c, (*[]wire.TermStart)(&s.History))
	s.Membership.Fields(c)
	s.Whole.Fields(c)
	if c.Since(8) {
		s.Releases.Fields(c)
	}
	wire.Uint(c, &s.Issued)
	wire.Uint(c, &s.Forgotten)
	if version >= 3 {
		s.Runs.Fields(c)
		s.Hashes.Tree.Fields(c)
		s.Sizes.Fields(c)
		wire.List(c, (*[]wire.Span)(&s.GivenUp))
		wire.Uint(c, &s.ArchiveID)
		wire.List(c, (*[]wire.Consent)(&s.Consents))
		s.codeDigest(c)
	}
	if version >= 4 {
		s.Hashes.Earlier.Fields(c)
		wire.List(c, &s.Hashes.Exceptions)
	}
	wire.Uint(c, &s.Archived)
	wire.Uint(c, &s.Deleted)
	wire.Uint(c, &s.Unconfirmed)
	s.clock.Code(c, version)
	if c.Since(9) {
		s.Hindsight.Fields(c)
	}
	if version >= 5 {
		s.fieldsOfVersion5(c)
	} else if c.Decoding() {
		s.Cleaning.Expired = s.Deleted
	}
	if version >= 6 {
		s.receipts.Fields(c)
		wire.List(c, (*[]wire.Rescue)(&s.Rescues))
	}
	if version >= 7 {
		s.Hashes.CodeRecent(c)
	}
	if c.Since(9) {
		s.Cleaning.Erasures.Blanking.Fields(c)
		wire.List(c, &s.Hashes.Amendments)
	}
}

// fieldsOfVersion5 are zero in the state of an older release.
func (s *Summary) fieldsOfVersion5(c *wire.Codec) {
	s.Scrub.Fields(c)
	s.Succession.code(c)
	s.Milestones.Code(c)
	s.Disks.Fields(c)
	s.Users.Fields(c)
	s.Coordinators.Fields(c)
	wire.List(c, (*[]wire.ArchiveTerms)(&s.ArchiveTerms))
	wire.Uint(c, &s.cursorChanges)
	wire.Uint(c, &s.txnChanges)
	s.Cleaning.Fields(c)
	if s.Cold.Fields(c); c.Since(6) {
		wire.List(c, (*[]wire.ErasureLeap)(&s.ErasureNumbers))
		wire.Uint(c, &s.offsetDrops)
	}
	if c.Since(7) {
		s.RelayRoll.Fields(c)
	}
}
