// Package probe measures the machine itself, so that a benchmark's figures can be read against what was possible.
package probe

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline/internal/core/wire"
	"tideline/internal/server/disk"
)

const (
	// Writers is how many write at once, as the replicas of a cluster on one machine do.
	Writers    = 5
	writeBytes = 2 << 20
	fileBytes  = 512 << 20
	writeFor   = time.Second
	// A median needs few tries, and a slow machine should not be kept waiting for them.
	mostTries, tryFor = 300, 300 * time.Millisecond
)

// Disk is what a directory's device can do.
type Disk struct {
	Sync           time.Duration // The median time to write one block and sync it.
	BytesPerSecond float64       // Over all Writers, each syncing every write.
	Direct         bool
}

// MeasureDisk takes about a second, and leaves nothing in the directory.
func MeasureDisk(ctx context.Context, dir string) (result Disk, err error) {
	// It is the kind of memory that replicas write from. Random bytes defeat a device that compresses.
	data, unmap, err := disk.MapBuffer(writeBytes)
	if err != nil {
		return result, err
	}
	defer unmap()
	rand.Read(data)
	var files [Writers]*disk.Bare
	for i := range files {
		path := filepath.Join(dir, fmt.Sprint("probe-", i))
		defer os.Remove(path)
		if files[i], err = disk.CreateBare(path, fileBytes); err != nil {
			return result, err
		}
		defer files[i].Close()
	}
	result.Direct = files[0].Direct()
	result.Sync, err = median(func(try int) error {
		return files[0].WriteAndSync(data[:wire.BlockBytes], int64(try)*wire.BlockBytes)
	})
	if err == nil {
		result.BytesPerSecond, err = writeRate(ctx, files, data)
	}
	return result, err
}

func writeRate(ctx context.Context, files [Writers]*disk.Bare, data []byte) (float64, error) {
	// All stop when the first does, so that the rate is always that of five at once.
	ctx, stop := context.WithTimeout(ctx, writeFor)
	defer stop()
	var written [Writers]int64
	var writers errgroup.Group
	began := time.Now()
	for i, file := range files {
		writers.Go(func() error {
			defer stop()
			for ; written[i] == 0 || written[i] < fileBytes && ctx.Err() == nil; written[i] += writeBytes {
				if err := file.WriteAndSync(data, written[i]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := writers.Wait()
	var total int64
	for _, bytes := range written {
		total += bytes
	}
	return float64(total) / time.Since(began).Seconds(), err
}

// LoopbackRoundTrip is the median time for a byte to be echoed over TCP within this machine.
func LoopbackRoundTrip() (time.Duration, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	go func() {
		if far, err := listener.Accept(); err == nil {
			defer far.Close()
			_, _ = io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) // Plain reads and writes, not splice.
		}
	}()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer near.Close()
	var one [1]byte
	return median(func(int) error {
		if _, err := near.Write(one[:]); err != nil {
			return err
		}
		_, err := near.Read(one[:])
		return err
	})
}

// RemoteRoundTrip is the median time to open a connection to the first address that accepts one. That takes one
// round trip, and nothing of the program that listens.
func RemoteRoundTrip(addrs []string) (trip time.Duration, err error) {
	for _, addr := range addrs {
		trip, err = median(func(int) error {
			connection, err := net.DialTimeout("tcp", addr, 5*time.Second)
			if err == nil {
				go connection.Close()
			}
			return err
		})
		if err == nil {
			break
		}
	}
	return trip, err
}

func median(try func(number int) error) (time.Duration, error) {
	var times []time.Duration
	for start := time.Now(); len(times) == 0 || len(times) < mostTries && time.Since(start) < tryFor; {
		began := time.Now()
		if err := try(len(times)); err != nil {
			return 0, err
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times[len(times)/2], nil
}
