// Package shelf bounds the memory of the parts' idle rows. It moves them to the files where it can, and else lets them expire.
//
// Idle client IDs, Kafka's producers, transactional IDs and groups' offsets leave memory as streams do. Such a row is shelved: it becomes the content of a row
// among the streams', under a name that no stream can have, and goes to the files with them. A wire.LoadRows of that name puts it back,
// and leaves a tombstone, which a merge drops once it has nothing older to hide.
package shelf

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/clients"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/state/txns"
	"tideline/internal/core/wire"
)

// Shelf points to the tables between which rows move. It keeps nothing of its own.
type Shelf struct {
	parts.Shared
	Streams   *streams.Table
	Cold      *streams.Cold
	Clients   *clients.Table
	Producers *producers.Table
	Groups    *groups.Table
	Txns      *txns.Table
}

func (s *Shelf) knows(name string) bool {
	return len(s.Cold.Runs) == 0 || s.Streams.Knows(table.KeyOf(name))
}

// A name on the shelf begins with a mark, and then says which table the rest is from.
const (
	clientPrefix   = streams.ShelfMark + "c"
	GroupPrefix    = streams.ShelfMark + "g"
	producerPrefix = streams.ShelfMark + "p"
	txnPrefix      = streams.ShelfMark + "t"
)

func splitShelfName(name string) (shelf, key string) {
	return name[:len(clientPrefix)], name[len(clientPrefix):]
}

// countOf is the count that a row belongs to.
func countOf(s *streams.Shelved, shelf, key string) *uint64 {
	switch shelf {
	case clientPrefix:
		return s.Clients(key)
	case producerPrefix:
		return &s.Producers
	case GroupPrefix:
		return &s.Groups
	}
	return &s.Txns
}

func addToCounts(s *streams.Shelved, shelf, key string) {
	switch *countOf(s, shelf, key)++; {
	case shelf == clientPrefix && wire.IsIssued(key):
		s.HighestID = max(s.HighestID, uint64(clients.NumberOf(key)))
	case shelf == producerPrefix:
		s.HighestProducer = max(s.HighestProducer, producers.ParseKey(key).ID)
	}
}

// partOn is the part whose rows a shelf has.
func (s *Shelf) partOn(shelf string) parts.Shelvable {
	switch shelf {
	case clientPrefix:
		return s.Clients
	case producerPrefix:
		return s.Producers
	case GroupPrefix:
		return s.Groups
	}
	assert.That(shelf == txnPrefix, "a row is shelved under a known name")
	return s.Txns
}

func (s *Shelf) Shelve(command *wire.ShelveRows) {
	counts := &s.Cold.Shelved
	for _, row := range command.Rows {
		shelf, key := splitShelfName(row.Name)
		account, charge := s.partOn(shelf).Shelve(key)
		addToCounts(counts, shelf, key)
		s.Accounts.Refund(account, charge)
		s.Accounts.Charge(s.Accounts.Open(streams.Encoded(row.Value).Life().Owner), charge.OnShelf())
		s.Streams.Young.SetEncoded(table.KeyOf(row.Name), row.Value)
	}
}

func (s *Shelf) Unshelve(name string, value streams.Encoded) {
	life, counts := value.Life(), &s.Cold.Shelved
	account := s.Accounts.Open(life.Owner)
	shelf, key := splitShelfName(name)
	charge := s.partOn(shelf).Unshelve(key, life.Shelved, account)
	*countOf(counts, shelf, key)--
	s.Accounts.Charge(account, charge.Minus(charge.OnShelf()))
	s.Streams.Young.SetEncoded(table.KeyOf(name), streams.Tombstone)
	if shelf != clientPrefix || clients.IsHandedOut(key) {
		return
	}
	for _, lost := range s.Cold.Lost {
		if s.Clients.LastSavedBefore(key, lost.End) {
			s.Clients.ForgetAppendsFrom(key, lost.First)
		}
	}
}

// MayHaveClient reports whether nothing can be said of a client ID without a look at the shelf.
func (s *Shelf) MayHaveClient(id string) bool {
	counts := &s.Cold.Shelved
	if id == "" || *counts.Clients(id) == 0 || s.Clients.Rows.Get(id) != nil {
		return false
	}
	number := uint64(clients.NumberOf(id))
	return !clients.IsHandedOut(id) || counts.EndedID < number && number <= counts.HighestID
}

func (s *Shelf) mayHaveProducer(id uint64, key string) bool {
	if counts := &s.Cold.Shelved; counts.Producers == 0 || id > counts.HighestProducer {
		return false
	}
	return !s.Producers.Rows.Has(table.KeyOf(key))
}
