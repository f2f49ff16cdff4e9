package wire

import (
	"fmt"
	"math"
	"reflect"
	"testing"
)

func TestAProofVerifiesOnlyAsItWasMade(t *testing.T) {
	const cluster = 7
	key := ProofKey{1, 2, 3}
	commit := LogID{Term: 5, End: 3 * BlockBytes}
	log := LogSummary{
		Last: LogID{Term: 6, End: 4 * BlockBytes}, Commit: commit,
		TermStarts: History{{Term: 1}, {Term: 5, Start: BlockBytes}, {Term: 6, Start: commit.End}},
	}
	proof := key.Prove(cluster, &log)
	if !key.Verifies(cluster, proof) || !reflect.DeepEqual(proof.LogSummary(), log.Committed()) {
		t.Fatalf("a true proof was refused, or says %+v", proof.LogSummary())
	}
	if key.Verifies(cluster+1, proof) || (ProofKey{9}).Verifies(cluster, proof) {
		t.Error("a proof holds for another cluster, or another key")
	}
	var none ProofKey
	if none.Verifies(cluster, none.Prove(cluster, &log)) {
		t.Error("a replica that has no key believes a proof that anyone can make")
	}
	for at := range len(proof) {
		changed := []byte(proof)
		changed[at] ^= 1
		if key.Verifies(cluster, CommitProof(changed)) || key.Verifies(cluster, proof[:at]) {
			t.Errorf("a proof holds when it is changed or cut at byte %d", at)
		}
	}
}

func TestTheLargestProofIsWithinTheLimit(t *testing.T) {
	const termsInASummary = 16
	log := LogSummary{Commit: LogID{Term: math.MaxUint64, End: math.MaxUint64}}
	for range termsInASummary {
		log.TermStarts = append(log.TermStarts, TermStart{Cluster: math.MaxUint64, Term: math.MaxUint64, Start: math.MaxUint64 - 1})
	}
	if size := len(ProofKey{1}.Prove(1, &log)); size > MaxCommitProofBytes {
		t.Errorf("it has %d bytes", size)
	}
}

// A log summary has only the last few terms. Evidence from a lost history must still be seen to contradict a log that parted
// from it before those, or the cluster would wait for it for ever.
func TestAnOutlineLacksALaterTermBeforeItsReigns(t *testing.T) {
	end := LogID{Term: 30, End: 9 * BlockBytes}
	lost := LogSummary{Last: end, Commit: end, TermStarts: History{{Term: 30, Start: 8 * BlockBytes}}}
	if !lost.Lacks(LogID{Term: 5000, End: 2 * BlockBytes}) || lost.Lacks(LogID{Term: 29, End: 2 * BlockBytes}) {
		t.Error("it should lack a later term, and may have an earlier one")
	}
}

func keysAfter(removals uint32) (history []ProofKeys) {
	var keys ProofKeys
	for removed := range removals + 1 {
		keys = keys.Replaced(ProofKey{1}, removed)
		history = append(history, keys)
	}
	return history
}

func BenchmarkProve(b *testing.B) {
	end := LogID{Term: 30, End: 9 * BlockBytes}
	log := LogSummary{Last: end, Commit: end, TermStarts: History{{Term: 1}, {Term: 30, Start: 8 * BlockBytes}}}
	for _, removals := range []uint32{0, 16, MaxFormerKeys} {
		keys := keysAfter(removals)[removals]
		b.Run(fmt.Sprint(removals, " removals"), func(b *testing.B) {
			for b.Loop() {
				keys.Prove(1, &log, Digest128{1})
			}
		})
	}
}

func TestAMachineWithAFormerKeyVerifiesLaterProofsAndCannotMakeThem(t *testing.T) {
	tip := Tip{LogID{Term: math.MaxUint64, End: math.MaxUint64}, Digest128{1, 15: 2}}
	log := &LogSummary{Last: tip.LogID, Commit: tip.LogID}
	for range 16 {
		log.TermStarts = append(log.TermStarts, TermStart{Term: tip.Term, Start: tip.End - 1})
	}
	history := keysAfter(uint32(FirstRelay))
	var latest ProofKeys
	if err := Unmarshal(Marshal(nil, &history[FirstRelay]), &latest); err != nil || latest != history[FirstRelay] {
		t.Fatalf("the keys do not survive their encoding: %v", err)
	}
	proof := latest.Prove(1, log, tip.Digest)
	if len(proof) > MaxCommitProofBytes || len(proof.LogSummary().TermStarts) != 16 || proof.Tip() != tip {
		t.Errorf("the proof has %d bytes, and claims %v", len(proof), proof.LogSummary())
	}
	for removals, old := range history {
		stillCounts := latest.Current.Verifies(1, old.Prove(1, log, tip.Digest))
		if !old.Current.Verifies(1, proof) || old.Current.Verifies(2, proof) || removals < MaxFormerKeys && stillCounts || old.Supersedes(latest) {
			t.Errorf("key %d misjudges the latest proof, or still counts", removals)
		}
	}
	for at := range len(proof) - proofMACBytes - MaxFormerKeys*proofTagBytes {
		changed := []byte(proof)
		if changed[at] ^= 1; history[0].Current.Verifies(1, CommitProof(changed)) {
			t.Errorf("a former key believes a claim that is changed at byte %d", at)
		}
	}
}

func TestAProofThatWasSavedWithoutADigestStillCounts(t *testing.T) {
	key := ProofKey{1}
	statement := []byte{0: 5, 9: 0x30, 16: 1, 0, 5, 0}
	proof, commit := CommitProof(append(statement, key.mac(7, statement)...)), LogID{Term: 5, End: 0x3000}
	want := LogSummary{Last: commit, Commit: commit, TermStarts: History{{Term: 5}}}
	if !key.Verifies(7, proof) || proof.Tip() != (Tip{LogID: commit}) || !reflect.DeepEqual(proof.LogSummary(), want) {
		t.Errorf("it was refused, or says %+v", proof.LogSummary())
	}
	one, other := ProofKeys{Current: key}.Prove(7, &want, Digest128{1}), ProofKeys{Current: key}.Prove(7, &want, Digest128{2})
	if one.Contradicts(proof) || one.Contradicts(one) || !one.Contradicts(other) {
		t.Error("proofs of one mark should contradict each other just when their digests do")
	}
}

func TestAProofThatWasSavedWithAChainOfMACsCountsUnderEachKey(t *testing.T) {
	proof := []byte{0: 5, 9: 0x30, 16: 1, 0, 5, 0}
	for serial := range byte(chainedKeys + 1) {
		proof = append(proof, ProofKey{1, serial}.mac(7, proof)...)
	}
	for serial := range byte(chainedKeys + 2) {
		if got := (ProofKey{1, serial}).Verifies(7, CommitProof(proof)); got != (serial <= chainedKeys) {
			t.Errorf("key %d verifies it: %v", serial, got)
		}
	}
}

type anchoredKeys struct{ ProofKeys }

func (k *anchoredKeys) Fields(c *Codec) {
	k.HistoryFields(c)
	k.OldestFields(c)
}

// 122d1224 wrote the serial number, the removals, and then its latest 16 keys, each with its length.
func TestKeysThatWereAnchoredAfterSomeWereForgottenGoOn(t *testing.T) {
	saved := []byte{30, 30}
	for age := range byte(chainedKeys) {
		key := ProofKey{1, age}
		saved = append(append(saved, byte(len(key))), key[:]...)
	}
	var old, later anchoredKeys
	if err := Unmarshal(saved, &old); err != nil || old.Former.count() != chainedKeys || old.Former.at(15) != (ProofKey{1, 15}) {
		t.Fatalf("%d keys were read: %v", old.Former.count(), err)
	}
	old.Current = ProofKey{2}
	next := anchoredKeys{old.Replaced(ProofKey{3}, 31)}
	if err := Unmarshal(Marshal(nil, &next), &later); err != nil || later.Former != next.Former || !next.Supersedes(old.ProofKeys) {
		t.Errorf("%d keys of %d are read back: %v", later.Former.count(), next.Former.count(), err)
	}
}
