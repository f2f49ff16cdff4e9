package coldrows

import (
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
)

// fullCheck reads at full speed the files that the state named when it began, in the order of their numbers.
type fullCheck struct {
	passed, last uint64
	busy         bool
}

// BeginCheck starts a reading of every file, in place of any earlier one.
func (k *Keeper) BeginCheck() { k.checking = &fullCheck{last: k.State.Cold.Numbered} }

// IsChecking reports whether one of those files has yet to be found sound.
func (k *Keeper) IsChecking() bool { return k.checking != nil && k.checking.passed < k.checking.last }

func (c *fullCheck) advance(s *shelf) {
	var next *rowfile.File
	for _, file := range s.wanted {
		if c.passed < file.Number && file.Number <= c.last && (next == nil || file.Number < next.Number) {
			next = file
		}
	}
	if next == nil {
		c.passed = c.last
	}
	if next == nil || c.busy || !s.has(next) {
		return
	}
	c.busy = true
	store.Start(s.Jobs, store.JobRows, func(devices store.Devices) (bool, error) {
		return rowfile.IsSound(&next.RowFile, OnDisk(devices.Disk)(next, 0, int(next.Bytes))), nil
	}, func(isSound bool, _ error) {
		if c.busy = false; isSound {
			c.passed = next.Number
		} else {
			s.suspect(next) // It is read again once it has been repaired.
		}
	})
}
