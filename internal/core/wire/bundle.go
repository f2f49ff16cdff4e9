package wire

import "crypto/sha256"

// The bodies in this file carry writes from the node that took them (their proxy) to the leader, and the results back.
// Package proxy explains how they are used.

// Bundle is some writes that one proxy sends together: UserBundles, encoded one after another.
type Bundle []byte

// BundleID is the SHA-256 of a bundle. Every node computes it from the bytes that it received, so two nodes that hold
// a bundle with the same ID hold the same bytes, whatever the sender intended.
type BundleID [sha256.Size]byte

// ID reads every byte of the bundle.
func (b Bundle) ID() BundleID { return sha256.Sum256(b) }

// Add returns the bundle with one of a user's writes for each sender, from one on. The senders have the proxy's own IDs.
func (b Bundle) Add(writes *UserBundle, from int, senders []Sender) Bundle {
	return Marshal(b, writes.part(from, senders))
}

// AddOne is Add for a write by itself. An append must have passed its Check.
func (b Bundle) AddOne(write Write) Bundle { return Marshal(b, BundleOf(0, write)) }

// Forward asks the receiver to decide a bundle's writes.
type Forward struct {
	Number uint64 // Rises with each Forward, so that a repeated envelope cannot turn one try into two.
	Copied bool   // The proxy has sent every other node a BundleCopy, so a CompactFrame may refer to the bundle.
	Bundle Bundle
	// Probe, if not 0, makes this a follower's check of the leader's health, with no writes. It is when that was sent.
	Probe uint64

	opened *OpenedBundle
}

// OpenedBundle is a Forward's bundle, decoded and checked. The writes point into the bundle's bytes.
type OpenedBundle struct {
	ID    BundleID      // Zero unless the bundle was copied.
	Parts []*UserBundle // Empty if the bundle is malformed.
}

// MaxBundledWrites bounds the writes in one bundle, and the results in one Forwarded.
const MaxBundledWrites = 1024

// MaxBundleBytes bounds a bundle, apart from its last write. So decoding one takes little more memory than that write does.
const MaxBundleBytes = 2 << 20

// Open decodes the bundle, which came from the given node. It reads every byte and remembers its result, so that a connection's own
// thread can call it first and spare the replica's.
func (f *Forward) Open(from NodeID) *OpenedBundle {
	if f.opened != nil {
		return f.opened
	}
	f.opened = &OpenedBundle{Parts: f.Bundle.decode(from)}
	// Check may correct a batch in place. An honest proxy has already done that. We hash afterwards, so that if the bytes
	// did change here, the ID no longer names the copies that other nodes hold.
	if f.Copied {
		f.opened.ID = f.Bundle.ID()
		for _, part := range f.opened.Parts {
			part.SetCopy(&f.opened.ID)
		}
	}
	return f.opened
}

func (b Bundle) decode(from NodeID) (parts []*UserBundle) {
	c := Codec{data: b, decoding: true, maxElements: MaxMessageBytes / BatchHeaderBytes}
	for writes := 0; c.remaining() > 0; {
		c.Require(c.at <= MaxBundleBytes)
		part := new(UserBundle)
		part.Fields(&c)
		writes += part.Len()
		if c.failed || writes > MaxBundledWrites || !part.weighDecoded(from) {
			return nil
		}
		parts = append(parts, part)
	}
	return parts
}

// Forwarded carries results back to the proxy. Each has the proxy's number for its write as its ID.
type Forwarded struct {
	Results []Result
	Proof   CommitProof // Of what the results say is saved.
	Probe   uint64      // If not 0, this answers that probe, and has no results.

	overtakes bool
}

// Overtake keeps the message off the lane that frames take. It is only the sender's choice, and is not encoded.
func (f *Forwarded) Overtake() { f.overtakes = true }

// BundleCopy gives a node a bundle's bytes ahead of the CompactFrame that will refer to them. It asks for nothing, and
// is not addressed to any one run of the receiver.
type BundleCopy struct {
	Bundle Bundle
	PassOn bool // The receiver is to copy it to the other followers in its zone.

	id     BundleID
	hashed bool
}

// ID is the bundle's ID. Like Forward.Open, it does the work only once.
func (b *BundleCopy) ID() BundleID {
	if !b.hashed {
		b.id = b.Bundle.ID()
		b.hashed = true
	}
	return b.id
}

func (f *Forward) Fields(c *Codec) {
	Uint(c, &f.Number)
	c.Bool(&f.Copied)
	Uint(c, &f.Probe)
	c.Bytes((*[]byte)(&f.Bundle))
}

func (f *Forwarded) Fields(c *Codec) {
	List(c, &f.Results)
	f.Proof.Fields(c)
	Uint(c, &f.Probe)
}

func (b *BundleCopy) Fields(c *Codec) {
	c.Bool(&b.PassOn)
	c.Bytes((*[]byte)(&b.Bundle))
}

func (id *BundleID) Fields(c *Codec) {
	if c.decoding {
		copy(id[:], c.take(len(id)))
	} else {
		c.Verbatim(id[:])
	}
}
