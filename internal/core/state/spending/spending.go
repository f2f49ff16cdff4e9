// Package spending counts how much of the log each user has written, so that one user cannot fill the disks for all.
package spending

import (
	"math/bits"
	"strings"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// Counts is how much of the log each user has written, since this replica's retention last kept up. Replicas need not agree on it,
// so it is no part of a snapshot: see authorship. Each of them counts, so that an election does not wipe the slate.
type Counts struct {
	bytes  map[Spender]*int64
	counts []*author // The map's values point into these.

	// HasGap says that a snapshot has taken the state past frames which were not counted.
	HasGap bool
	// FileBytes is the size of a segment's file. The end that a segment leaves unused is spent like the rest.
	FileBytes int
	skipped   int // The end that the latest frame left unused, if that frame had no spender.
}

// Spender keeps a user's groups and removals apart from its other writes. When its producers are refused, its consumers go on,
// and it can delete what it has written.
type Spender struct {
	User   string // Empty without security, and for the leader's own commands.
	Groups bool   // And removals.
}

// Of is what a spender has written.
func (s *Counts) Of(spender Spender) int64 {
	if bytes := s.bytes[spender]; bytes != nil {
		return *bytes
	}
	return 0
}

// Forgive starts every count again.
func (s *Counts) Forgive() {
	clear(s.bytes)
	s.counts = s.counts[:0]
}

// ShrinkTo lowers the counts until they add up to no more than a limit. It keeps their proportions, since nobody knows whose
// bytes were freed.
func (s *Counts) ShrinkTo(limit int64) {
	total := s.total()
	if total <= limit {
		return
	}
	for _, count := range s.counts {
		high, low := bits.Mul64(uint64(count.bytes), uint64(limit))
		kept, _ := bits.Div64(high, low, uint64(total))
		count.bytes = int64(kept)
	}
}

// bill is what is left to pay of a frame's room on disk.
type bill struct {
	unpaid  int
	payer   *int64 // The spender of the frame's largest command. A small one that shares the frame did not make it overrun its file.
	largest int
}

func BillFor(frame wire.Frame) bill { return bill{unpaid: frame.SlotBytes()} }

// Settle charges for the padding and the index, since the smallest write can take a whole block. A frame that ends a segment
// also pays for the rest of its file. If it is an empty one, the frame that did not fit comes next, and that pays.
func (s *Counts) Settle(b *bill, frame wire.Frame) {
	unused := 0
	if frame.End().Segment() != frame.Start().Segment() {
		unused = max(s.FileBytes-int(frame.Start().Within())-frame.SlotBytes(), 0)
	}
	if b.payer == nil {
		s.skipped = unused
		return
	}
	*b.payer += int64(max(b.unpaid, 0) + s.skipped + unused)
	s.skipped = 0
}

func (s *Counts) countOf(spender Spender) *int64 {
	if bytes := s.bytes[spender]; bytes != nil {
		return bytes
	}
	if s.bytes == nil {
		s.bytes = make(map[Spender]*int64)
	}
	count := &author{Spender: Spender{strings.Clone(spender.User), spender.Groups}} // The name may point into a frame.
	s.bytes[count.Spender] = &count.bytes
	s.counts = append(s.counts, count)
	return &count.bytes
}

func (s *Counts) authors() (authors []author) {
	for _, count := range s.counts {
		authors = append(authors, *count)
	}
	return authors
}

func (s *Counts) addAll(authors []author) {
	for _, author := range authors {
		*s.countOf(author.Spender) += author.bytes
	}
}

func (s *Counts) Charge(frame *bill, spender Spender, size int) {
	bytes := s.countOf(spender)
	*bytes += int64(size)
	frame.unpaid -= size
	if size > frame.largest {
		frame.payer, frame.largest = bytes, size
	}
}

func SpenderOf(command wire.Command) Spender {
	switch command := command.(type) {
	case *wire.Append:
		return Spender{User: command.Owner}
	case *wire.Order:
		return Spender{User: command.Owner}
	case *wire.OpenClient:
		return Spender{User: command.Owner}
	case *wire.RetireClient:
		return Spender{User: command.Owner}
	case *wire.SetTopic:
		return Spender{User: command.Owner, Groups: command.Trimmed > 0}
	case *wire.Pack:
		return Spender{User: command.Owner}
	case *wire.Trim:
		return Spender{User: command.Owner, Groups: true}
	case *wire.ChangeTxn:
		return Spender{User: command.Owner}
	case *wire.ChangeCursors:
		return Spender{User: command.Owner}
	case *wire.ChangeGroup:
		return Spender{User: command.Owner, Groups: true}
	}
	return Spender{}
}

func (s *Counts) total() (total int64) {
	for _, count := range s.counts {
		total += count.bytes
	}
	return total
}

// Shares is how the last of the disks' room is divided. Any spender may write up to the floor, and the rest is shared.
type Shares struct{ floor, rest int64 }

// A user's floor is at most highestFloor, or half of a small segment. Its groups have one of their own, which is a part of that.
const highestFloor, groupsPart = 8 << 20, 8

// Divide keeps a floor for each user. Together they are at most about half of what was free when the counts began, and of the
// last so many bytes.
func (s *Counts) Divide(room, lastBytes int64, users int) Shares {
	if users < 2 {
		return Shares{rest: room}
	}
	floor := min(highestFloor, int64(s.FileBytes)/2, min(room+s.total(), lastBytes)/2/int64(users))
	return Shares{floor: floor, rest: room - (floor+floor/groupsPart)*int64(users)}
}

// HasUsedShare reports whether a spender may not write more.
func (s *Counts) HasUsedShare(spender Spender, shares Shares) bool {
	held := s.Of(spender)
	if spender.Groups {
		shares.floor /= groupsPart
	}
	return spender.User != "" && held >= shares.floor && quota.ShareLeft(held, held, held+shares.rest) <= 0
}
