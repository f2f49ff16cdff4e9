package raft

import (
	"bytes"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// After a rollback, a client or a relay may be the only one within reach that knows of the lost frames. But neither can be
// believed: a claim of frames that never existed would stop every election. So replicas hand out a wire.CommitProof with
// whatever they tell of a commit. Its holder is a witness, and shows it to every replica that it calls on. A proof that
// verifies is evidence like any other (see evidence.go), and one that does not is ignored.
//
// The first leader makes the key. Replicas pass it on in their peer statuses and save it in their anchors. It is never in the
// data directory, because relays and backups have that. journal/witnesses.md has the reasons.
//
// A thief of the key could plant false evidence. So the operator can raise Config.KeyGeneration, and replicas then take neither
// a key nor passed-on evidence from any other generation.

// proofs is a node's part in that.
type proofs struct {
	key    wire.ProofKey // Zero on a relay, and on a replica that has not heard it yet.
	latest wire.CommitProof
}

// ProofKey is the key that this replica should save.
func (n *Node) ProofKey() wire.ProofKey { return n.proofs.key }

// learnProofKey takes a peer's key. Two leaders may each have made one before hearing of the other's, and the lower prevails.
func (n *Node) learnProofKey(key wire.ProofKey) {
	isLower := bytes.Compare(key[:], n.proofs.key[:]) < 0
	if !key.IsZero() && (n.proofs.key.IsZero() || isLower) {
		n.proofs = proofs{key: key}
	}
}

func (n *Node) reportOtherGeneration(peer wire.NodeID, generation uint32) {
	if n.now < n.nextKeyAlarmAt {
		return
	}
	n.nextKeyAlarmAt = n.now + alarmInterval
	n.board.Warn(notice.KeysDiffer, "proof_key_generation is %d here and %d on replica %d. Until they agree, each ignores the "+
		"other's witnesses. Set the higher number on every replica, and restart those that had the lower",
		n.config.KeyGeneration, generation, peer)
}

// ensureProofKey gives a new leader a key if no replica has told it of one.
func (n *Node) ensureProofKey() {
	if n.proofs.key.IsZero() {
		n.proofs.key = n.config.FreshProofKey
	}
}

// CommitProof is the latest proof that this node has or can make. A replica makes at most one for each commit position.
func (n *Node) CommitProof() wire.CommitProof {
	isStale := n.log.Commit().End > n.proofs.latest.Commit().End
	if isStale && !n.proofs.key.IsZero() {
		logSummary := n.log.logSummary()
		n.proofs.latest = n.proofs.key.Prove(n.config.Cluster, &logSummary)
	}
	return n.proofs.latest
}

// TakeEvidence takes in whatever a message from another replica says of commits. That is true whichever run or term the
// message was meant for. Receive calls it, so it is needed only for an envelope that is held back.
func (n *Node) TakeEvidence(envelope *wire.Envelope) {
	if envelope.From.IsRelay() || n.config.ID.IsRelay() {
		return
	}
	switch body := envelope.Body.(type) {
	case *wire.Heartbeat:
		n.trustProof(body.Proof)
	case *wire.Replicate:
		n.trustProof(body.Proof)
	case *wire.Forwarded:
		n.trustProof(body.Proof)
	case *wire.VoteRequest:
		n.RecordEvidence(&body.LogSummary)
	}
}

// trustProof takes in a proof from another replica, which needs no checking.
func (n *Node) trustProof(proof wire.CommitProof) {
	if proof.Supersedes(n.proofs.latest) {
		n.proofs.latest = proof
	}
	if proof.Commit().End > max(n.log.Commit().End, n.evidence.Commit.End) {
		logSummary := proof.LogSummary()
		n.RecordEvidence(&logSummary)
	}
}

// keepProof takes in a proof from a replica or from the relay's source. It must come before the frames that it covers are
// stored, so that after a power cut the relay can prove all that it holds.
func (r *copier) keepProof(proof wire.CommitProof) {
	if proof.Supersedes(r.proofs.latest) {
		r.proofs.latest = proof
		r.storage.SaveProof(proof)
	}
}

// Testimony is what a replica makes of a witness's proof.
type Testimony uint8

const (
	// Heard is a proof that adds nothing, or is now evidence, or that this replica cannot judge.
	Heard Testimony = iota
	// False is one that does not verify. Its bearer should drop it, or it would keep out the true ones.
	False
	// Forked is a true proof of a history other than the one that this replica has committed.
	Forked
)

// HearWitness takes in a proof from a client or a relay.
func (n *Node) HearWitness(proof wire.CommitProof) Testimony {
	claim := proof.Commit()
	if claim.End <= n.log.Commit().End && n.log.Passes(claim) {
		return Heard
	}
	if !n.proofs.key.Verifies(n.config.Cluster, proof) {
		// A replica that has not been admitted may have a key that has since been replaced.
		hasCurrentKey := !n.proofs.key.IsZero() && n.hard.Standing == wire.Proven && n.Leader() != 0
		if hasCurrentKey {
			return False
		}
		return Heard
	}
	logSummary := proof.LogSummary()
	n.RecordEvidence(&logSummary)
	if n.hasForkedFrom(&logSummary) {
		return Forked
	}
	return Heard
}
