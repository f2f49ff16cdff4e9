// Command large runs five real replicas at the largest sizes that the log is meant for, and checks their answers. None of its trials
// is a part of `make test`.
//
//	make terabytes FLAGS='-dir /dev/shm/a'   2 TiB on each voter, then restarts, an emptied disk, a replacement and retention
//	make billions  FLAGS='-dir /dev/shm/b'   more than 2^32 entries, in one stream, under delete_old
//	make behind    FLAGS='-dir /dev/shm/c'   a follower that returns 90 million entries behind, and is needed at once
//
// A trial that fails or is interrupted leaves its directory, and the first two go on from there. One that passes removes what it stored.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

var (
	program = flag.String("program", "bin/tideline", "the program to run")
	parent  = flag.String("dir", os.TempDir(), "where to keep the trial's directory")
	port    = flag.Int("port", 0, "the first of 100 ports; by default any that are free")
	mostGB  = flag.Float64("most-gb", 12, "stop before the trial's directory takes more than this")
	gib     = flag.Uint64("gib", 2048, "terabytes: the size of the log")
	entries = flag.Uint64("entries", 1<<32+50_000_000, "billions: how many to append")
	lag     = flag.Uint64("lag", 90_000_000, "behind: how many entries the follower misses")
)

var trials = map[string]func(ctx context.Context, dir string) error{"terabytes": terabytes, "billions": billions, "behind": behind}

func main() {
	flag.Parse()
	trial := trials[flag.Arg(0)]
	if trial == nil || flag.NArg() != 1 {
		log.Fatal("usage: large [flags] terabytes|billions|behind")
	}
	dir, err := filepath.Abs(filepath.Join(*parent, "tideline-"+flag.Arg(0)))
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, fail := context.WithCancelCause(ctx)
	go func() { fail(guardRoom(ctx, dir)) }()
	if err := trial(ctx, dir); err != nil {
		log.Fatalf("FAILED, and left %s: %v", dir, errors.Join(err, context.Cause(ctx)))
	}
	log.Print("PASSED")
	if err := os.RemoveAll(dir); err != nil {
		log.Fatal(err)
	}
}

// guardRoom returns once the directory takes nine tenths of what it may. The rest is for what is written until the next look.
func guardRoom(ctx context.Context, dir string) error {
	for ctx.Err() == nil {
		began := time.Now()
		if used := float64(storedBytes(dir)) / 1e9; used > *mostGB*0.9 {
			return fmt.Errorf("the trial takes %.1f GB, and -most-gb is %g", used, *mostGB)
		}
		time.Sleep(max(time.Second, min(20*time.Since(began), 30*time.Second))) // It may have to look at 160,000 files.
	}
	return nil
}

func storedBytes(dir string) (bytes int64) {
	const statBlockBytes = 512
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error { // Files come and go meanwhile.
		if path == filepath.Join(dir, mountPoint) {
			return fs.SkipDir
		}
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
			}
		}
		return nil
	})
	return bytes
}
