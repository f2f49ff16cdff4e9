// Package coldrows looks after one replica's files of streams' rows. Package state says which files there are and which are due, and
// package rowfile what is in them.
//
//   - finder.go searches the files for writes and reads, and borrow.go gets it the blocks that this disk lacks.
//   - view.go lets a listener search them too, ahead of the turn.
//   - builder.go builds the files that are due, and leader.go has the log adopt each once a majority has it.
//   - shelf.go knows which files the disk has, scrubs them, and removes those that are no longer needed.
//   - copier.go fetches the ones that are missing or damaged, and lender.go serves other nodes.
//   - archive.go puts each in the archive ahead of the segment that adopts it.
//   - expiry.go finds the streams whose entries retention has deleted.
package coldrows

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Config is a keeper's sizes and times.
type Config struct {
	Cluster    wire.ClusterID
	Node       wire.NodeID
	HasArchive bool

	FileBytes   int
	CacheBytes  int // For the files' roots and sections.
	ChunkBytes  int
	FetchedRows int // That the state remembers, at least.

	Retry      time.Duration // How long to wait for a peer before asking again.
	Patience   time.Duration // How long a search may lack a block.
	ScrubPause time.Duration
}

// Parts are the other parts of the replica.
type Parts struct {
	Node  *raft.Node
	Store *store.Store
	State *state.State
	Jobs  *store.Jobs
	Board *notice.Board
}

// shared is what all of a keeper's parts use.
type shared struct {
	Parts
	config  Config
	now     time.Duration
	cache   rowfile.Cache
	fetches uint64 // The last ID of a wire.RowsFetch.
}

// Keeper is all of the work on one replica's files.
type Keeper struct {
	*shared
	Finder *Finder

	shelf   *shelf
	builder builder
	leader  leader
	copier  copier
	lender  lender
	view    *View

	checking *fullCheck
}

// New makes a keeper.
func New(config Config, parts Parts) *Keeper {
	s := &shared{Parts: parts, config: config}
	k := &Keeper{shared: s, shelf: newShelf(s), leader: leader{shared: s}, lender: lender{shared: s}}
	k.Finder = newFinder(k.shelf)
	k.builder = builder{shelf: k.shelf, leader: &k.leader}
	k.copier = copier{shelf: k.shelf}
	return k
}

// SetTime tells the keeper the time.
func (k *Keeper) SetTime(now time.Duration) { k.now = now }

// Receive handles the bodies that are the keeper's, and ignores others.
func (k *Keeper) Receive(envelope *wire.Envelope) {
	switch body := envelope.Body.(type) {
	case *wire.RowsBuilt:
		k.leader.hear(envelope.From, body.File)
	case *wire.RowsFetch:
		k.lender.serve(envelope.From, body)
	case *wire.RowsFetched:
		k.Finder.borrower.receive(body)
		k.copier.receive(envelope.From, body)
	}
}

// Advance does the background work that is due. The state must not be half applied.
func (k *Keeper) Advance() {
	if k.State.Cold.Numbered == 0 || k.Store.Provisional() || !k.shelf.list() {
		return
	}
	k.shelf.review()
	k.builder.advance()
	k.copier.advance()
	k.shelf.removeUnwanted()
	k.shelf.scrub()
	if k.IsChecking() {
		k.checking.advance(k.shelf)
	}
}

// LacksUnarchived reports whether the disk is without a file that rests on the replicas' disks alone.
func (k *Keeper) LacksUnarchived() bool {
	if k.State.Cold.Numbered == 0 {
		return false
	}
	k.shelf.review()
	for _, file := range k.shelf.missing {
		if !k.isArchived(file) {
			return true
		}
	}
	return false
}

// MissingBytes is the size of the files that the disk should have, and has not.
func (k *Keeper) MissingBytes() (bytes uint64) {
	if k.State.Cold.Numbered == 0 {
		return 0
	}
	k.shelf.review()
	for _, file := range k.shelf.missing {
		bytes += file.Bytes
	}
	return bytes
}

func (s *shared) isArchived(file *rowfile.File) bool {
	return s.config.HasArchive && file.Segment < s.State.Archived
}

func (s *shared) fetchOf(file *rowfile.File, at, length int) *wire.RowsFetch {
	s.fetches++
	return &wire.RowsFetch{ID: s.fetches, File: file.RowFileID, At: uint64(at), Length: uint32(length)}
}

// OnDisk reads the files in a data directory. What a failed read gives does not pass the checks.
func OnDisk(disk store.Disk) rowfile.Source {
	return func(file *rowfile.File, at, length int) []byte {
		data, _ := disk.Read(rowfile.Name(file.RowFileID), int64(at), length)
		return data
	}
}

// InArchive is OnDisk, for the archive.
func InArchive(archive store.Archive) rowfile.Source {
	return func(file *rowfile.File, at, length int) []byte {
		data, _ := archive.Get(file.ArchiveName(), int64(at), length)
		return data
	}
}
