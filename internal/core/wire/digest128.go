package wire

import "github.com/zeebo/xxh3"

// Digest128 identifies a frame or an envelope. Zero means that it is not known.
type Digest128 [16]byte

// IsZero reports whether the digest is unknown.
func (d Digest128) IsZero() bool { return d == Digest128{} }

// Contradicts reports whether both digests are known, and differ.
func (d Digest128) Contradicts(other Digest128) bool {
	return d != other && !d.IsZero() && !other.IsZero()
}

// Fields codes a digest as its bytes after a flag, or as the flag alone if it is zero.
func (d *Digest128) Fields(c *Codec) {
	known := !d.IsZero()
	switch c.Bool(&known); {
	case c.decoding && known:
		copy(d[:], c.take(len(d)))
	case c.decoding:
		*d = Digest128{}
	case known:
		c.Verbatim(d[:])
	}
}

// quickDigest is XXH3, which runs at the speed of a CRC. It rules out accidents, but whoever knows the seed can make a collision.
func quickDigest(data []byte, seed uint64) Digest128 { return xxh3.Hash128Seed(data, seed).Bytes() }
