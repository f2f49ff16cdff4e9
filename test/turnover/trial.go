package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/test/mocks3"
)

const (
	customers, erasedMark = "customers", "the address of a customer who has left"
	warmUp                = 5 * time.Second
	// longestErasure is in periods. One may have to wait for another's collection, and a kill begins each again.
	longestErasure = 10
)

type trial struct {
	*local.Cluster
	store *mocks3.Store
	log   *client.Client
	fail  context.CancelCauseFunc

	producers               []*producer
	waits                   atomic.Pointer[waits] // Of this period.
	acknowledged, delivered atomic.Uint64         // See stamp.at.

	asked    int
	erasures sync.WaitGroup
	mutex    sync.Mutex
	took     []time.Duration // By those that have ended.
	peaks    []usage         // Of each period.
}

// usage is the bytes of the fullest disk, of the archive, and of the largest replica's memory.
type usage [3]int64

func (t *trial) run(ctx context.Context) (err error) {
	ctx, t.fail = context.WithCancelCause(ctx)
	defer t.fail(nil)
	if t.log, err = client.New(client.Config{Addrs: t.Addrs()}); err != nil {
		return err
	}
	defer t.log.Close()
	err = errors.Join(
		t.log.CreateTopic(ctx, compacted, partitions, map[string]string{"cleanup.policy": "compact"}),
		t.log.CreateTopic(ctx, expiring, partitions, map[string]string{"retention.ms": fmt.Sprint(retention.Milliseconds())}),
		t.log.CreateTopic(ctx, customers, 1, map[string]string{"retention.ms": "-1"}),
	)
	if err != nil {
		return err
	}
	t.waits.Store(new(waits))
	var load sync.WaitGroup
	until := time.Now().Add(warmUp + *length)
	for number := range uint64(producers) {
		p := &producer{number: number, latest: map[string]stamp{}}
		t.producers = append(t.producers, p)
		load.Go(func() { t.check(p.run(ctx, t, until)) })
	}
	go func() { t.check(t.follow(ctx)) }()
	usual, rest := t.conduct(ctx, until)
	load.Wait()
	t.check(t.auditExpiring(ctx))
	if t.erasures.Wait(); ctx.Err() == nil {
		t.check(t.audit(ctx))
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return t.judge(usual, rest)
}

func (t *trial) check(err error) {
	if err != nil {
		t.fail(err)
	}
}

// conduct returns the waits of the calm start, and those of the rest.
func (t *trial) conduct(ctx context.Context, until time.Time) (usual, rest *waits) {
	time.Sleep(warmUp)
	began := time.Now()
	t.waits.Store(new(waits))
	usual, rest = t.watch(ctx, began, began.Add(*calm)), new(waits)
	for round := 1; time.Until(until) > time.Second && ctx.Err() == nil; round++ {
		if t.erase(ctx); round%2 == 0 {
			t.erasures.Go(func() { t.check(t.kill(ctx, round/2)) })
		}
		rest.merge(t.watch(ctx, began, time.Now().Add(min(*period, time.Until(until)))))
	}
	return usual, rest
}

func (t *trial) erase(ctx context.Context) {
	key, began := fmt.Append(nil, "customer-", t.asked), time.Now()
	_, err := t.log.Append(ctx, client.Record{Topic: customers, Key: key, Value: []byte(erasedMark)},
		client.Record{Topic: customers, Value: fmt.Append(nil, "kept ", t.asked)})
	t.check(err)
	t.asked++
	number, _, err := t.log.Erase(ctx, client.Erasure{Name: customers, Key: key})
	t.check(err)
	t.erasures.Go(func() {
		ctx, stop := context.WithTimeout(ctx, longestErasure**period)
		defer stop()
		t.check(t.log.AwaitErasure(ctx, number, nil))
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.took = append(t.took, time.Since(began).Round(time.Second))
	})
}

// kill takes the replicas in turn, and so sooner or later the leader and the cleaner, a quarter of a period into an erasure.
func (t *trial) kill(ctx context.Context, turn int) error {
	time.Sleep(*period / 4)
	node := t.Nodes()[turn%len(t.Nodes())]
	node.Kill()
	time.Sleep(time.Second)
	if err := node.Start(); err != nil || ctx.Err() != nil {
		return err
	}
	return node.SlowSyncs(*syncTime)
}

// watch reports one period.
func (t *trial) watch(ctx context.Context, began, until time.Time) *waits {
	var peak usage
	for ; time.Now().Before(until) && ctx.Err() == nil; time.Sleep(min(time.Second, time.Until(until))) {
		peak[1] = max(peak[1], bytesIn(t.store.Objects()))
		for _, node := range t.Nodes() {
			peak[0], peak[2] = max(peak[0], bytesIn(node.Config.DataDir)), max(peak[2], node.Usage().PeakBytes)
		}
	}
	own := t.waits.Swap(new(waits))
	status, _ := t.log.Status(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.peaks = append(t.peaks, peak)
	fmt.Printf("%4.0f s: p50 %v, p99 %v; disk %d, archive %d, memory %d, overdue %d MiB; %d of %d erased; %.40s\n", time.Since(began).Seconds(),
		own.percentile(50), own.percentile(99), peak[0]>>20, peak[1]>>20, peak[2]>>20, status.Removal.OverdueBytes>>20, len(t.took), t.asked,
		status.Removal.Collection())
	return own
}

func bytesIn(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error { // Files come and go meanwhile.
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

// judge takes something to have levelled off if its peak in the last third of the run is under a quarter more than before.
func (t *trial) judge(usual, rest *waits) (err error) {
	fmt.Printf("the audit passed; erasures took %v; p99 %v, against %v at the start\n", t.took, rest.percentile(99), usual.percentile(99))
	for i, what := range []string{"disks", "archive", "memory"} {
		most := func(some []usage) int64 {
			return slices.MaxFunc(some, func(a, b usage) int { return int(a[i] - b[i]) })[i]
		}
		if third := len(t.peaks) / 3; third > 0 && most(t.peaks[len(t.peaks)-third:]) > most(t.peaks[:len(t.peaks)-third])*5/4 {
			err = errors.Join(err, fmt.Errorf("the %s did not level off", what))
		}
	}
	if rest.percentile(99) > usual.percentile(99)*3/2 {
		err = errors.Join(err, errors.New("the append p99 rose by over half"))
	}
	return err
}
