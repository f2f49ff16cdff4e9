// Command distant measures the archive while a workload runs, against a loopback mock of a distant S3: its lag, how fast it takes a
// backlog, how soon an emptied replica votes, and replays of the whole log and of dense and rare streams. It needs room for the
// whole log, which is 70 GB by default. The load's closing audit reads all of that from each replica, which takes minutes more.
//
//	make build && go run ./test/distant -dir /dev/shm
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/test/mocks3"
)

var (
	program  = flag.String("program", "bin/tideline", "the program to measure")
	parent   = flag.String("dir", "", "where to make the run's directory")
	workload = flag.String("workload", "workloads/harrowgate.toml", "the load")
	length   = flag.Duration("length", 320*time.Second, "how long the load runs")
	rounds   = flag.Int("rounds", 3, "how often each figure is measured; with 0 only the load reports")
	delay    = flag.Duration("delay", 100*time.Millisecond, "of each request to the store")
	rate     = flag.Float64("rate", 80, "of each request to the store, in MB/s")
	retainMB = flag.Int64("retain-mb", 2000, "what each replica keeps")
	syncTime = flag.Duration("sync", 0, "what each sync takes, in whole milliseconds")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp(*parent, "distant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t := new(trial)
	if t.store, err = mocks3.Start(dir, *delay, *rate*1e6); err != nil {
		return err
	}
	defer t.store.Close()
	t.Cluster, err = local.Open(local.Options{
		Dir: filepath.Join(dir, "cluster"), Binary: *program, RetainMB: *retainMB, Prewarm: true,
		Configure: func(settings *config.Config) {
			settings.Archive, settings.Testing.SyncMS = t.store.Archive(), uint16(syncTime.Milliseconds())
		},
	})
	if err != nil {
		return err
	}
	defer t.Close()
	if err := t.Start(); err != nil {
		return err
	}
	if _, err := t.Settle(ctx); err != nil {
		return err
	}
	return t.underLoad(ctx, filepath.Join(dir, filepath.Base(*workload)))
}

// underLoad fails if the load ends before the measurements do, or fails its audit.
func (t *trial) underLoad(ctx context.Context, path string) error {
	text, err := os.ReadFile(*workload)
	if err != nil {
		return err
	}
	text = regexp.MustCompile(`(?m)^seconds = .*`).ReplaceAll(text, fmt.Append(nil, "seconds = ", length.Seconds()))
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	load, ended := exec.CommandContext(ctx, *program, "bench", path, "--addr", t.Addrs()[0]), make(chan error, 1)
	load.Stdout, load.Stderr = os.Stdout, os.Stderr
	go func() {
		ended <- load.Run()
		cancel(errLoadEnded)
	}()
	loaded, stop := context.WithTimeoutCause(ctx, *length, errLoadEnded)
	defer stop()
	if err := t.measure(loaded); err != nil {
		cancel(err)
		<-ended
		return err
	}
	return <-ended
}
