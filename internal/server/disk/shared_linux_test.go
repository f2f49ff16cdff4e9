package disk

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tideline/internal/core/storage/store"
)

// The writes of five replicas at Harrowgate's load.
const (
	sharingReplicas = 5
	frameEvery      = 333 * time.Microsecond
	frameBytes      = 15 * block
	segmentFrames   = 1092
	recycledFrames  = 3 * segmentFrames
	mostFlushFrames = largeBytes / frameBytes
	flushesAtOnce   = 4
)

// sharedDevice is what five replicas and a directory archive ask of one device, with none of their other work.
type sharedDevice struct {
	b        *testing.B
	ctx      context.Context
	began    time.Time
	frame    []byte
	archive  string
	replicas [sharingReplicas]*sharer
	others   sync.WaitGroup

	archived, replayed atomic.Int64 // Bytes.
}

type sharer struct {
	*Disk
	scheduler Scheduler
	landed    []time.Duration // When each frame was durable.
}

// BenchmarkASharedDevice reports how long a frame waits for its third copy. Give it -benchtime 5000x, and TMPDIR on the device.
func BenchmarkASharedDevice(b *testing.B) {
	b.Run("alone", func(b *testing.B) { newSharedDevice(b).run() })
	b.Run("archive", func(b *testing.B) { d := newSharedDevice(b); d.run(d.uploadEach) })
	b.Run("replays", func(b *testing.B) { d := newSharedDevice(b); d.run(d.uploadEach, d.replay(1), d.replay(2)) })
}

func newSharedDevice(b *testing.B) *sharedDevice {
	d := &sharedDevice{b: b, frame: make([]byte, frameBytes), archive: b.TempDir()}
	rand.Read(d.frame)
	for i := range d.replicas {
		r := &sharer{Disk: openDisk(b, b.TempDir(), true), landed: make([]time.Duration, b.N)}
		for _, name := range []string{"log", "manifest", "anchor", "0"} {
			must(b, r.Allocate(name, 0))
		}
		must(b, r.Write("log", 0, d.frames(min(b.N, recycledFrames))...))
		d.replicas[i] = r
	}
	return d
}

func (d *sharedDevice) frames(count int) store.Parts {
	return slices.Repeat(store.Parts{d.frame}, count)
}

func (d *sharedDevice) check(err error) {
	if err != nil {
		d.b.Error(err)
	}
}

func (d *sharedDevice) run(others ...func()) {
	ctx, stop := context.WithCancel(d.b.Context())
	d.ctx, d.began = ctx, time.Now()
	var logs sync.WaitGroup
	for _, r := range d.replicas {
		logs.Go(func() { d.writeLog(r) })
		d.others.Go(func() { d.seal(r) })
	}
	for _, other := range others {
		d.others.Go(other)
	}
	logs.Wait()
	stop()
	microseconds := float64(time.Since(d.began).Microseconds())
	d.b.ReportMetric(float64(d.b.N*frameBytes)/microseconds, "log-MB/s")
	d.b.ReportMetric(float64(d.archived.Load())/microseconds, "archived-MB/s")
	d.b.ReportMetric(float64(d.replayed.Load())/microseconds, "replayed-MB/s")
	d.others.Wait()
	waits := d.waitsForAMajority()
	d.b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
	d.b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
	d.b.ReportMetric(0, "ns/op")
}

func (d *sharedDevice) waitsForAMajority() (waits []time.Duration) {
	var durable [sharingReplicas]time.Duration
	for frame := range d.b.N {
		for i, r := range d.replicas {
			durable[i] = max(durable[i], r.landed[frame])
		}
		waits = append(waits, slices.Sorted(slices.Values(durable[:]))[sharingReplicas/2]-time.Duration(frame)*frameEvery)
	}
	slices.Sort(waits)
	return waits
}

func (d *sharedDevice) writeLog(r *sharer) {
	var flushes sync.WaitGroup
	places := make(chan struct{}, flushesAtOnce)
	for next := 0; next < d.b.N; {
		sleepExactly(time.Duration(next)*frameEvery - time.Since(d.began))
		places <- struct{}{}
		first, within := next, next%recycledFrames
		next = min(max(first, int(time.Since(d.began)/frameEvery))+1, first+mostFlushFrames, first+recycledFrames-within, d.b.N)
		count := next - first
		flushes.Go(func() {
			d.check(r.ForLog(&r.scheduler).WriteSynced("log", int64(within*frameBytes), d.frames(count)...))
			copy(r.landed[first:], slices.Repeat([]time.Duration{time.Since(d.began)}, count))
			<-places
		})
	}
	flushes.Wait()
}

func (d *sharedDevice) seal(r *sharer) {
	for generation := 0; d.ctx.Err() == nil; generation++ {
		next := time.After(20 * time.Millisecond)
		d.check(r.Write("manifest", 0, d.frame[:block]))
		d.check(r.Write("manifest", 2*block, d.frame[:block]))
		d.check(r.Sync("manifest"))
		d.check(r.Rename(fmt.Sprint(generation), fmt.Sprint(generation+1)))
		d.check(r.SyncDirectory())
		d.check(r.WriteSynced("anchor", 0, d.frame[:block]))
		<-next
	}
}

// uploadEach has the followers take turns. A segment is read back once as it goes up, and once more before it is dropped.
func (d *sharedDevice) uploadEach() {
	for segment := 0; d.ctx.Err() == nil; segment++ {
		r, path := d.replicas[1+segment%4], filepath.Join(d.archive, fmt.Sprint(segment))
		objects := ObjectsBeside(r.path, r.scheduler.Lane(Archiving))
		d.others.Go(func() {
			d.check(objects.Write(path, d.frames(segmentFrames), func() error { return nil }))
			var lanes sync.WaitGroup
			for lane := range 8 {
				lanes.Go(func() { d.read(objects, path, lane*2*largeBytes, 2*largeBytes) })
			}
			lanes.Wait()
			d.read(objects, path, 0, segmentFrames*frameBytes)
			d.archived.Add(segmentFrames * frameBytes)
		})
		time.Sleep(segmentFrames * frameEvery)
	}
}

func (d *sharedDevice) read(objects Objects, path string, from, length int) {
	for at := from; at < from+length; at += largeBytes {
		_, err := objects.Read(path, int64(at), largeBytes)
		d.check(err)
	}
}

// replay reads a replica's log as fast as it is let, with several jobs.
func (d *sharedDevice) replay(replica int) func() {
	r := d.replicas[replica]
	return func() {
		for range 4 {
			d.others.Go(func() {
				for at := 0; d.ctx.Err() == nil; at = (at + 1<<20) % (recycledFrames * frameBytes) {
					data, err := r.Yielding(r.scheduler.Lane(Replay)).Read("log", int64(at), 1<<20)
					d.check(err)
					d.replayed.Add(int64(len(data)))
				}
			})
		}
	}
}

// sleepExactly blocks its thread, since Go's timers are rounded up to a millisecond.
func sleepExactly(length time.Duration) {
	if length > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(length))), nil)
	}
}
