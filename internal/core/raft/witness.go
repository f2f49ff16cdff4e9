package raft

import (
	"bytes"
	"time"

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

// Proofs makes and checks them.
type Proofs struct {
	*Node
	key         wire.ProofKey // Zero on a relay, and on a replica that has not heard it yet.
	latest      wire.CommitProof
	nextAlarmAt time.Duration
}

// Key is the key that this replica should save.
func (p *Proofs) Key() wire.ProofKey { return p.key }

// learnKey takes a peer's key. Two leaders may each have made one before hearing of the other's, and the lower prevails.
func (p *Proofs) learnKey(key wire.ProofKey) {
	isLower := bytes.Compare(key[:], p.key[:]) < 0
	if !key.IsZero() && (p.key.IsZero() || isLower) {
		p.key, p.latest = key, ""
	}
}

func (p *Proofs) reportOtherGeneration(peer wire.NodeID, generation uint32) {
	if p.now < p.nextAlarmAt {
		return
	}
	p.nextAlarmAt = p.now + alarmInterval
	p.board.Warn(notice.KeysDiffer, "proof_key_generation is %d here and %d on replica %d. Until they agree, each ignores the "+
		"other's witnesses. Set the higher number on every replica, and restart those that had the lower",
		p.config.KeyGeneration, generation, peer)
}

// ensureKey gives a new leader a key if no replica has told it of one.
func (p *Proofs) ensureKey() {
	if p.key.IsZero() {
		p.key = p.config.FreshProofKey
	}
}

// Latest is the latest proof that this node has or can make. A replica makes at most one for each commit position.
func (p *Proofs) Latest() wire.CommitProof {
	isStale := p.log.Commit().End > p.latest.Commit().End
	if isStale && !p.key.IsZero() {
		logSummary := p.log.logSummary()
		p.latest = p.key.Prove(p.config.Cluster, &logSummary)
	}
	return p.latest
}

// trust takes in a proof from another replica, which needs no checking.
func (p *Proofs) trust(proof wire.CommitProof) {
	if proof.Supersedes(p.latest) {
		p.latest = proof
	}
	if proof.Commit().End > max(p.log.Commit().End, p.Evidence.furthest.Commit.End) {
		logSummary := proof.LogSummary()
		p.Evidence.Record(&logSummary)
	}
}

// keepProof takes in a proof from a replica or from the relay's source. It must come before the frames that it covers are
// stored, so that after a power cut the relay can prove all that it holds.
func (r *copier) keepProof(proof wire.CommitProof) {
	if proof.Supersedes(r.Proofs.latest) {
		r.Proofs.latest = proof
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
func (p *Proofs) HearWitness(proof wire.CommitProof) Testimony {
	claim := proof.Commit()
	if claim.End <= p.log.Commit().End && p.log.Passes(claim) {
		return Heard
	}
	if !p.key.Verifies(p.config.Cluster, proof) {
		// A replica that has not been admitted may have a key that has since been replaced.
		hasCurrentKey := !p.key.IsZero() && p.hard.Standing == wire.Proven && p.Leader() != 0
		if hasCurrentKey {
			return False
		}
		return Heard
	}
	logSummary := proof.LogSummary()
	p.Evidence.Record(&logSummary)
	if p.Evidence.hasForkedFrom(&logSummary) {
		return Forked
	}
	return Heard
}
