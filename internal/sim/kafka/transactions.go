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
	txnTopic, counterGroup     = "txn-changelog", "counters"
	counterTasks, counterSlots = 2, 3
	sharedPartition            = counterTasks
	txnPartitions              = counterTasks + 1 + counterSlots
	counterSession             = time.Second
	// largeTransaction is a number of records that the simulated replicas publish in pieces.
	largeTransaction = 10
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

	reconciles bool // See reconciled.go.
	enrolled   int
	granted    [counterTasks]grant // The latest for each task.

	counts  [counterTasks]int64 // The changelogs' latest values,
	large   []*transaction      // Those that they have records of, in the order of their first.
	scanned int                 // in so many frames.
}

type transaction struct {
	by      string
	records []txnRecord
	from    [counterTasks]int64 // The offsets of the inputs that it counts.
	// mayCommit says that its producer asked for that while it was not yet fenced, and was not told otherwise.
	mayCommit, committed bool
	published            int // How many of its records the scanned frames have.
	// starts has the index of its first record in each stream that it has reached, and last is that of its latest.
	starts map[string]wire.Index
	last   wire.Index

	id, stagedKey string // Its transactional ID, and the key of the last record that was acknowledged.
	isErased      bool
}

type txnRecord struct {
	key       string
	partition int32
	count     int64
	forecast  int64
}

// StartTransactions sets its clients going.
func (k *Clients) StartTransactions() *Transactions {
	all := &Transactions{Clients: k, reconciles: chance.New(k.Seed, "consumer protocol", 0).OneIn(2)}
	for slot := range counterSlots {
		all.newCounter(slot).start()
	}
	(&resetter{client: k.newClient("resetter", 0)}).beginRound()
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
	all.scan()
	return all.counts
}

func (all *Transactions) scan() {
	all.Ledger.BatchesAfter(all.scanned, func(delivery wire.Delivery) {
		if !Transacts(delivery.Stream) {
			return
		}
		delivery.Batch.Records(func(record wire.Record) {
			var number int
			fmt.Sscan(string(record.Key), &number)
			all.notePublished(all.all[number], delivery)
			if _, task, _ := wire.StreamPartition(delivery.Stream); task < counterTasks {
				all.counts[task], _ = strconv.ParseInt(string(record.Value), 10, 64)
			}
		})
	})
	all.scanned = all.Ledger.Frames()
}

func (all *Transactions) notePublished(t *transaction, delivery wire.Delivery) {
	if t.published++; len(t.records) < largeTransaction {
		return
	}
	if t.starts == nil {
		t.starts, all.large = make(map[string]wire.Index), append(all.large, t)
	}
	if _, isReached := t.starts[delivery.Stream]; !isReached {
		t.starts[delivery.Stream] = delivery.Index
	}
	t.last = delivery.Index
}

// WithheldFrom is where a read must stop at a replica that has so many entries, lest it have part of a transaction. It is at most that many.
func (all *Transactions) WithheldFrom(entries wire.Index, takes func(stream string) bool) wire.Index {
	if all == nil {
		return entries
	}
	all.scan()
	stop := entries
	for _, t := range all.large {
		if t.published == len(t.records) && t.last < entries {
			continue
		}
		for stream, start := range t.starts {
			if takes(stream) {
				stop = min(stop, start)
			}
		}
	}
	return stop
}

// HalfPublished describes a transaction of which the log has only some records, or is "" if there is none.
func (all *Transactions) HalfPublished() string {
	if all == nil {
		return ""
	}
	all.scan()
	for number, t := range all.all {
		if 0 < t.published && t.published < len(t.records) {
			return fmt.Sprintf("the log has %d of the %d records of transaction %d", t.published, len(t.records), number)
		}
	}
	return ""
}

// CheckDelivered takes an entry that a reader has been given. If that is a transaction's, the log must have all of the others.
func (all *Transactions) CheckDelivered(stream string, key []byte) {
	if all == nil || !Transacts(stream) || all.Ledger.Forked() {
		return
	}
	var number int
	fmt.Sscan(string(key), &number)
	if t := all.all[number]; t.published < len(t.records) {
		if all.scan(); t.published < len(t.records) {
			failure.Raise(failure.TransactionsHold, "a reader has a record of transaction %d, of which the log has only %d of %d", number, t.published, len(t.records))
		}
	}
}

func (all *Transactions) begin(c *counter) *transaction {
	t := &transaction{by: c.name, id: c.txnID(), from: c.offsets}
	add := func(partition int32, count int64) {
		t.records = append(t.records, txnRecord{key: fmt.Sprint(len(all.all), " ", len(t.records)), partition: partition, count: count})
	}
	for range chance.Pick(c.random, 1, 1, 2, 3, largeTransaction) {
		add(chance.Pick(c.random, sharedPartition, sharedPartition+1+int32(c.slot)), 0)
	}
	for _, task := range c.tasks {
		add(task, c.counts[task]+1)
	}
	all.all = append(all.all, t)
	return t
}

// Audit holds each transaction to being in the log once and in order, or not at all, as its producer was told. A small one is in one
// piece. Their orders in the partitions form no cycle.
// Any offset that a producer was told must be right, and each input is counted once.
func (all *Transactions) Audit() {
	if all == nil {
		return
	}
	found, first := make([]int, len(all.all)), make([]wire.Index, len(all.all))
	var counted [counterTasks]int64
	var latest [txnPartitions][2]int
	isFollowed := make([]bool, len(all.all))
	follows := make([][]int, len(all.all)) // The transactions that each comes straight after in some partition.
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
		isWhole := entry.Index == first[number]+wire.Index(found[number])
		isInOrder := (isWhole || len(t.records) >= largeTransaction) && (last[0] != number+1 || last[1] < place)
		if last[0] != 0 && last[0] != number+1 {
			follows[number] = append(follows[number], last[0]-1)
			isFollowed[last[0]-1] = true
		}
		*last = [2]int{number + 1, place}
		found[number]++
		switch offset := int64(entry.Offset); {
		case !t.mayCommit || t.isErased || !isInOrder || entry.Stream != wire.PartitionStream(txnTopic, int(record.partition)):
			failure.Raise(failure.TransactionsHold, "record %d of %+v is at index %d", place, *t, entry.Index)
		case record.forecast >= 0 && record.forecast != offset:
			failure.Raise(failure.TransactionsHold, "record %d of %+v has offset %d", place, *t, offset)
		case record.partition < counterTasks:
			if task := record.partition; t.from[task] != counted[task] || record.count != counted[task]+1 {
				failure.Raise(failure.TransactionsHold, "task %d had counted %d inputs before %+v", task, counted[task], *t)
			}
			counted[record.partition]++
		}
	})
	for number, t := range all.all {
		// A run may end between two pieces. HalfPublished sees to it that the rest follow in one that goes on.
		mayBePublishing := len(t.records) >= largeTransaction && found[number] < len(t.records) && !isFollowed[number]
		if (t.committed || found[number] > 0 && !mayBePublishing) && found[number] != len(t.records) {
			failure.Raise(failure.TransactionsHold, "the log has %d records of %+v", found[number], *t)
		}
	}
	all.auditOrder(follows)
}

func (all *Transactions) auditOrder(follows [][]int) {
	entered, cleared := make([]bool, len(follows)), make([]bool, len(follows))
	var visit func(number int)
	visit = func(number int) {
		if cleared[number] {
			return
		}
		if entered[number] {
			failure.Raise(failure.TransactionsHold, "%+v comes both before and after another", *all.all[number])
		}
		entered[number] = true
		for _, earlier := range follows[number] {
			visit(earlier)
		}
		cleared[number] = true
	}
	for number := range follows {
		visit(number)
	}
}
