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
	RetainBytes int64 // After so many, a replica writes over its oldest. If it is 0, never.
	HasArchive  bool  // One more copy, all of it to fresh blocks.
	Within      time.Duration
}

// Sustain makes those writes as fast as it can, and returns the bytes of log a second over the later half of its time.
//
// A second's probe may measure only a cache. Many disks, and most virtual ones, are several times slower once that is full.
func Sustain(ctx context.Context, dir string, log Log) (float64, error) {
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
	began, ends := time.Now(), []time.Duration{0}
	for round := int64(0); round < writesFor(log.Bytes) && ends[round] <= log.Within; round++ {
		var writers errgroup.Group
		for i, file := range files {
			writers.Go(func() error { return file.WriteAndSync(data, round%rings[i]*writeBytes) })
		}
		if err := cmp.Or(writers.Wait(), ctx.Err()); err != nil {
			return 0, err
		}
		ends = append(ends, time.Since(began))
	}
	return laterRate(ends) * writeBytes, nil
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

// laterRate is the rounds a second in the later half of the time, given its start and the end of each round.
func laterRate(ends []time.Duration) float64 {
	last := len(ends) - 1
	middle, _ := slices.BinarySearch(ends, ends[last]/2)
	middle = min(middle, last-1)
	return float64(last-middle) / (ends[last] - ends[middle]).Seconds()
}
