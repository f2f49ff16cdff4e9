package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"tideline/internal/net/knob"
)

func mid(v []float64) float64 { slices.Sort(v); return (v[len(v)/2] + v[(len(v)-1)/2]) / 2 }

func cpuNow() (busy, steal, own, ctxt float64) {
	t, _ := os.ReadFile("/proc/stat")
	var n string
	var v [8]float64
	fmt.Sscan(string(t), &n, &v[0], &v[1], &v[2], &v[3], &v[4], &v[5], &v[6], &v[7])
	_, rest, _ := strings.Cut(string(t), "ctxt ")
	fmt.Sscan(rest, &ctxt)
	var u syscall.Rusage
	syscall.Getrusage(0, &u)
	return (v[3] + v[4]) / 100, v[7] / 100, float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9, ctxt
}

func (r *run) turnKnobs(ctx context.Context) {
	plan := strings.Fields(os.Getenv("PLAN"))
	if len(plan) == 0 {
		return
	}
	r.setProgress(func() string { return "" })
	p50, p99 := make([][]float64, len(plan)), make([][]float64, len(plan))
	sums := make([][5]float64, len(plan))
	knob.Set(plan[0])
	r.sleepUntil(ctx, r.measured.From)
	for i := 0; r.now()+750*time.Millisecond < r.measured.Until; i++ {
		k := i % len(plan)
		knob.Set(plan[k])
		time.Sleep(100 * time.Millisecond)
		r.appends().RecentP99()
		r.liveDeliveries().RecentP99()
		b, s, o, c := cpuNow()
		o, c = float64(knob.V[40]), float64(knob.V[56])
		time.Sleep(600 * time.Millisecond)
		b2, s2, o2, c2 := cpuNow()
		o2, c2 = float64(knob.V[40]), float64(knob.V[56])
		p50[k] = append(p50[k], float64(r.appends()[0].RecentP50()))
		p99[k] = append(p99[k], float64(r.appends().RecentP99()))
		for j, x := range []float64{b2 - b, s2 - s, o2 - o, c2 - c, .6} {
			sums[k][j] += x
		}
	}
	text := ""
	for k, s := range sums {
		text += fmt.Sprintf("%s:%s cpu %.1f turn %.2f st %.1f help %.2f\n", plan[k], fmt.Sprintf(" %.3g/%.3g/%.3g", mid(p50[k]), mid(p99[k]), slices.Max(p99[k])), 32-s[0]/s[4], s[2]/s[4]/1e9, s[1]/s[4], s[3]/s[4]/1e9)
	}
	os.WriteFile(os.Getenv("KNOBS")+".out", []byte(text), 0o600)
}
