package host

import (
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"strconv"
	"tideline/internal/core/replica"
	"tideline/internal/core/state"
	"tideline/internal/net/knob"
)

var seen [32]int
var procs int
var all unix.CPUSet

func (l *loop) knobs() {
	v := [32]int(knob.V[:32])
	if v == seen && procs != 0 {
		return
	}
	if procs == 0 {
		procs = runtime.GOMAXPROCS(0)
		unix.SchedGetaffinity(0, &all)
		knob.Attend = l.turns.attend
	}
	id := l.replica.SetKnobs(v[knob.Lend], v[knob.Draft]<<10)
	state.NoFamiliar, replica.Lazy = v[knob.Nofam] > 0, v[knob.Hk] > 0
	if v[knob.Procs] != seen[knob.Procs] {
		n := v[knob.Procs]
		if n == 0 {
			n = procs
		}
		runtime.GOMAXPROCS(n)
	}
	if v[knob.Aff] != seen[knob.Aff] {
		set := all
		if n := v[knob.Aff]; n > 0 {
			set.Zero()
			for c := range n {
				set.Set(8 + 4*id + c)
			}
		}
		ts, _ := os.ReadDir("/proc/self/task")
		for _, t := range ts {
			n, _ := strconv.Atoi(t.Name())
			unix.SchedSetaffinity(n, &set)
		}
	}
	seen = v
}
