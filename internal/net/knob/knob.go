// Package knob is for a contest within one run. K_PLAN lists changes, such as "TWO=1 TURN=700,ROUND=600". In each spell of the wall clock
// a random half of them apply, and K_OUT gets a row of figures.
package knob

import (
	"fmt"
	"os"
	"path/filepath"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Knob is one setting.
type Knob struct {
	usual int64
	atomic.Int64
}

var all = map[string]*Knob{}

func knob(name string, usual int64) *Knob {
	all[name] = &Knob{usual: usual}
	all[name].Store(usual)
	return all[name]
}

// Micros is its value as a time.
func (k *Knob) Micros() time.Duration { return time.Duration(k.Load()) * time.Microsecond }

// The knobs.
var (
SHARE = knob("SHARE", 40)
SPERIOD = knob("SPERIOD", 1000)
ROUND = knob("ROUND", 400)
SHARD = knob("SHARD", 200)
TURN = knob("TURN", 250)
GATHER = knob("GATHER", 0)
STRETCH = knob("STRETCH", -1)
DIRECT = knob("DIRECT", 64)
FEW = knob("FEW", 16)
IDLE = knob("IDLE", 0)
NICE = knob("NICE", 3)
HALF = knob("HALF", 1)
SLICE = knob("SLICE", 300)
RR = knob("RR", 0)
SLACK = knob("SLACK", 50000)
RENO = knob("RENO", 0)
FAN = knob("FAN", 1000)
TWO = knob("TWO", 0)
NAPS = knob("NAPS", 0)
PREP = knob("PREP", 1)
FOOT = knob("FOOT", 1)
LAZY = knob("LAZY", 0)
C = knob("C", 0)
)

var waits [2][20000]atomic.Uint32

// Record counts a wait: 0 for an append, and 1 for a delivery.
func Record(kind int, wait time.Duration) { waits[kind][min(max(wait/(50*time.Microsecond), 0), 19999)].Add(1) }

func take(kind int) (p50, p99 float64) {
	var counts [20000]uint32
	total, seen := 0.0, 0.0
	for i := range counts {
		counts[i] = waits[kind][i].Swap(0)
		total += float64(counts[i])
	}
	for i, count := range counts {
		if seen < total/2 {
			p50 = float64(i+1) / 20
		}
		if seen < total*0.99 {
			p99 = float64(i+1) / 20
		}
		seen += float64(count)
	}
	return p50, p99
}

func used(pids ...int) (seconds float64) {
	for _, pid := range pids {
		var at unix.Timespec
		_ = unix.ClockGettime(int32(^pid<<3|2), &at)
		seconds += float64(at.Nano()) / 1e9
	}
	return seconds
}

func children() (pids []int) {
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		text, _ := os.ReadFile(file)
		if f := strings.Fields(string(text)); len(f) > 3 && f[3] == strconv.Itoa(os.Getpid()) {
			pid, _ := strconv.Atoi(f[0])
			pids = append(pids, pid)
		}
	}
	return pids
}

var yielding = map[int]bool{}

func setThreads(baseNice int32, allowed unix.CPUSet) {
	half := allowed
	for core := 0; HALF.Load() > 0 && half.Count() > allowed.Count()/2; core++ {
		half.Clear(core)
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		s, err := unix.SchedGetAttr(id, 0)
		if err != nil {
			continue
		}
		if yielding[id] = yielding[id] || s.Nice > baseNice; yielding[id] {
			s.Policy, s.Nice = unix.SCHED_BATCH, baseNice+int32(NICE.Load())
			if IDLE.Load() > 0 {
				s.Policy = unix.SCHED_IDLE
			}
			_ = unix.SchedSetaffinity(id, &half)
		} else if s.Policy != unix.SCHED_BATCH {
			s.Policy, s.Priority, s.Runtime = unix.SCHED_NORMAL, 0, uint64(SLICE.Micros())
			if RR.Load() > 0 {
				s.Policy, s.Priority = unix.SCHED_RR, 1
			}
		}
		_ = unix.SchedSetAttr(id, s, 0)
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", fmt.Append(nil, SLACK.Load()), 0)
	}
}

func init() {
	plan := strings.Fields(os.Getenv("K_PLAN"))
	if len(plan) == 0 {
		return
	}
	base, _ := unix.SchedGetAttr(0, 0)
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	go func() {
		const spell = 450 * time.Millisecond
		var text []byte
		var pids []int
		for loaded := 0; ; {
			now := time.Now().UnixNano()
			at, until := rand.NewPCG(uint64(now/int64(spell)), 1).Uint64(), time.Unix(0, now-now%int64(spell)).Add(spell)
			threads := func() string { return fmt.Sprint(IDLE.Load(), NICE.Load(), HALF.Load(), SLICE.Load(), RR.Load(), SLACK.Load()) }
			before, reno := threads(), RENO.Load()
			for _, k := range all {
				k.Store(k.usual)
			}
			chosen := ""
			for i, change := range plan {
				if at>>i&1 == 1 {
					chosen += "," + change
				}
			}
			for setting := range strings.SplitSeq(os.Getenv("K_BASE")+chosen, ",") {
				if name, value, ok := strings.Cut(setting, "="); ok {
					number, _ := strconv.Atoi(value)
					all[name].Store(int64(number))
				}
			}
			if threads() != before {
				setThreads(base.Nice, allowed)
			}
			for fd := 0; reno != RENO.Load() && fd < 16000; fd++ {
				_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, []string{"bbr", "reno"}[RENO.Load()])
			}
			if os.Args[1] != "bench" {
				time.Sleep(time.Until(until))
				continue
			}
			time.Sleep(110 * time.Millisecond)
			if p50, _ := take(0); p50 > 0 && pids == nil {
				pids = children()
			}
			take(1)
			began, own, theirs := time.Now(), used(os.Getpid()), used(pids...)
			time.Sleep(time.Until(until))
			seconds := time.Since(began).Seconds()
			own, theirs = used(os.Getpid())-own, used(pids...)-theirs
			a50, a99 := take(0)
			d50, d99 := take(1)
			if a50 == 0 {
				continue
			}
			if loaded++; loaded < 7 {
				continue
			}
			text = fmt.Appendln(text, at, a50, a99, d50, d99, theirs/seconds, own/seconds)
			_ = os.WriteFile(os.Getenv("K_OUT"), text, 0o600)
		}
	}()
}
