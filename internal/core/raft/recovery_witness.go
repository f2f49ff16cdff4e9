package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// After a rollback, a client or a relay may be the only one within reach that knows of the lost frames. But neither can be
// believed: a claim of frames that never existed would stop every election. So replicas hand out a wire.CommitProof with
// whatever they tell of a commit. Its holder is a witness, and shows it to every replica that it calls on. A proof that
// verifies is evidence like any other (see recovery_evidence.go), and one that does not is ignored.
//
// The first leader makes the key. Replicas pass it on in their peer statuses and save it in their anchors. It is never in the
// data directory, because relays and backups have that. journal/decisions/recovery/witnesses.md has the reasons.
//
// A thief of the key could plant false evidence. So a leader replaces the key after each removal. Evidence that rests on a witness
// travels with its proof, and stands only while Proofs.believes that. See journal/bugs/recovery/S7-a-removed-anchor.md.
// For any other theft the operator can raise Config.KeyGeneration, and replicas then take neither a key nor passed-on evidence
// from any other generation.

// Proofs makes and checks them.
type Proofs struct {
	*Node
	keys        wire.ProofKeys // Zero on a relay, and on a replica that has not heard them yet.
	isBriefed   bool           // In this run it has had the keys from one that knows of their removals, and so evidence of those.
	latest      wire.CommitProof
	nextAlarmAt time.Duration
}

// Keys is what this replica should save.
func (p *Proofs) Keys() wire.ProofKeys { return p.keys }

func (p *Proofs) learnKeys(keys wire.ProofKeys) {
	if keys.Supersedes(p.keys) {
		p.keys, p.latest = keys, ""
	} else if p.isBriefed || keys != p.keys {
		return
	}
	p.isBriefed = true
	if p.mayBeForged(p.Evidence.testimony) {
		p.Evidence.forget()
	}
}

// mayBeForged reports whether a proof that some replica has believed could be the work of a removed replica's key.
func (p *Proofs) mayBeForged(proof wire.CommitProof) bool {
	return proof != "" && p.keys.Removals > 0 && !p.believes(proof)
}

// believes reports whether a proof was made with a key that counts here. A new key comes with evidence of the removal, which goes
// further than what the old key proved. But a restart may keep the key and lose the evidence. So until it is briefed again, a replica
// believes the keys that were replaced at the removals which its log lacks, as it would if it had missed the new key too.
func (p *Proofs) believes(proof wire.CommitProof) bool {
	return p.keys.Current.Verifies(p.config.Cluster, proof) ||
		!p.isBriefed && p.keys.Former.Verify(p.config.Cluster, proof, int(p.keys.Removals)-len(p.Removed()))
}

// keysFor is zero unless this replica knows of every removal that the keys follow, and the peer's is none of them.
func (p *Proofs) keysFor(peer wire.NodeID) wire.ProofKeys {
	if removed := p.Removed(); len(removed) < int(p.keys.Removals) || slices.Contains(removed, peer) {
		return wire.ProofKeys{}
	}
	return p.keys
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

// reviseKeys has a leader make a key, if no replica has told it of one, or if one has been removed since. Only an established
// leader knows of every removal. One that has removed itself leaves this to the next.
func (l *leader) reviseKeys() {
	keys, removed := &l.Proofs.keys, l.Removed()
	isExposed := int(keys.Removals) != len(removed) && l.established() && !slices.Contains(removed, l.config.ID)
	if keys.Current.IsZero() || isExposed {
		l.Proofs.learnKeys(keys.Replaced(l.config.FreshProofKey, uint32(len(removed))))
		l.Roster.statusDueAt = l.now
	}
}

// Latest is the latest proof that this node has or can make. A replica makes at most one for each commit position.
func (p *Proofs) Latest() wire.CommitProof {
	isStale := p.log.Commit().End > p.latest.Commit().End
	if isStale && !p.keys.Current.IsZero() {
		logSummary := p.log.logSummary()
		p.latest = p.keys.Prove(p.config.Cluster, &logSummary, p.log.commitTip().Digest)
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
		p.Evidence.RecordTip(proof.Tip())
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
	claim := proof.Tip()
	if claim.End <= p.log.Commit().End && !p.log.contradicts(claim) {
		return Heard
	}
	if !p.believes(proof) {
		if p.showsForkByFormerKey(proof) {
			return Forked
		}
		// A replica that has not been admitted may have a key that has since been replaced.
		hasCurrentKey := !p.keys.Current.IsZero() && p.hard.Standing == wire.Proven && p.Leader() != 0
		if hasCurrentKey {
			return False
		}
		return Heard
	}
	logSummary := proof.LogSummary()
	if p.showsFork(proof) {
		p.Evidence.reportFork(claim.LogID)
		return Forked
	}
	p.Evidence.record(&logSummary, proof)
	return Heard
}

func (p *Proofs) showsFork(proof wire.CommitProof) bool {
	return p.log.contradicts(proof.Tip()) || p.Evidence.hasForkedFrom(new(proof.LogSummary()))
}

// showsForkByFormerKey takes such a key's word only for a fork, which turns the bearer away and holds up nobody else.
func (p *Proofs) showsForkByFormerKey(proof wire.CommitProof) bool {
	const keysTried = 5 // Any client can have each tried on a false proof.
	if !p.showsFork(proof) || !p.keys.Former.Verify(p.config.Cluster, proof, keysTried) {
		return false
	}
	p.Evidence.reportFork(proof.Commit())
	return true
}
