package state

import (
	"tideline/internal/core/state/quota"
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
	explain := func(id quota.AccountID, charge quota.Usage) { s.accounts.Explain(c, id, charge) }
	s.streams.Convert(c, (*stream).fieldsV4, func(_ string, row *stream) { s.surplusPointers += surplusPointers(&row.Tree) })
	s.clients.Convert(c, (*client).Fields, func(id string, row *client) { explain(row.account, row.charge(id)) })
	s.Topics.Decode(c)
	s.producers.Convert(c, (*producer).fieldsV3, func(key string, row *producer) { explain(row.account, producerCharge(key)) })
	s.Groups.Decode(c)
	if s.version == 4 && len(c.Rest()) > 0 { // It is left out if there was no upgrade.
		s.inherited.Fields(c)
	}
}

// convertTables reads the tables of version 2, which had no accounts. Only issued IDs and producers name their users.
func (s decoded) convertTables(c *wire.Codec) {
	s.streams.Convert(c, (*stream).fieldsV4, func(name string, row *stream) {
		s.surplusPointers += surplusPointers(&row.Tree)
		s.accounts.Charge(quota.Anonymous, quota.StreamCharge(name))
	})
	s.clients.Convert(c, (*client).fieldsV2, func(id string, row *client) {
		if wire.IsIssued(id) {
			_, user := wire.SplitOwner(id)
			row.account = s.accounts.Open(user)
		}
		s.accounts.Charge(row.account, row.charge(id))
	})
	s.Topics.Decode(c)
	s.producers.Convert(c, (*producer).fieldsV2, func(key string, row *producer) {
		row.account = s.accounts.Open(parseProducerKey(key).Owner)
		s.accounts.Charge(row.account, producerCharge(key))
	})
	s.Groups.Decode(c)
}

// FieldsV2 decodes a row of version 2. Its digests covered the entries' times, so they cannot be compared with today's.
func (cl *client) fieldsV2(c *wire.Codec) {
	cl.commonFields(c)
	wire.Each(c, &cl.results, func(c *wire.Codec, s *saved) {
		*s = saved{}
		wire.Uint(c, &s.index)
		wire.Uint(c, &s.offset)
		wire.Uint(c, new(uint32))
	})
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
