package kafka

import (
	"fmt"
	"strconv"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
)

// The topic's first partitions are the tasks' changelogs, and stand for their inputs too. Then comes one that every
// transaction writes, and then one for each transactional ID alone.
const (
	txnTopic, counterGroup     = "txn", "counters"
	counterTasks, counterSlots = 2, 3
	sharedPartition            = counterTasks
	txnPartitions              = counterTasks + 1 + counterSlots
	counterSession             = time.Second
)

// Transacts reports whether a stream belongs to the Transactions.
func Transacts(stream string) bool {
	name, _, ok := wire.StreamPartition(stream)
	return ok && name == txnTopic
}

// Transactions is the transactional clients, and what they were told. It judges that by the log's entries alone.
type Transactions struct {
	*Clients
	counters int
	all      []*transaction

	counts  [counterTasks]int64 // The changelogs' latest values,
	scanned int                 // in so many frames.
}

type transaction struct {
	by      string
	records []txnRecord
	from    [counterTasks]int64 // The offsets of the inputs that it counts.
	// mayCommit says that its producer asked for that while it was not yet fenced, and was not told otherwise.
	mayCommit, committed bool
}

type txnRecord struct {
	key       string
	partition int32
	count     int64
	forecast  int64
}

// StartTransactions sets its clients going.
func (k *Clients) StartTransactions() *Transactions {
	all := &Transactions{Clients: k}
	for slot := range counterSlots {
		all.newCounter(slot).start()
	}
	return all
}

func (all *Transactions) newCounter(slot int) *counter {
	all.counters++
	c := &counter{client: all.newClient("counter", all.counters), all: all, slot: slot, producerID: -1, epoch: -1}
	c.ownEpoch, c.timeout = c.random.OneIn(2), chance.Pick(c.random, counterSession, time.Minute, time.Minute)
	return c
}

// restore reads the changelogs to their ends.
func (all *Transactions) restore() [counterTasks]int64 {
	all.Ledger.BatchesAfter(all.scanned, func(delivery wire.Delivery) {
		if _, task, _ := wire.StreamPartition(delivery.Stream); Transacts(delivery.Stream) && task < counterTasks {
			delivery.Batch.Records(func(record wire.Record) { all.counts[task], _ = strconv.ParseInt(string(record.Value), 10, 64) })
		}
	})
	all.scanned = all.Ledger.Frames()
	return all.counts
}

func (all *Transactions) begin(c *counter) *transaction {
	t := &transaction{by: c.name, from: c.offsets}
	add := func(partition int32, count int64) {
		t.records = append(t.records, txnRecord{key: fmt.Sprint(len(all.all), " ", len(t.records)), partition: partition, count: count})
	}
	for range chance.Pick(c.random, 1, 1, 2, 3, 10) {
		add(chance.Pick(c.random, sharedPartition, sharedPartition+1+int32(c.slot)), 0)
	}
	for _, task := range c.tasks {
		add(task, c.counts[task]+1)
	}
	all.all = append(all.all, t)
	return t
}

// Audit holds each transaction to being in the log once, in one piece and in order, or not at all, as its producer was told.
// Pieces cannot form a cycle. No forecast may be too high, a sole writer's must be right, and each input is counted once.
func (all *Transactions) Audit() {
	if all == nil {
		return
	}
	found, first := make([]int, len(all.all)), make([]wire.Index, len(all.all))
	var counted [counterTasks]int64
	var latest [txnPartitions][2]int
	all.Ledger.Entries(func(entry *audit.Entry) {
		if !Transacts(entry.Stream) {
			return
		}
		var number, place int
		fmt.Sscan(string(entry.Key), &number, &place)
		t := all.all[number]
		record := t.records[place]
		if found[number] == 0 {
			first[number] = entry.Index
		}
		last := &latest[record.partition]
		isInOrder := entry.Index == first[number]+wire.Index(found[number]) && (last[0] != number+1 || last[1] < place)
		*last = [2]int{number + 1, place}
		found[number]++
		switch offset := int64(entry.Offset); {
		case !t.mayCommit || !isInOrder || entry.Stream != wire.PartitionStream(txnTopic, int(record.partition)):
			failure.Raise(failure.TransactionsHold, "record %d of %+v is at index %d", place, *t, entry.Index)
		case record.forecast > offset || record.partition > sharedPartition && record.forecast != offset:
			failure.Raise(failure.TransactionsHold, "record %d of %+v has offset %d", place, *t, offset)
		case record.partition < counterTasks:
			if task := record.partition; t.from[task] != counted[task] || record.count != counted[task]+1 {
				failure.Raise(failure.TransactionsHold, "task %d had counted %d inputs before %+v", task, counted[task], *t)
			}
			counted[record.partition]++
		}
	})
	for number, t := range all.all {
		if (t.committed || found[number] > 0) && found[number] != len(t.records) {
			failure.Raise(failure.TransactionsHold, "the log has %d records of %+v", found[number], *t)
		}
	}
}
