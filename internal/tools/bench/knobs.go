package bench

import (
	"context"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"tideline/internal/net/knob"
)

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
	out := make([]string, len(plan))
	sums := make([][5]float64, len(plan))
	knob.Set(plan[0])
	r.sleepUntil(ctx, r.measured.From)
	for i := 0; r.now()+1400*time.Millisecond < r.measured.Until; i++ {
		k := i % len(plan)
		knob.Set(plan[k])
		time.Sleep(350 * time.Millisecond)
		r.appends().RecentP99()
		r.liveDeliveries().RecentP99()
		b, s, o, c := cpuNow()
		time.Sleep(time.Second)
		b2, s2, o2, c2 := cpuNow()
		out[k] += fmt.Sprintf(" %.1f/%.1f/%.0f/%.0f/w%d", float64(r.appends()[0].RecentP50()), float64(r.appends().RecentP99()), float64(r.liveDeliveries()[:1].RecentP99()), float64(r.liveDeliveries().RecentP99()), knob.V[60]/max(knob.V[61],1))
		for j, x := range []float64{b2 - b, s2 - s, o2 - o, c2 - c, 1} {
			sums[k][j] += x
		}
	}
	text := ""
	for k, s := range sums {
		text += fmt.Sprintf("%s:%s cpu %.1f gen %.1f st %.1f cs %.0fk\n", plan[k], out[k], 32-s[0]/s[4], s[2]/s[4], s[1]/s[4], s[3]/s[4]/1e3)
	}
	os.WriteFile(os.Getenv("KNOBS")+".out", []byte(text), 0o600)
}
