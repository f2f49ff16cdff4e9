// Command turnover shows whether a log can run for ever. Five replicas with slow syncs take a steady load, while a bounded archive in a
// distant mock of S3 turns over beneath a compacted topic and a topic with retention. An entry is erased each minute, and a replica is
// killed every two. It fails unless the audit passes, every erasure ends, the disks, the archive and the memory level off, and the
// append p99 is within half again of the calm start's. By default it takes 30 minutes, and about 50 GB of room.
//
//	make turnover FLAGS='-dir /dev/shm'
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/test/mocks3"
)

var (
	program   = flag.String("program", "bin/tideline", "the program to run")
	parent    = flag.String("dir", "", "where to make the run's directory")
	length    = flag.Duration("length", 30*time.Minute, "how long the load runs")
	calm      = flag.Duration("calm", 30*time.Second, "how long it runs at first with no erasure and no kill")
	period    = flag.Duration("period", time.Minute, "between erasures; kills are twice as far apart")
	rate      = flag.Int("rate", 60_000, "appends of 1 KB a second")
	syncTime  = flag.Duration("sync", 2*time.Millisecond, "what each sync takes")
	delay     = flag.Duration("delay", 100*time.Millisecond, "of each request to the archive")
	retainMB  = flag.Int64("retain-mb", 2000, "what each replica keeps")
	archiveMB = flag.Int64("archive-mb", 6000, "what the archive keeps")
	segmentMB = flag.Int64("segment-mb", 64, "the size of a segment")
	logs      = flag.String("logs", "", "a directory to leave the replicas' logs in")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	const requestBytesPerSecond = 80e6
	dir, err := os.MkdirTemp(*parent, "turnover")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t := new(trial)
	if t.store, err = mocks3.Start(dir, *delay, requestBytesPerSecond); err != nil {
		return err
	}
	defer t.store.Close()
	t.Cluster, err = local.Open(local.Options{
		Dir: filepath.Join(dir, "cluster"), Binary: *program, RetainMB: *retainMB, Faults: true,
		Configure: func(settings *config.Config) {
			settings.Archive, settings.ArchiveRetainMB, settings.SegmentMB = t.store.Archive(), *archiveMB, *segmentMB
		},
	})
	if err != nil {
		return err
	}
	defer t.Close()
	if err = t.Start(); err == nil {
		_, err = t.Settle(ctx)
	}
	for _, node := range t.Nodes() {
		err = errors.Join(err, node.SlowSyncs(*syncTime))
	}
	if err == nil {
		err = t.run(ctx)
	}
	for _, node := range t.Nodes() {
		if *logs != "" {
			err = errors.Join(err, os.WriteFile(filepath.Join(*logs, node.String()+".log"), []byte(node.Log()), 0o600))
		}
	}
	return err
}
