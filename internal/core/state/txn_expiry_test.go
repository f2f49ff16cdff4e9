package state

import (
	"fmt"
	"testing"
	"time"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/wire"
)

// idleOutTxns lets every transactional ID leave memory, for a shelf of this size.
func (l *leader) idleOutTxns(shelfBytes int) {
	l.commit()
	l.planner.limits.GenerationBytes, l.planner.limits.ShelfBytes = 1<<20, shelfBytes
	l.state.clock.Age += (txns.IdleFactor + 1) * l.planner.limits.ClientIdleMillis
	l.commands = l.planner.shelf.ExpireTxns(1 << 20)
	if l.commit(); l.state.Txns.Count() > 0 {
		l.t.Fatal("an idle ID is still in memory")
	}
}

// sifted loads the rows that a write needs, as a replica does before it decides.
func (l *leader) sifted(write wire.Write) wire.Write {
	if cold := l.planner.Cold(); cold.MustSift() && cold.Sift(&wire.BundleOf(0, write).AppendBundle, 0, true, new([]string)) == streams.Unloaded {
		l.commands = append(l.commands, cold.Loads(1<<20))
		l.commit()
	}
	return write
}

func (c *txnClient) raiseEpoch(want wire.Code) {
	c.t.Helper()
	c.expect(want, c.sifted(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: c.TxnRef, Timeout: time.Minute}))
}

func TestACommitIsNotCalledFailedOnceItsIDHasExpired(t *testing.T) {
	c := withStagedOffset(t)
	c.step(wire.OK, wire.CommitTxn)
	c.commit()
	charged := c.state.accounts.Total
	c.idleOutTxns(1 << 20)
	c.restart()
	if c.expect(wire.OK, c.sifted(&wire.TxnRequest{Action: wire.CommitTxn, TxnRef: c.TxnRef})); c.state.accounts.Total != charged {
		t.Errorf("the charges were %v, and are %v", charged, c.state.accounts.Total)
	}
}

func TestAFencedProducerStaysFencedOnceItsIDHasExpired(t *testing.T) {
	for shelfBytes, heirGets := range map[int]wire.Code{1 << 20: wire.OK, 0: wire.StaleEpoch} {
		l := newLeader(t, New(wire.Membership{}), roomyLimits())
		fenced, heir := l.initTxn("writer"), l.initTxn("writer")
		l.idleOutTxns(shelfBytes)
		fenced.raiseEpoch(wire.StaleEpoch)
		heir.raiseEpoch(heirGets)
	}
}

func TestARescueFencesAShelvedIDsProducer(t *testing.T) {
	c := newLeader(t, New(wire.Membership{}), roomyLimits()).initTxn("writer")
	c.idleOutTxns(1 << 20)
	c.leader = rescued(t, c.state)
	c.raiseEpoch(wire.StaleEpoch)
}

func TestAFullShelfGivesUpOldTransactionalIDs(t *testing.T) {
	c := newLeader(t, New(wire.Membership{}), roomyLimits()).initTxn("writer")
	c.idleOutTxns(txns.RowBytes)
	cold := c.planner.Cold()
	c.commands, _ = cold.ExpireShelved(cold.Outlived(new(cold.Sweeps()), 10), 1<<20)
	if c.commit(); c.state.accounts.Total != (quota.Usage{}) {
		t.Errorf("the charges are still %v", c.state.accounts.Total)
	}
	c.initTxn("writer").step(wire.OK, wire.ExtendTxn)
}

func TestACommitIsNotCalledFailedThoughTheShelfIsFull(t *testing.T) {
	c := withStagedOffset(t)
	c.step(wire.OK, wire.CommitTxn)
	c.idleOutTxns(0)
	c.step(wire.Unchecked, wire.CommitTxn)
	c.initTxn(c.Name)
	c.step(wire.Unchecked, wire.CommitTxn)
}

func TestAFullShelfRefusesNewTransactionalIDsAndForgetsNoneEarly(t *testing.T) {
	limits := roomyLimits()
	limits.GenerationBytes, limits.Quotas.Default.StateBytes = 1<<20, 100*txns.RowBytes
	l := newLeader(t, New(wire.Membership{}), limits)
	first, made := l.initTxn("first"), 1
	for ; l.decide(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: wire.TxnRef{Name: fmt.Sprint(made)}, Timeout: time.Minute}).Code == wire.OK; made++ {
		l.commit()
	}
	l.state.clock.Age += (txns.IdleFactor - 1) * limits.ClientIdleMillis
	l.commands = l.planner.shelf.ExpireTxns(1 << 20)
	if l.commit(); l.state.Txns.Count() != made || made > 60 {
		t.Errorf("of %d IDs, %d are left before their time", made, l.state.Txns.Count())
	}
	first.raiseEpoch(wire.OK)
	l.idleOutTxns(0)
	l.initTxn("later")
}

func TestARowThatVersion6ShelvedIsRead(t *testing.T) {
	c := withStagedOffset(t)
	row := c.planner.Txns().Row(c.Name)
	encoded := wire.Marshal(nil, &row)
	content := streams.Life{Shelved: parts.Shelved(encoded[:len(encoded)-len(wire.Marshal(nil, &row.Outcomes))-1])}
	if loaded := new(txns.Row); !txns.Unpack(content.Shelved, loaded) || loaded.TxnHead != row.TxnHead || loaded.Outcomes.IsKept {
		t.Errorf("it is read as %+v", loaded)
	}
}

func TestACommitIsNotCalledFailedThoughItsIDHasAnotherProducer(t *testing.T) {
	committer := withStagedOffset(t)
	committer.step(wire.OK, wire.CommitTxn)
	fenced := committer.initTxn(committer.Name)
	fenced.step(wire.OK, wire.ExtendTxn)
	for range txns.KeptOutcomes - 1 {
		heir := committer.initTxn(committer.Name)
		heir.step(wire.OK, wire.ExtendTxn)
		heir.step(wire.OK, wire.CommitTxn)
		committer.restart()
		committer.step(wire.OK, wire.CommitTxn)
		fenced.step(wire.StaleEpoch, wire.CommitTxn)
	}
	committer.initTxn(committer.Name)
	committer.step(wire.Unchecked, wire.CommitTxn)
	fenced.step(wire.StaleEpoch, wire.CommitTxn)
}

// The shelf fills only as rows grow idle, so a burst could leave more in memory than it will take, and those would stay for their time.
func TestABurstOfKeysOrIDsLeavesHalfOfTheMemoryOnceTheShelfHasTakenItsShare(t *testing.T) {
	const most = 200 * txns.RowBytes
	for kind, add := range map[string]func(l *leader, name string) wire.Result{
		"keys": func(l *leader, name string) wire.Result {
			return l.decide(appendTo("s", wire.IdempotencyID(name, ""), 1, wire.Record{}))
		},
		"transactional IDs": func(l *leader, name string) wire.Result {
			return l.decide(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: wire.TxnRef{Name: name}, Timeout: time.Minute})
		},
	} {
		for _, shelf := range []int{most / 10, most / 3} {
			limits := roomyLimits()
			limits.GenerationBytes, limits.ShelfBytes, limits.Quotas.Default.StateBytes = 1<<20, shelf, most
			l := newLeader(t, New(wire.Membership{}), limits)
			for made := 0; add(l, fmt.Sprint(made)).Code == wire.OK; made++ {
				l.commit()
			}
			if used := l.planner.budget.UsedBy("")[quota.ExpirableBytes]; used < most/2-2*txns.RowBytes || used > most/2+int64(shelf)+2*txns.RowBytes {
				t.Errorf("%s take %d of %d bytes, and the shelf has room for %d", kind, used, most, shelf)
			}
		}
	}
}
