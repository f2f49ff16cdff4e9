package coldrows

import (
	"slices"

	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
)

// fullCheck reads at full speed the files that the state named when it began, in the order of their numbers.
type fullCheck struct {
	passed, last uint64
	busy         bool
	sound        []uint64
}

// BeginCheck starts a reading of every file, in place of any earlier one.
func (k *Keeper) BeginCheck() { k.checking = &fullCheck{last: k.State.Cold.Numbered} }

// IsChecking reports whether one of those files has yet to be found sound.
func (k *Keeper) IsChecking() bool { return k.checking != nil && k.checking.passed < k.checking.last }

// CheckedNames lists the files that have been found sound, and are still wanted.
func (k *Keeper) CheckedNames() (names []string) {
	for _, file := range k.shelf.wanted {
		if slices.Contains(k.checking.sound, file.Number) && k.shelf.has(file) {
			names = append(names, rowfile.Name(file.RowFileID))
		}
	}
	return names
}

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
			c.passed, c.sound = next.Number, append(c.sound, next.Number)
		} else {
			s.suspect(next) // It is read again once it has been repaired.
		}
	})
}
