package state

import (
	"strings"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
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

// of is the count that a row belongs to.
func (s *shelved) of(shelf, key string) *uint64 {
	switch shelf {
	case clientShelf:
		return s.clients(key)
	case producerShelf:
		return &s.producers
	case groupShelf:
		return &s.groups
	}
	return &s.txns
}

func (s *shelved) add(shelf, key string) {
	switch *s.of(shelf, key)++; {
	case shelf == clientShelf && wire.IsIssued(key):
		s.highestID = max(s.highestID, uint64(ProducerID(key)))
	case shelf == producerShelf:
		s.highestProducer = max(s.highestProducer, producers.ParseKey(key).ID)
	}
}

// lostEntries is the indexes that a restore gave up. See State.GiveUpTail.
type lostEntries struct{ first, end wire.Index }

func (l *lostEntries) Fields(c *wire.Codec) {
	wire.Uint(c, &l.first)
	wire.Uint(c, &l.end)
}

// partOn is the part whose rows a shelf has.
func (r Rows) partOn(shelf string) parts.Shelvable {
	switch shelf {
	case clientShelf:
		return &r.Clients
	case producerShelf:
		return &r.Producers
	case groupShelf:
		return &r.Groups
	}
	assert.That(shelf == txnShelf, "a row is shelved under a known name")
	return &r.Txns
}

func (r Rows) shelve(command *wire.ShelveRows) {
	counts := &r.Cold.shelved
	for _, row := range command.Rows {
		shelf, key := splitShelfName(row.Name)
		account, charge := r.partOn(shelf).Shelve(key)
		counts.add(shelf, key)
		r.accounts.Refund(account, charge)
		r.accounts.Charge(r.accounts.Open(encodedStream(row.Value).life().owner), charge.OnShelf())
		r.streams.SetEncoded(table.KeyOf(row.Name), row.Value)
	}
}

func (r Rows) unshelve(name string, value encodedStream) {
	life, counts := value.life(), &r.Cold.shelved
	account := r.accounts.Open(life.owner)
	shelf, key := splitShelfName(name)
	charge := r.partOn(shelf).Unshelve(key, life.shelved, account)
	*counts.of(shelf, key)--
	r.accounts.Charge(account, charge.Minus(charge.OnShelf()))
	r.streams.SetEncoded(table.KeyOf(name), tombstone)
	if shelf != clientShelf || clients.IsHandedOut(key) {
		return
	}
	for _, lost := range r.Cold.lost {
		if r.Clients.LastSavedBefore(key, lost.end) {
			r.Clients.ForgetAppendsFrom(key, lost.first)
		}
	}
}

// MayBeShelved reports whether nothing can be said of a client ID without a look at the shelf.
func (r Rows) MayBeShelved(id string) bool {
	counts := &r.Cold.shelved
	if id == "" || *counts.clients(id) == 0 || r.Clients.Rows.Get(id) != nil {
		return false
	}
	number := uint64(ProducerID(id))
	return !clients.IsHandedOut(id) || counts.endedID < number && number <= counts.highestID
}

func (r Rows) mayBeShelvedProducer(id uint64, key string) bool {
	if counts := &r.Cold.shelved; counts.producers == 0 || id > counts.highestProducer {
		return false
	}
	return !r.Producers.Rows.Has(table.KeyOf(key))
}
