package state

import (
	"tideline/internal/core/storage/index"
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
	s.accounts.decode(c)
	requireAccount := func(id accountID) { c.Require(int(id) < len(s.accounts.list)) }
	s.streams.convert(c, (*index.Tree).Fields, func(_ string, tree *index.Tree) { s.surplusPointers += surplusPointers(tree) })
	s.clients.convert(c, (*client).Fields, func(_ string, row *client) { requireAccount(row.account) })
	s.topics.convert(c, (*topic).Fields, func(_ string, row *topic) { requireAccount(row.account) })
	s.producers.convert(c, (*producer).fieldsV3, func(_ string, row *producer) { requireAccount(row.account) })
	s.groups.convert(c, (*group).Fields, func(_ string, row *group) { requireAccount(row.account) })
	if s.version == 4 && len(c.Rest()) > 0 { // It is left out if there was no upgrade.
		s.inherited.Fields(c)
	}
}

// convertTables reads the tables of version 2, which had no accounts. Only issued IDs and producers name their users.
func (s decoded) convertTables(c *wire.Codec) {
	s.streams.convert(c, (*index.Tree).Fields, func(name string, tree *index.Tree) {
		s.surplusPointers += surplusPointers(tree)
		s.accounts.charge(anonymous, streamCharge(name))
	})
	s.clients.convert(c, (*client).fieldsV2, func(id string, row *client) {
		if wire.IsIssued(id) {
			_, user := wire.SplitOwner(id)
			row.account = s.accounts.open(user)
		}
		s.accounts.charge(row.account, row.charge(id))
	})
	s.topics.convert(c, (*topic).fieldsV2, func(name string, row *topic) {
		s.accounts.charge(anonymous, topicCharge(name, row.Topic))
	})
	s.producers.convert(c, (*producer).fieldsV2, func(key string, row *producer) {
		row.account = s.accounts.open(parseProducerKey(key).Owner)
		s.accounts.charge(row.account, producerCharge(key))
	})
	s.groups.convert(c, (*group).fieldsV2, func(name string, row *group) { s.accounts.charge(anonymous, row.charge(name)) })
}

// fieldsV2 decodes a row of version 2. Its digests covered the entries' times, so they cannot be compared with today's.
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
