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
// raft/witness.go.
//
//	0      8     16
//	+------+-----+------------------------------+-----+
//	| term | end | the last terms, as a List   | MAC |
//	+------+-----+------------------------------+-----+
//
// The MAC is the first 16 bytes of an HMAC-SHA-256 of the cluster's ID and all that precedes it. A cluster that has had several keys
// adds one MAC for each of its latest ProofKeys that fit, the oldest first. The empty proof proves nothing.
type CommitProof string

// MaxCommitProofBytes is more than any true proof takes.
const MaxCommitProofBytes = 512

const proofMarkBytes, proofMACBytes = 16, 16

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
	Former  [formerProofKeys]ProofKey // The latest first.
	// Serial counts the replacements. Removals is how many replicas had been removed at the last.
	Serial, Removals uint32
}

// formerProofKeys is about as many MACs as a proof has room for.
const formerProofKeys = 16

// Replaced is the keys with a new current one, which nobody can tell from the others without the secret.
func (k ProofKeys) Replaced(secret ProofKey, removals uint32) ProofKeys {
	if !k.Current.IsZero() {
		copy(k.Former[1:], k.Former[:])
		k.Former[0] = k.Current
		k.Serial++
	}
	k.Current, k.Removals = ProofKey(secret.mac(0, binary.LittleEndian.AppendUint32(nil, k.Serial))), removals
	return k
}

// Supersedes reports whether these keys prevail. Two leaders may each have made one before hearing of the other's.
func (k ProofKeys) Supersedes(other ProofKeys) bool {
	if k.Current.IsZero() || other.Current.IsZero() {
		return !k.Current.IsZero()
	}
	return cmp.Or(cmp.Compare(k.Serial, other.Serial), cmp.Compare(k.Removals, other.Removals), bytes.Compare(other.Current[:], k.Current[:])) > 0
}

// Prove makes a proof with this key alone.
func (k ProofKey) Prove(cluster ClusterID, log *LogSummary) CommitProof {
	return ProofKeys{Current: k}.Prove(cluster, log)
}

// Prove makes a proof of the committed part of a log.
func (k ProofKeys) Prove(cluster ClusterID, log *LogSummary) CommitProof {
	var termStarts provenTermStarts
	for _, termStart := range log.TermStarts.Before(log.Commit.End) {
		termStarts = append(termStarts, TermStart{Term: termStart.Term, Start: termStart.Start}) // Nothing needs its cluster, which is long.
	}
	statement := make([]byte, 0, MaxCommitProofBytes)
	statement = binary.LittleEndian.AppendUint64(statement, uint64(log.Commit.Term))
	statement = binary.LittleEndian.AppendUint64(statement, uint64(log.Commit.End))
	statement = Marshal(statement, &termStarts)
	room := max(0, (MaxCommitProofBytes-len(statement))/proofMACBytes-1)
	for _, former := range slices.Backward(k.Former[:min(room, formerProofKeys)]) {
		if !former.IsZero() {
			statement = append(statement, former.mac(cluster, statement)...)
		}
	}
	return CommitProof(append(statement, k.Current.mac(cluster, statement)...))
}

// Verifies reports whether a proof was made with this key, for this cluster.
func (k ProofKey) Verifies(cluster ClusterID, proof CommitProof) bool {
	for tried := 0; tried <= formerProofKeys && !k.IsZero() && proof.hasAllParts(); tried++ {
		statement, mac := proof[:len(proof)-proofMACBytes], proof[len(proof)-proofMACBytes:]
		if hmac.Equal([]byte(mac), k.mac(cluster, []byte(statement))) {
			return true
		}
		proof = statement
	}
	return false
}

func (k ProofKey) mac(cluster ClusterID, statement []byte) []byte {
	hash := hmac.New(sha256.New, k[:])
	hash.Write(binary.LittleEndian.AppendUint64(nil, uint64(cluster)))
	hash.Write(statement)
	return hash.Sum(nil)[:proofMACBytes]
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
		return false // One leader wrote both.
	}
	one, another := p.LogSummary(), other.LogSummary()
	return one.HasForkedFrom(&another)
}

// LogSummary is the committed log that the proof claims. It is zero if the proof is malformed.
func (p CommitProof) LogSummary() LogSummary {
	if !p.hasAllParts() {
		return LogSummary{}
	}
	var termStarts provenTermStarts
	err := Unmarshal([]byte(p[proofMarkBytes:len(p)-proofMACBytes]), &termStarts)
	if err != nil {
		return LogSummary{}
	}
	return LogSummary{Last: p.Commit(), Commit: p.Commit(), TermStarts: History(termStarts)}
}

type provenTermStarts []TermStart

// Committed gives a client a proof of what it is being told, if a Ping asked for that. It answers no request.
type Committed struct{ Proof CommitProof }

const tagCommitted = 65

func (*Committed) messageTag() uint8 { return tagCommitted }

func (m *Committed) Fields(c *Codec) { m.Proof.Fields(c) }

func (r *provenTermStarts) Fields(c *Codec) {
	if List(c, (*[]TermStart)(r)); c.Decoding() {
		c.take(len(c.Rest()) / proofMACBytes * proofMACBytes) // Those of former keys.
	}
}

func (p *CommitProof) Fields(c *Codec) {
	c.Text((*string)(p))
	c.Require(len(*p) <= MaxCommitProofBytes)
}

func (k *ProofKeys) Fields(c *Codec) {
	k.Current.Fields(c)
	k.HistoryFields(c)
}

// HistoryFields codes all but the current key.
func (k *ProofKeys) HistoryFields(c *Codec) {
	Uint(c, &k.Serial)
	Uint(c, &k.Removals)
	for i := range min(k.Serial, formerProofKeys) {
		k.Former[i].Fields(c)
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
