package replica_test

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestARemovedUsersTransactionHoldsUpNoErasure(t *testing.T) {
	t.Parallel()
	c := newStaffed(t, 2)
	owner := c.users[1].Owner()
	write := func(request wire.Write) *wire.Result {
		results, err := c.Write(request)
		if check(t, err); results[0].Code != wire.OK {
			t.Fatalf("%+v got %+v", request, results[0])
		}
		return results[0]
	}
	newest := func() uint64 {
		return uint64(write(&wire.TopicRequest{Action: wire.EraseStream, Name: "orders", DryRun: true}).Index)
	}
	write(onTopic(wire.CreateTopic))
	txn := wire.TxnRef{Name: "job", OwnEpoch: true}
	begin := &wire.TxnRequest{Action: wire.InitTxn, TxnRef: txn, Timeout: time.Hour}
	begin.Owner = owner
	begun := write(begin)
	txn.Producer = wire.TxnProducer{ID: uint64(begun.Index), Epoch: uint16(begun.Offset)}
	batch := lockstep.Append("", 0, "orders", nil)
	batch.ToTopic, batch.Owner, batch.Rider = true, owner, &wire.Rider{Txn: &wire.TxnRider{TxnRef: txn}}
	batch.Batches[0].Batch.Mark(wire.Producer{ID: txn.Producer.ID, Epoch: txn.Producer.Epoch})
	if number := newest(); number != 0 {
		t.Fatalf("an erasure is told of transaction %d, which has no records", number)
	}
	write(batch)

	c.change(wire.ChangeUsers{Remove: []string{c.users[1].Name}})
	step := write(&wire.TopicRequest{Action: wire.EraseStream, Name: "orders", Staged: &wire.StagedSearch{Newest: newest()}})
	if left := newest(); step.Stream != "job" || left != 0 {
		t.Errorf("the erasure aborted %q, and transaction %d is still open", step.Stream, left)
	}
}
