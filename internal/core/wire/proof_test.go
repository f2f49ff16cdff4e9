package wire

import (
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

func BenchmarkProve(b *testing.B) {
	end := LogID{Term: 30, End: 9 * BlockBytes}
	log := LogSummary{Last: end, Commit: end, TermStarts: History{{Term: 1}, {Term: 30, Start: 8 * BlockBytes}}}
	for b.Loop() {
		ProofKey{1}.Prove(1, &log)
	}
}

func TestAMachineWithAFormerKeyVerifiesLaterProofsAndCannotMakeThem(t *testing.T) {
	checkFormerKeys(t, LogID{Term: math.MaxUint64, End: math.MaxUint64}, 8)
	checkFormerKeys(t, LogID{Term: 1 << 34, End: 1 << 49}, formerProofKeys)
}

func checkFormerKeys(t *testing.T, commit LogID, fitting int) {
	log := &LogSummary{Last: commit, Commit: commit}
	for range 16 {
		log.TermStarts = append(log.TermStarts, TermStart{Term: commit.Term, Start: commit.End - 1})
	}
	history := []ProofKeys{ProofKeys{}.Replaced(ProofKey{1}, 0)}
	for removals := range uint32(formerProofKeys) {
		history = append(history, history[removals].Replaced(ProofKey{1}, removals+1))
	}
	var latest ProofKeys
	if err := Unmarshal(Marshal(nil, &history[formerProofKeys]), &latest); err != nil || latest != history[formerProofKeys] {
		t.Fatalf("the keys do not survive their encoding: %v", err)
	}
	proof := latest.Prove(1, log)
	if len(proof) > MaxCommitProofBytes || len(proof.LogSummary().TermStarts) != 16 || !latest.Current.Verifies(1, proof) {
		t.Errorf("the proof has %d bytes, and claims %v", len(proof), proof.LogSummary())
	}
	for serial, old := range history[:formerProofKeys] {
		fits := serial >= formerProofKeys-fitting
		if fits && !old.Current.Verifies(1, proof) || latest.Current.Verifies(1, old.Prove(1, log)) || old.Supersedes(latest) {
			t.Errorf("key %d cannot verify the latest proof, or still counts", serial)
		}
	}
}
