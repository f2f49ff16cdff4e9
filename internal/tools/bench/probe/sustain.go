package probe

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline/internal/server/disk"
)

// Log is the least that any replicated log must write for a run: each copy of the entries' own bytes, once.
type Log struct {
	Bytes       int64
	RetainBytes int64         // After so many, a replica writes over its oldest. If it is 0, never.
	HasArchive  bool          // One more copy, all of it to fresh blocks.
	Lasts       time.Duration // The bytes come evenly over this time.
}

// Sustain makes those writes at the log's pace, and returns the furthest that it fell behind.
//
// A second's probe may measure only a cache, and so may a writer that hurries through the run in a fraction of its time. Many
// virtual disks are ten times slower for spells. See journal/measurements/the-hosts-write-cache.md.
func Sustain(ctx context.Context, dir string, log Log) (time.Duration, error) {
	data, unmap, err := disk.MapBuffer(writeBytes)
	if err != nil {
		return 0, err
	}
	defer unmap()
	rand.Read(data)
	rings := log.rings()
	files := make([]*disk.Bare, len(rings))
	for i, writes := range rings {
		path := filepath.Join(dir, fmt.Sprint("probe-", i))
		defer os.Remove(path)
		if files[i], err = disk.CreateBare(path, writes*writeBytes); err != nil {
			return 0, err
		}
		defer files[i].Close()
	}
	return keepPace(writesFor(log.Bytes), log.Lasts, func(round int64) error {
		var writers errgroup.Group
		for i, file := range files {
			writers.Go(func() error { return file.WriteAndSync(data, round%rings[i]*writeBytes) })
		}
		return cmp.Or(writers.Wait(), ctx.Err())
	})
}

// keepPace spreads some rounds evenly over a time, and stops when that is up. It returns the longest that one took, from when it was due.
func keepPace(rounds int64, lasts time.Duration, write func(round int64) error) (longest time.Duration, err error) {
	began := time.Now()
	for round := int64(0); round < rounds && err == nil && time.Since(began) <= lasts; round++ {
		due := began.Add(lasts / time.Duration(rounds) * time.Duration(round))
		time.Sleep(time.Until(due))
		err = write(round)
		longest = max(longest, time.Since(due))
	}
	return longest, err
}

// rings is how many writes each file holds.
func (l Log) rings() []int64 {
	rings := slices.Repeat([]int64{writesFor(min(cmp.Or(l.RetainBytes, l.Bytes), l.Bytes))}, Writers)
	if l.HasArchive {
		rings = append(rings, writesFor(l.Bytes))
	}
	return rings
}

func writesFor(bytes int64) int64 { return max(1, (bytes+writeBytes-1)/writeBytes) }
