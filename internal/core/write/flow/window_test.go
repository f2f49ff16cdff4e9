package flow

import (
	"testing"
	"time"
)

const usual, most, write = 2 << 20, 32 << 20, 32 << 10

func send(w *Window, now time.Duration, bytes int) Flight {
	flight := w.Begin(now)
	w.Add(&flight, bytes)
	return flight
}

// path is a bottleneck of a fixed rate, and a fixed delay behind it.
type path struct {
	bytesPerSecond int
	delay          time.Duration
	smallWrites    bool // Small writes share it.
}

// keepFull sends as much as the window allows for some seconds, and returns the rate and the latency in the last one.
func keepFull(w *Window, now *time.Duration, p path, seconds time.Duration) (bytesPerSecond int, latency time.Duration) {
	type arrival struct {
		Flight
		at time.Duration
	}
	var onTheWay []arrival
	end, freeAt := *now+seconds*time.Second, *now
	for {
		for *now < end && w.Admits(write) {
			if p.smallWrites {
				w.Release(send(w, *now, 100))
			}
			freeAt = max(freeAt, *now) + write*time.Second/time.Duration(p.bytesPerSecond)
			onTheWay = append(onTheWay, arrival{send(w, *now, write), freeAt + p.delay})
		}
		if len(onTheWay) == 0 {
			return bytesPerSecond, latency
		}
		first := onTheWay[0]
		onTheWay, *now = onTheWay[1:], first.at
		w.Release(first.Flight)
		w.Measure(*now, first.Flight)
		if *now > end-time.Second && *now <= end {
			bytesPerSecond += write
			latency = max(latency, *now-first.SentAt)
		}
	}
}

func TestTheWindowFillsEachPathAndKeepsItsQueueShort(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		path
		mostLatency time.Duration
	}{
		"a fast disk":         {path{200e6, ms, false}, 80 * ms},
		"beside small writes": {path{400e6, ms, true}, 15 * ms},
		"a distant site":      {path{100e6, 150 * ms, true}, 250 * ms},
		"a slow sync":         {path{200e6, 60 * ms, true}, 150 * ms},
		"a very slow link":    {path{5e6, ms, false}, 300 * ms},
		"a very slow sync":    {path{50e6, 400 * ms, false}, 650 * ms},
	} {
		// The window has learned another path first, as when a disk or a link becomes slow.
		w, now := NewWindow(usual, most), time.Second
		keepFull(&w, &now, path{1e9, ms / 2, false}, 1)
		rate, latency := keepFull(&w, &now, test.path, 20)
		if rate < test.bytesPerSecond*9/10 || latency > test.mostLatency {
			t.Errorf("%s: %d bytes a second of %d, with a latency of %v", name, rate, test.bytesPerSecond, latency)
		}
	}
}

func TestWritesGatherOnlyBehindOthers(t *testing.T) {
	w := NewWindow(usual, most)
	first := send(&w, 0, write)
	w.Measure(8*time.Millisecond, first)
	send(&w, 10*time.Millisecond, write)
	if w.SendAt(false) != 11*time.Millisecond || w.SendAt(true) != 0 {
		t.Errorf("a partial batch is due at %v, and a full one at %v", w.SendAt(false), w.SendAt(true))
	}
	w.Release(first)
	w.Release(first)
	if w.SendAt(false) != 0 {
		t.Error("a lone write was made to wait")
	}
}

func TestABusyPathThatIsQuickGetsFewerBatches(t *testing.T) {
	const micro = time.Microsecond
	for _, c := range []struct {
		latency  time.Duration
		inFlight int
		want     time.Duration
	}{{1600 * micro, 1 << 10, 200 * micro}, {1600 * micro, 100 << 10, 700 * micro}, {400 * micro, 100 << 10, 200 * micro}} {
		w := NewWindow(usual, most)
		first := send(&w, 0, 1<<10)
		w.Release(first)
		w.Measure(c.latency, first)
		send(&w, time.Second, c.inFlight)
		if got := w.SendAt(false) - time.Second; got != c.want {
			t.Errorf("%+v: writes gather for %v", c, got)
		}
	}
}

// Each batch takes a while whatever its size, and longer the larger it is, and the next begins only when it is done. With
// 2 MiB in flight such a path carries 130 MB/s, and with 8 MiB 250.
func TestSmallWritesAreNotHeldBackOnAPathThatNeedsLargeBatches(t *testing.T) {
	w, now, rate := NewWindow(usual, most), time.Second, 0.0
	for range 50 {
		flight := w.Begin(now)
		for w.Admits(1024) {
			w.Add(&flight, 1024)
		}
		took := 10*time.Millisecond + time.Duration(flight.Bytes)*time.Second/360e6
		now += took
		w.Release(flight)
		w.Measure(now, flight)
		rate = float64(flight.Bytes) / took.Seconds()
	}
	if rate < 280e6 {
		t.Errorf("the path carries only %.0f MB/s", rate/1e6)
	}
}

func TestAHugeWriteClosesTheWindowOnlyToOthersOfItsSize(t *testing.T) {
	w := NewWindow(usual, most)
	send(&w, 0, 100)
	send(&w, 0, 5*usual)
	if !w.Admits(100) || !w.Admits(write) || w.Admits(5*usual) {
		t.Errorf("it admits a small write: %t, a large one: %t, a huge one: %t", w.Admits(100), w.Admits(write), w.Admits(5*usual))
	}
}

// The time that a huge write takes looks like a long path, for which the window would open.
func TestHugeWritesGoOneAtATimeBesideSmallOnes(t *testing.T) {
	w, now := NewWindow(usual, most), time.Second
	for range 50 {
		small, huge := send(&w, now, 100), send(&w, now, 4*usual)
		if w.Admits(4 * usual) {
			t.Fatal("a second huge write was admitted")
		}
		now += 200 * time.Millisecond
		for _, flight := range []Flight{small, huge} {
			w.Release(flight)
			w.Measure(now, flight)
		}
	}
}
