// Nats runs one of Tideline's workloads against five NATS JetStream servers, with the same generator and audit as
// `tideline bench`. It is a module of its own, so that Tideline does not depend on NATS. The script beside it runs the
// whole comparison.
//
// The workload must have one stream and no readers, and its only fault may be to kill or pause the leader.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"tideline/internal/tools/bench"
	"tideline/internal/tools/bench/workload"
)

var (
	binary   = flag.String("server", "nats-server", "the program that the servers run")
	parent   = flag.String("dir", "", "where to make the run's directory")
	jsonPath = flag.String("json", "", "also write the report to this file")
	// In batches of 500 NATS took 38,000 entries a second so, against 30,499. Off, so that each way is a run of its own. Use
	// it for NATS's best figure. See journal/measurements/against-nats.md.
	atomic = flag.Bool("atomic", false, "send the entries of an append as an atomic batch, and not as a fast one")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := run(ctx, flag.Arg(0))
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, path string) error {
	w, err := workload.Load(path)
	if err != nil {
		return err
	}
	if w.Streams.Count != 1 || len(w.Consumers) > 0 || len(w.Faults) > 1 {
		return errors.New("the workload must have one stream, no readers and at most one fault")
	}
	dir, err := os.MkdirTemp(*parent, "nats-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	servers, err := startServers(dir)
	defer servers.stop()
	if err != nil {
		return err
	}
	log := &jetStream{addrs: servers.addrs, atomic: *atomic, retries: len(w.Faults) > 0}
	if err := log.awaitCluster(ctx); err != nil {
		return err
	}
	options := bench.Options{
		Workload: w, Name: "NATS JetStream, " + filepath.Base(path), Seed: uint64(rand.Uint32()), Dir: dir,
		Addrs: servers.addrs, Peer: log, FaultsByHand: true, Progress: os.Stderr,
	}
	harmed := make(chan error, 1)
	if len(w.Faults) == 0 {
		harmed <- nil
	} else {
		const setUp = 6 * time.Second
		options.StartAt = time.Now().Add(setUp + w.Warmup.Duration())
		go func() { harmed <- servers.harm(ctx, log, w.Faults[0], options.StartAt) }()
	}
	result := bench.Run(ctx, options)
	if err := errors.Join(result.WriteText(os.Stdout), <-harmed); err != nil || !result.AuditOK {
		return errors.Join(err, errors.New("the benchmark failed"))
	}
	if *jsonPath == "" {
		return nil
	}
	file, err := os.Create(*jsonPath)
	if err != nil {
		return err
	}
	return errors.Join(result.WriteJSON(file), file.Close())
}
