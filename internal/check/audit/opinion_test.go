package audit_test

import (
	"testing"

	"tideline/internal/check/audit/opinion"
)

func TestPorcupineAgreesOnRandomHistories(t *testing.T) {
	const seeds = 3000
	rejected := 0
	for seed := range uint64(seeds) {
		liesIn := int(seed % 3 * 15)
		r := randomRun(seed, liesIn)
		verdict := r.check()
		if second := opinion.Linearizable(r.history, r.log); second != verdict.OK() || liesIn == 0 && !second {
			t.Fatalf("seed %d: porcupine says linearizable=%v, and the audit says: %v", seed, second, verdict.Err())
		}
		rejected += count(!verdict.OK())
	}
	if rejected < seeds/10 {
		t.Fatalf("only %d histories were bad, which is too few for agreement to mean much", rejected)
	}
}
