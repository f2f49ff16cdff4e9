package wire

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// CommitProof is a replica's statement that the log is committed up to a mark, in a form that only replicas can make or
// check. Clients and relays keep the latest that they were given, and show it to replicas, which makes them witnesses. See
// raft/recovery_witness.go.
//
//	0      8     16     17       33
//	+------+-----+------+--------+---------------------------+------+-----+
//	| term | end | 0xff | digest | the last terms, as a List | tags | MAC |
//	+------+-----+------+--------+---------------------------+------+-----+
//
// The MAC is the first 16 bytes of an HMAC-SHA-256 of the cluster's ID and all that precedes it. Each former key adds a tag, which
// covers what precedes the tags. A proof that 122d1224 saved lacks bytes 16 to 32, and has a whole MAC in the place of each tag.
// The empty proof proves nothing.
type CommitProof string

// MaxCommitProofBytes is more than any true proof takes.
const MaxCommitProofBytes = 2048

const (
	proofMarkBytes, proofTagBytes, proofMACBytes = 16, 8, 16
	proofTipBytes                                = proofMarkBytes + 1 + len(Digest128{})
	// digestFollows begins no list of terms, since those are short.
	digestFollows = 0xff
)

// ProofKey is the secret of a cluster's proofs. Only its replicas have it. The zero key is no key.
type ProofKey [16]byte

// IsZero reports whether there is no key.
func (k ProofKey) IsZero() bool { return k == ProofKey{} }

// String keeps the key out of logs and traces.
func (k ProofKey) String() string { return "(secret)" }

// ProofKeys is a cluster's key, and those that it has replaced. A removed replica leaves with all that it knew, so only the current
// one is believed. Proofs are made with the others too, for the sake of a machine that has been rolled back to when it had one of those.
type ProofKeys struct {
	Current ProofKey
	Former  FormerKeys
	// Serial counts the replacements. Removals is how many replicas had been removed when the keys were last revised.
	Serial, Removals uint32
}

// FormerKeys is keys end to end, the latest first. It is a string so that an anchor stays cheap to copy and compare.
type FormerKeys string

// MaxFormerKeys is about as many as an anchor has room for, and as many tags as a relay's manifest has.
const MaxFormerKeys = 200

// chainedKeys is how many former keys 122d1224 kept.
const chainedKeys = 16

// String keeps the keys out of logs and traces.
func (f FormerKeys) String() string { return "(secret)" }

func (f FormerKeys) count() int { return len(f) / len(ProofKey{}) }

func (f FormerKeys) at(index int) (key ProofKey) {
	copy(key[:], f[index*len(key):])
	return key
}

// Verify reports whether a proof was made with one of so many of the latest keys.
func (f FormerKeys) Verify(cluster ClusterID, proof CommitProof, latest int) bool {
	for index := range min(latest, f.count()) {
		if f.at(index).Verifies(cluster, proof) {
			return true
		}
	}
	return false
}

// Replaced is the keys with a new current one, which nobody can tell from the others without the secret. Once there is no room
// for another, the current one stays. To forget a key could lose entries, and to keep one only lets its thief stop the log.
func (k ProofKeys) Replaced(secret ProofKey, removals uint32) ProofKeys {
	if k.Removals = removals; k.Former.count() == MaxFormerKeys {
		return k
	}
	if !k.Current.IsZero() {
		k.Former = FormerKeys(k.Current[:]) + k.Former
		k.Serial++
	}
	k.Current = ProofKey(secret.mac(0, binary.LittleEndian.AppendUint32(nil, k.Serial)))
	return k
}

// Supersedes reports whether these keys prevail. Two leaders may each have made one before hearing of the other's.
func (k ProofKeys) Supersedes(other ProofKeys) bool {
	if k.Current.IsZero() || other.Current.IsZero() {
		return !k.Current.IsZero()
	}
	return cmp.Or(cmp.Compare(k.Serial, other.Serial), cmp.Compare(k.Removals, other.Removals), bytes.Compare(other.Current[:], k.Current[:])) > 0
}

// Prove makes a proof with this key alone, of a frame whose digest is not known.
func (k ProofKey) Prove(cluster ClusterID, log *LogSummary) CommitProof {
	return ProofKeys{Current: k}.Prove(cluster, log, Digest128{})
}

// Prove makes a proof of the committed part of a log, whose last frame has this digest.
func (k ProofKeys) Prove(cluster ClusterID, log *LogSummary, digest Digest128) CommitProof {
	var body proofBody
	for _, termStart := range log.TermStarts.Before(log.Commit.End) {
		body.termStarts = append(body.termStarts, TermStart{Term: termStart.Term, Start: termStart.Start}) // Nothing needs its cluster, which is long.
	}
	const statementBytes = 400
	proof := make([]byte, 0, statementBytes+k.Former.count()*proofTagBytes)
	proof = binary.LittleEndian.AppendUint64(proof, uint64(log.Commit.Term))
	proof = binary.LittleEndian.AppendUint64(proof, uint64(log.Commit.End))
	proof = Marshal(append(append(proof, digestFollows), digest[:]...), &body)
	if k.Former != "" {
		statement := hashOfStatement(cluster, proof)
		for index := range k.Former.count() {
			proof = binary.LittleEndian.AppendUint64(proof, k.Former.at(index).tag(statement))
		}
	}
	return CommitProof(append(proof, k.Current.mac(cluster, proof)...))
}

// Verifies reports whether a proof was made for this cluster with this key, as the current one or as a former one.
func (k ProofKey) Verifies(cluster ClusterID, proof CommitProof) bool {
	if k.IsZero() || !proof.hasAllParts() {
		return false
	}
	signed, mac := []byte(proof[:len(proof)-proofMACBytes]), proof[len(proof)-proofMACBytes:]
	if hmac.Equal([]byte(mac), k.mac(cluster, signed)) {
		return true
	}
	body, isWellFormed := proof.body()
	if !isWellFormed || len(body.tags) == 0 {
		return false
	}
	if !proof.hasDigest() { // Each MAC covers those before it.
		return len(body.tags) <= chainedKeys*proofMACBytes && k.Verifies(cluster, CommitProof(signed))
	}
	own := k.tag(hashOfStatement(cluster, signed[:len(signed)-len(body.tags)]))
	for tag := range slices.Chunk(body.tags, proofTagBytes) {
		if binary.LittleEndian.Uint64(tag) == own {
			return true
		}
	}
	return false
}

func proofContext(cluster ClusterID) []byte {
	return binary.LittleEndian.AppendUint64(nil, uint64(cluster))
}

func (k ProofKey) mac(cluster ClusterID, statement []byte) []byte {
	hash := hmac.New(sha256.New, k[:])
	hash.Write(proofContext(cluster))
	hash.Write(statement)
	return hash.Sum(nil)[:proofMACBytes]
}

func hashOfStatement(cluster ClusterID, statement []byte) [sha256.Size]byte {
	return sha256.Sum256(append(proofContext(cluster), statement...))
}

// tag is a MAC that takes one block of SHA-256. Its input has a fixed length, so it needs none of HMAC's padding.
func (k ProofKey) tag(statement [sha256.Size]byte) uint64 {
	var input [len(k) + len(statement)]byte
	copy(input[copy(input[:], k[:]):], statement[:])
	sum := sha256.Sum256(input[:])
	return binary.LittleEndian.Uint64(sum[:])
}

func (p CommitProof) hasDigest() bool {
	return len(p) > proofTipBytes+proofMACBytes && p[proofMarkBytes] == digestFollows
}

// Tip is the frame that the proof claims.
func (p CommitProof) Tip() Tip {
	tip := Tip{LogID: p.Commit()}
	if p.hasDigest() {
		copy(tip.Digest[:], p[proofMarkBytes+1:])
	}
	return tip
}

func (p CommitProof) hasAllParts() bool { return len(p) > proofMarkBytes+proofMACBytes }

// Commit is the mark that the proof claims. It is zero for the empty proof.
func (p CommitProof) Commit() LogID {
	if !p.hasAllParts() {
		return LogID{}
	}
	return LogID{
		Term: Term(binary.LittleEndian.Uint64([]byte(p[:8]))),
		End:  Position(binary.LittleEndian.Uint64([]byte(p[8:proofMarkBytes]))),
	}
}

// String shows only the claim, since the rest is not text.
func (p CommitProof) String() string { return p.Commit().String() }

// Supersedes reports whether a witness should keep this proof in place of another.
// The two tests differ only after a fork, when either may be what shows that the cluster has gone on.
func (p CommitProof) Supersedes(other CommitProof) bool {
	return p.Commit().End > other.Commit().End || p.Commit().Term > other.Commit().Term
}

// Contradicts reports whether two proofs claim histories that have forked. It needs no key.
func (p CommitProof) Contradicts(other CommitProof) bool {
	if p.Commit().Term == other.Commit().Term {
		// One leader wrote both, though it may have been reverted with its memory in between.
		return p.Commit() == other.Commit() && p.Tip().Digest.Contradicts(other.Tip().Digest)
	}
	one, another := p.LogSummary(), other.LogSummary()
	return one.HasForkedFrom(&another)
}

// LogSummary is the committed log that the proof claims. It is zero if the proof is malformed.
func (p CommitProof) LogSummary() LogSummary {
	body, isWellFormed := p.body()
	if !isWellFormed {
		return LogSummary{}
	}
	return LogSummary{Last: p.Commit(), Commit: p.Commit(), TermStarts: body.termStarts}
}

// proofBody lies between the tip and the MAC.
type proofBody struct {
	termStarts []TermStart
	tags       []byte
}

func (p CommitProof) body() (body proofBody, isWellFormed bool) {
	if !p.hasAllParts() {
		return body, false
	}
	from := proofMarkBytes
	if p.hasDigest() {
		from = proofTipBytes
	}
	err := Unmarshal([]byte(p[from:len(p)-proofMACBytes]), &body)
	return body, err == nil
}

// Committed gives a client a proof of what it is being told, if a Ping asked for that. It answers no request.
type Committed struct{ Proof CommitProof }

const tagCommitted = 65

func (*Committed) messageTag() uint8 { return tagCommitted }

func (m *Committed) Fields(c *Codec) { m.Proof.Fields(c) }

func (b *proofBody) Fields(c *Codec) {
	if List(c, &b.termStarts); c.Decoding() {
		b.tags = c.take(len(c.Rest()) / proofTagBytes * proofTagBytes)
	}
}

func (p *CommitProof) Fields(c *Codec) {
	c.Text((*string)(p))
	c.Require(len(*p) <= MaxCommitProofBytes)
}

func (k *ProofKeys) Fields(c *Codec) {
	k.Current.Fields(c)
	Uint(c, &k.Serial)
	Uint(c, &k.Removals)
	c.Text((*string)(&k.Former))
	c.Require(k.Former.count() <= MaxFormerKeys)
}

// HistoryFields codes for an anchor the counts, and as many former keys as 122d1224 kept there.
func (k *ProofKeys) HistoryFields(c *Codec) {
	Uint(c, &k.Serial)
	Uint(c, &k.Removals)
	for index := range int(min(k.Serial, chainedKeys)) {
		var key ProofKey
		if c.Decoding() {
			key.Fields(c)
			k.Former += FormerKeys(key[:])
		} else {
			key = k.Former.at(index)
			key.Fields(c)
		}
	}
}

// OldestFields codes the keys that HistoryFields leaves out, if there are any. Nothing may follow them.
func (k *ProofKeys) OldestFields(c *Codec) {
	const latestBytes = chainedKeys * len(ProofKey{})
	if c.Decoding() && c.More() {
		var oldest string
		c.Text(&oldest)
		k.Former += FormerKeys(oldest)
		c.Require(k.Former.count() <= MaxFormerKeys)
	} else if len(k.Former) > latestBytes {
		c.Text(new(string(k.Former[latestBytes:])))
	}
}

func (k *ProofKey) Fields(c *Codec) {
	coded := k[:]
	c.Bytes(&coded)
	c.Require(len(coded) == len(k))
	if c.Decoding() {
		copy(k[:], coded)
	}
}
