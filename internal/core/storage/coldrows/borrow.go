package coldrows

import (
	"bytes"
	"time"

	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// mostArchiveLoans bounds the blocks that are being read from the archive.
const mostArchiveLoans = 64

// borrower gets single blocks from elsewhere. So a replica that has just joined can lead and serve before it has copied gigabytes of files.
// Blocks are small and somebody is waiting, so it asks all of its peers at once.
type borrower struct {
	*shared
	bySum       map[rowfile.Sum]*loan
	byID        map[uint64]*loan
	loans       []*loan // Oldest first.
	fromArchive int
}

type loan struct {
	rowfile.Lack
	data []byte // Nil until it has come.

	fetch            *wire.RowsFetch
	beganAt, askedAt time.Duration
	unanswered       int
	inArchive        bool // It is being read there.
}

func newBorrower(s *shared) borrower {
	return borrower{shared: s, bySum: make(map[rowfile.Sum]*loan), byID: make(map[uint64]*loan)}
}

func (b *borrower) ask(lack rowfile.Lack) *loan {
	for len(b.loans) > 0 && (b.loans[0].data != nil || b.now-b.loans[0].beganAt > b.config.Patience) {
		b.forget(b.loans[0])
		b.loans[0], b.loans = nil, b.loans[1:]
	}
	l := b.bySum[lack.Sum]
	switch {
	case l == nil:
		l = &loan{Lack: lack, beganAt: b.now, fetch: b.fetchOf(lack.File, lack.At, lack.Length)}
		b.bySum[l.Sum], b.byID[l.fetch.ID], b.loans = l, l, append(b.loans, l)
	case b.now-l.askedAt < b.config.Retry:
		return l
	default:
		// A merge can copy a block unchanged, and the peers may by now have only the new file.
		l.Lack, l.fetch = lack, &wire.RowsFetch{ID: l.fetch.ID, File: lack.File.RowFileID, At: uint64(lack.At), Length: l.fetch.Length}
		b.askArchive(l)
	}
	peers := b.Node.Roster.InTouch()
	for _, peer := range peers {
		b.Node.Send(peer, l.fetch)
	}
	if l.askedAt, l.unanswered = b.now, len(peers); len(peers) == 0 {
		b.askArchive(l)
	}
	return l
}

func (b *borrower) forget(l *loan) {
	if delete(b.byID, l.fetch.ID); b.bySum[l.Sum] == l {
		delete(b.bySum, l.Sum)
	}
}

func (b *borrower) receive(answer *wire.RowsFetched) {
	l := b.byID[answer.ID]
	if l == nil || b.take(l, answer.Data) {
		return
	}
	if l.unanswered--; l.unanswered == 0 {
		b.askArchive(l)
	}
}

func (b *borrower) take(l *loan, data []byte) bool {
	if l.data == nil && l.Is(data) {
		l.data = bytes.Clone(data)
		b.forget(l)
	}
	return l.data != nil
}

func (b *borrower) askArchive(l *loan) {
	if !b.config.HasArchive || l.inArchive || b.fromArchive == mostArchiveLoans {
		return
	}
	l.inArchive = true
	b.fromArchive++
	lack := l.Lack
	store.Start(b.Jobs, store.JobFind, func(devices store.Devices) ([]byte, error) {
		return InArchive(devices.Archive)(lack.File, lack.At, lack.Length), nil
	}, func(data []byte, _ error) {
		l.inArchive = false
		b.fromArchive--
		b.take(l, data)
	})
}
