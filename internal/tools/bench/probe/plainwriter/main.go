// Command plainwriter shows whether a disk could carry five replicas of any log. See journal/measurements/the-hosts-write-cache.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"

	"tideline/internal/tools/bench/probe"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "plainwriter:", err)
		os.Exit(1)
	}
}

func run() error {
	parent := flag.String("dir", os.TempDir(), "a directory on the disk")
	rate := flag.Float64("mb-s", 153.6, "how fast the log grows, in MB/s")
	retain := flag.Int64("retain-mb", 2000, "how many MiB each replica goes round; 0 keeps everything")
	archive := flag.Bool("archive", true, "write a sixth copy, to fresh blocks")
	lasts := flag.Duration("for", 65*time.Second, "how long to write")
	if flag.Parse(); flag.NArg() > 0 || !(*rate > 0) || *retain < 0 || *lasts <= 0 {
		return errors.New("it takes only flags, whose values must be positive")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp(*parent, "plainwriter-")
	if err != nil {
		return err
	}
	defer os.Remove(dir)
	log := probe.Log{Bytes: int64(*rate * 1e6 * lasts.Seconds()), RetainBytes: *retain << 20, HasArchive: *archive, Lasts: *lasts}
	lag, err := probe.Sustain(ctx, dir, log)
	if err == nil {
		fmt.Println("it fell up to", lag.Round(time.Millisecond), "behind")
	}
	return err
}
