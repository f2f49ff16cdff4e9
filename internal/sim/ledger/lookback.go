package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// Past is an entry of TrimmedTopic, and what has become of it by now.
type Past struct {
	audit.Entry
	IsTaken, IsSuperseded bool // The first by anything but compaction.
	// HiddenFrom is a number of entries, with which any node has erased it. It is wire.Forever unless it is erased.
	HiddenFrom wire.Index
}

// PastOfTopic lists the entries of TrimmedTopic, the latest first.
func (l *Ledger) PastOfTopic() (past []Past) {
	for number := range TrimmedPartitions {
		stream := wire.PartitionStream(TrimmedTopic, number)
		start, oldest := l.Start(stream, l.End()), l.Cleaning.OldestOf(stream)
		for _, entry := range l.removals.partition(stream).entries {
			one := Past{entry.Entry, entry.erasedBy > 0 || entry.Offset < start || entry.Index < oldest, entry.superseded, wire.Forever}
			if entry.erasedBy > 0 {
				one.HiddenFrom = entry.erasedAfter + 1
			}
			past = append(past, one)
		}
	}
	slices.SortFunc(past, func(a, b Past) int { return cmp.Compare(b.Index, a.Index) })
	return past
}

// MayBeLatest reports whether a lookup that began when the log had so many entries may answer with a record, or with nil for none.
func (l *Ledger) MayBeLatest(key []byte, answer *audit.Entry, end wire.Index) bool {
	isBuried := false // Under a record that leaves no trace.
	for _, one := range l.PastOfTopic() {
		switch {
		case one.Key == nil || !bytes.Equal(one.Key, key):
		case answer != nil && one.Index == answer.Index:
			return one.Value != nil && bytes.Equal(one.Value, answer.Value) && end < one.HiddenFrom
		case answer == nil && one.Value == nil:
			return true
		case one.IsTaken || one.Value == nil && (one.IsSuperseded || one.Index >= end):
			isBuried = true
		case one.Index < end && !(one.IsSuperseded && isBuried):
			return false
		}
	}
	return answer == nil
}
