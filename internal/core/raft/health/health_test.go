package health

import (
	"testing"
	"time"

	"tideline/internal/core/base/timing"
)

const (
	ms = time.Millisecond
	// never is what a leader that keeps its follower's trust for ten seconds is given.
	never = 10 * time.Second
)

// leader describes how a leader behaves toward one follower.
type leader struct {
	latency                     time.Duration // Of its answers.
	ignores                     bool          // It answers no probes.
	bytesPerSecond              uint64
	roundTrip, diskLag          time.Duration
	lossy                       bool
	lossRate                    LossRate
	quorumRoundTrip, quorumSync time.Duration
	baseline                    Baseline
	irreplaceable               bool
	starting                    bool
	full                        bool // It refuses writes at once, for want of room.
}

// follower drives a Monitor.
type follower struct {
	Monitor
	now        time.Duration
	probes     []time.Duration // Unanswered.
	replicated uint64
}

// follow lets time pass, and returns how long the leader was trusted, up to never.
func (f *follower) follow(l leader) time.Duration {
	const tick = 10 * ms
	timers := timing.For(l.baseline.RoundTrip)
	began := f.now
	for f.now-began < never {
		f.now += tick
		if f.now%timers.PeerStatus == 0 {
			f.probes = append(f.probes, f.now)
		}
		for len(f.probes) > 0 && !l.ignores && f.now-f.probes[0] >= l.latency {
			f.Answered(f.now, f.probes[0])
			f.probes = f.probes[1:]
		}
		if l.full {
			f.Replied(f.now)
		}
		f.replicated += l.bytesPerSecond / uint64(time.Second/tick)
		backlog := l.bytesPerSecond * uint64(l.latency) / uint64(time.Second)
		f.Observe(f.now, &timers, Observation{
			Baseline: l.baseline, Replaceable: !l.irreplaceable, UsualRoundTrip: l.roundTrip, Lossy: l.lossy, DiskLag: l.diskLag,
			ReplicatedBytes: f.replicated, Settled: f.replicated, LogEnd: f.replicated + backlog, Starting: l.starting,
			LossRate: l.lossRate, QuorumRoundTrip: l.quorumRoundTrip, QuorumSync: l.quorumSync, Full: l.full,
		})
		if !f.Trusted() {
			break
		}
	}
	return f.now - began
}

func TestHowLongALeaderIsTrusted(t *testing.T) {
	const full = 100 << 20 // Bytes a second.
	far := Baseline{RoundTrip: 150 * ms, UsualRoundTrip: 150 * ms}
	for name, test := range map[string]struct {
		leader      leader
		least, most time.Duration
	}{
		"idle":                          {leader{}, never, never},
		"answers nothing":               {leader{ignores: true}, 500 * ms, 650 * ms},
		"answers nothing, and is busy":  {leader{ignores: true, bytesPerSecond: full}, 500 * ms, 750 * ms},
		"answers nothing, as all would": {leader{ignores: true, irreplaceable: true}, never, never},
		"overloaded":                    {leader{latency: 3 * time.Second, bytesPerSecond: full}, never, never},
		"overloaded, and a bit slower":  {leader{latency: 3 * time.Second, bytesPerSecond: full * 0.625}, never, never},
		"throttled":                     {leader{latency: 3 * time.Second, bytesPerSecond: full / 4}, 600 * ms, 1500 * ms},
		"losing packets": {
			leader{latency: 3 * time.Second, bytesPerSecond: full * 0.625, lossy: true}, 600 * ms, 1500 * ms,
		},
		"busy, and yet to commit in its term": {
			leader{latency: 3 * time.Second, bytesPerSecond: full, starting: true}, 500 * ms, 750 * ms,
		},
		"further away than its peers":       {leader{latency: 200 * ms, roundTrip: 100 * ms, bytesPerSecond: full}, time.Second, 1100 * ms},
		"on time, but resending":            {leader{lossRate: million / 50, bytesPerSecond: full}, time.Second, 1100 * ms},
		"resending as its peers do":         {leader{lossRate: million / 50, baseline: Baseline{LossRate: million / 200}}, never, never},
		"committing with a distant replica": {leader{quorumRoundTrip: 100 * ms, bytesPerSecond: full}, time.Second, 1100 * ms},
		"committing with a slow disk":       {leader{quorumSync: 200 * ms, bytesPerSecond: full}, time.Second, 1100 * ms},
		"on a slow disk":                    {leader{diskLag: 200 * ms, bytesPerSecond: full}, time.Second, 1100 * ms},
		"as far away as its peers":          {leader{latency: 450 * ms, roundTrip: 150 * ms, baseline: far}, never, never},
		"full, and still saving groups' offsets on slow disks": {
			leader{ignores: true, full: true, bytesPerSecond: 10_000, baseline: Baseline{Sync: 30 * ms}}, 500 * ms, 750 * ms,
		},
		"waiting for slow disks": {
			leader{latency: 3 * time.Second, bytesPerSecond: 10_000, baseline: Baseline{Sync: 200 * ms}}, never, never,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := &follower{Monitor: NewMonitor(1 << 20)}
			f.follow(leader{bytesPerSecond: full})
			if got := f.follow(test.leader); got < test.least || got > test.most {
				t.Errorf("it was trusted for %v, not %v to %v", got, test.least, test.most)
			}
		})
	}
}

func TestATrickleIsNoExcuseForLosingPackets(t *testing.T) {
	const trickle = 50_000 // Bytes a second. With tiny limits, that is all that any leader has kept up.
	f := &follower{Monitor: NewMonitor(6000)}
	f.follow(leader{bytesPerSecond: trickle})
	if got := f.follow(leader{latency: 3 * time.Second, bytesPerSecond: trickle, lossy: true}); got > 1500*ms {
		t.Errorf("it was trusted for %v", got)
	}
}
