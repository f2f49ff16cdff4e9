package state

import (
	"strings"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// Idle client IDs, Kafka's producers, transactional IDs and groups' offsets leave memory as streams do. Such a row is shelved: it becomes the content of a row
// among the streams', under a name that no stream can have, and goes to the files with them. A wire.LoadRows of that name puts it back,
// and leaves a tombstone, which a merge drops once it has nothing older to hide.

// A name on the shelf begins with a control character, which no other may have, and then says which table the rest is from.
const (
	shelfMark     = "\x01"
	clientShelf   = shelfMark + "c"
	groupShelf    = shelfMark + "g"
	producerShelf = shelfMark + "p"
	txnShelf      = shelfMark + "t"
)

func isShelfName(name string) bool { return strings.HasPrefix(name, shelfMark) }

func splitShelfName(name string) (shelf, key string) {
	return name[:len(clientShelf)], name[len(clientShelf):]
}

var tombstone = wire.Marshal(nil, new(stream))

func isTombstone(name, value []byte) bool { return name[0] == shelfMark[0] && value[0]&isShelf == 0 }

// shelved says what is on the shelf, so that most names which memory lacks need no search.
type shelved struct {
	named, issued, keys, producers, groups, txns uint64
	// The highest numbers that have ever been shelved, and the highest of an ID that a rescue has ended there.
	highestID, highestProducer, endedID uint64
	endedTxnStep                        uint64 // The count of changes to transactions at the latest rescue.
}

func (s *shelved) Fields(c *wire.Codec) {
	for _, number := range [...]*uint64{&s.named, &s.issued, &s.producers, &s.groups, &s.highestID, &s.highestProducer, &s.endedID} {
		wire.Uint(c, number)
	}
	if c.Since(6) {
		wire.Uint(c, &s.keys)
		wire.Uint(c, &s.txns)
		wire.Uint(c, &s.endedTxnStep)
	}
}

func (s *shelved) count() uint64 {
	return s.named + s.issued + s.keys + s.producers + s.groups + s.txns
}

func (s *shelved) clients(id string) *uint64 {
	if wire.IsIdempotencyID(id) {
		return &s.keys
	}
	if wire.IsIssued(id) {
		return &s.issued
	}
	return &s.named
}

// lostEntries is the indexes that a restore gave up. See State.GiveUpTail.
type lostEntries struct{ first, end wire.Index }

func (l *lostEntries) Fields(c *wire.Codec) {
	wire.Uint(c, &l.first)
	wire.Uint(c, &l.end)
}

func (r Rows) shelve(command *wire.ShelveRows) {
	counts := &r.Cold.shelved
	for _, row := range command.Rows {
		var account quota.AccountID
		var charge quota.Usage
		switch shelf, key := splitShelfName(row.Name); shelf {
		case clientShelf:
			c := r.clients.Get(key)
			account, charge = c.account, c.charge(key)
			r.clients.Remove(key)
			if *counts.clients(key)++; wire.IsIssued(key) {
				counts.highestID = max(counts.highestID, uint64(ProducerID(key)))
			}
		case producerShelf:
			account, charge = r.producers.Get(key).account, producerCharge(key)
			r.producers.Remove(key)
			counts.producers, counts.highestProducer = counts.producers+1, max(counts.highestProducer, parseProducerKey(key).ID)
		case groupShelf:
			account, charge = r.Groups.Shelve(key)
			counts.groups++
		case txnShelf:
			account, charge = r.Txns.Shelve(key)
			counts.txns++
		}
		r.accounts.Refund(account, charge)
		r.accounts.Charge(r.accounts.Open(encodedStream(row.Value).life().owner), charge.OnShelf())
		r.streams.SetEncoded(table.KeyOf(row.Name), row.Value)
	}
}

func (r Rows) unshelve(name string, value encodedStream) {
	life, counts := value.life(), &r.Cold.shelved
	account := r.accounts.Open(life.owner)
	var charge quota.Usage
	shelf, key := splitShelfName(name)
	switch shelf {
	case clientShelf:
		c, created := r.clients.Create(key)
		assert.That(created && life.shelved.Unpack(c), "only a shelved ID is loaded")
		c.usedAt, c.account, charge = r.clock.Age, account, c.charge(key)
		*counts.clients(key)--
	case producerShelf:
		p, created := r.producers.Create(key)
		assert.That(created && life.shelved.Unpack(p), "only a shelved producer is loaded")
		p.usedAt, p.account, charge = r.clock.Age, account, producerCharge(key)
		counts.producers--
	case groupShelf:
		charge = r.Groups.Unshelve(key, life.shelved, account)
		counts.groups--
	case txnShelf:
		charge = r.Txns.Unshelve(key, life.shelved, account)
		counts.txns--
	}
	r.accounts.Charge(account, charge.Minus(charge.OnShelf()))
	r.streams.SetEncoded(table.KeyOf(name), tombstone)
	if shelf != clientShelf || isHandedOut(key) {
		return
	}
	for _, lost := range r.Cold.lost {
		if c := r.clients.Get(key); len(c.results) > 0 && c.results[len(c.results)-1].index < lost.end {
			r.forgetAppendsFrom(key, lost.first)
		}
	}
}

// MayBeShelved reports whether nothing can be said of a client ID without a look at the shelf.
func (r Rows) MayBeShelved(id string) bool {
	counts := &r.Cold.shelved
	if id == "" || *counts.clients(id) == 0 || r.clients.Get(id) != nil {
		return false
	}
	number := uint64(ProducerID(id))
	return !isHandedOut(id) || counts.endedID < number && number <= counts.highestID
}

func (r Rows) mayBeShelvedProducer(id uint64, key string) bool {
	if counts := &r.Cold.shelved; counts.producers == 0 || id > counts.highestProducer {
		return false
	}
	_, found, _ := r.readProducer(table.KeyOf(key), new(producer))
	return !found
}
