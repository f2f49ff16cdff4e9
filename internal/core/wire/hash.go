package wire

import "crypto/sha256"

// Hash is a SHA-256 hash. A CRC detects accidents, and a Hash also detects deliberate edits. Zero means "none".
type Hash [sha256.Size]byte

// HashOf hashes the parts as if they were joined.
func HashOf(parts ...[]byte) Hash {
	hasher := sha256.New()
	for _, part := range parts {
		hasher.Write(part)
	}
	return Hash(hasher.Sum(nil))
}

// IsZero reports whether there is no hash.
func (h Hash) IsZero() bool { return h == Hash{} }

// Fields codes the hash as its 32 bytes.
func (h *Hash) Fields(c *Codec) {
	if c.decoding {
		copy(h[:], c.take(len(h)))
	} else {
		c.Verbatim(h[:])
	}
}

// ArchivedSegment records that the archive holds a verified copy of the next segment, and what that copy hashes to.
type ArchivedSegment struct {
	Segment Segment
	Hash    Hash // Of the segment's list of block hashes. See package hashtree.

	// StateHash is the hash of the encoded state that was uploaded with the segment, or zero if none was.
	StateHash Hash
	StateEnd  Position // Where the log ended in that state.
}

func (*ArchivedSegment) commandTag() uint8 { return tagArchivedSegment }

func (a *ArchivedSegment) Fields(c *Codec) {
	Uint(c, &a.Segment)
	a.Hash.Fields(c)
	a.StateHash.Fields(c)
	Uint(c, &a.StateEnd)
}

// Rehash records the hash of a segment that is archived already: one that had none, or one of which a part has since been
// given up. The replica that computed it sends it to the leader as a body.
type Rehash struct {
	Segment Segment
	Hash    Hash // Zero if a segment that had none is damaged, and stays without.
	InTree  Hash // The hash that was first recorded, if any. It is the same as Hash if the segment is hashed before its turn.
	// GivenUpBytes is how much of the segment was given up when the hash was computed.
	GivenUpBytes uint64
}

const tagRehash, tagRehashBody = 35, 43

func (*Rehash) commandTag() uint8 { return tagRehash }
func (*Rehash) bodyTag() uint8    { return tagRehashBody }

func (r *Rehash) Fields(c *Codec) {
	Uint(c, &r.Segment)
	r.Hash.Fields(c)
	r.InTree.Fields(c)
	Uint(c, &r.GivenUpBytes)
}
