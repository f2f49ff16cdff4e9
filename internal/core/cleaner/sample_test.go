package cleaner

import (
	"testing"

	"tideline/internal/core/wire"
)

// A sample that stays lopsided reads on to the end of its segment, and one that wrongly passes for even takes a segment for wholly live.
func TestASampleIsEvenOnlyWithBothCopiesOfATransaction(t *testing.T) {
	batches := []wire.StreamBatch{{Stream: "s", Batch: wire.NewBatch(wire.Record{Value: make([]byte, 1000)})}}
	published := &wire.Append{Batches: batches, Rider: &wire.Rider{Txn: &wire.TxnRider{TxnRef: wire.TxnRef{Name: "job"}}}}
	staged := &wire.ChangeTxn{
		Action: wire.StageTxn, Name: "job", Streams: []string{"s"}, Staged: wire.StagedBatch{Batch: batches[0].Batch},
	}
	for name, test := range map[string]struct {
		commands   []wire.Command
		isLopsided bool
	}{
		"staged":    {[]wire.Command{staged}, true},
		"published": {[]wire.Command{published}, true},
		"both":      {[]wire.Command{staged, published}, false},
		"plain":     {[]wire.Command{&wire.Append{Batches: batches}}, false},
	} {
		var seen sample
		job := sampling{fates: newFates()}
		if job.weighFrame(wire.SealFrame(wire.FrameHeader{}, test.commands), &seen); seen.isLopsided() != test.isLopsided {
			t.Errorf("%s: the sample is %+v", name, seen)
		}
	}
}
