package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/wire"
)

// oldestVersion is the oldest that is still read.
const oldestVersion = 2

// migrateTables reads the tables of an older version. Each row is encoded anew, so its Fields may ask wire.Codec.Since.
func (s decoded) migrateTables(c *wire.Codec) {
	if s.version == 2 {
		s.convertTables(c)
		return
	}
	s.accounts.Decode(c)
	// Streams were charged as StateBytes, and do not say to whom. So each user's are what the other rows leave over.
	for id := range s.accounts.List {
		held := s.accounts.List[id].Used[quota.StateBytes] - quota.AccountCharge(s.accounts.List[id].User)[quota.StateBytes]
		s.accounts.Charge(quota.AccountID(id), quota.Usage{quota.StateBytes: -held, quota.StreamBytes: held})
	}
	s.Streams.Young.Convert(c, (*streams.Row).FieldsV4, func(_ string, row *streams.Row) { s.Streams.SurplusPointers += streams.Surplus(&row.Tree) })
	s.decodeParts(c, 0, firstParts)
	if s.version == 4 && len(c.Rest()) > 0 { // It is left out if there was no upgrade.
		s.inherited.Fields(c)
	}
}

// convertTables reads the tables of version 2, which had no accounts. Only issued IDs and producers name their users.
func (s decoded) convertTables(c *wire.Codec) {
	s.Streams.Young.Convert(c, (*streams.Row).FieldsV4, func(name string, row *streams.Row) {
		s.Streams.SurplusPointers += streams.Surplus(&row.Tree)
		s.accounts.Charge(quota.Anonymous, quota.StreamCharge(name))
	})
	s.decodeParts(c, 0, firstParts)
}

// codeDigest allows for versions 3 and 4, which had the CRC of their last frame.
func (s *Summary) codeDigest(c *wire.Codec) {
	if c.Since(5) {
		s.Digest.Fields(c)
		return
	}
	var checksum uint32
	wire.Uint(c, &checksum)
	s.Digest = wire.DigestOfVersion1(checksum)
}
