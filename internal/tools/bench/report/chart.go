package report

import (
	"fmt"
	"math"
	"strings"

	"tideline/internal/tools/bench/score"
)

// The plotting area of every chart, in SVG units. The template draws the labels outside it.
const plotWidth, plotHeight = 880.0, 220.0

// chart is a picture with all of its geometry worked out.
type chart struct {
	Title          string
	Top            float64 // Of the plotting area, in the picture that holds all the charts.
	Lines          []line
	XTicks, YTicks []tick
	Bands          []band
}

type line struct{ Name, Class, Path string }

type tick struct {
	At    float64
	Label string
}

// band marks a fault.
type band struct {
	X, Width, LabelY float64
	Label            string
}

type series struct {
	name, class string
	steps       []score.Stretch
	value       func(score.Stretch) float64
}

func (r *Report) charts() []chart {
	rate := func(s score.Stretch) float64 { return s.PerSecond }
	p50 := func(s score.Stretch) float64 { return float64(s.P50) }
	p99 := func(s score.Stretch) float64 { return float64(s.P99) }
	appends, deliveries := r.Timeline.Appends, r.Timeline.Deliveries
	charts := []chart{
		r.chart("Entries saved a second", linearScale, series{"saved", "append", appends, rate}),
		r.chart("Waits, by when the append was due", logarithmicScale,
			series{"delivery p99", "delivery", deliveries, p99},
			series{"append p50", "faint", appends, p50},
			series{"append p99", "append", appends, p99}),
	}
	for i := range charts {
		charts[i].Top = 70 + float64(i)*(plotHeight+105)
	}
	return charts
}

// A scale fits a range of values, and gives a function that places a value from 0 at the bottom to 1 at the top.
type scale func(least, most float64) (place func(float64) float64, ticks []tick)

func (r *Report) chart(title string, fit scale, all ...series) chart {
	least, most := math.Inf(1), 0.0
	for _, s := range all {
		for _, step := range s.steps {
			if value := s.value(step); value > 0 && !math.IsInf(value, 0) {
				least, most = min(least, value), max(most, value)
			}
		}
	}
	if most == 0 {
		least, most = 1, 1
	}
	place, ticks := fit(least, most)
	x := func(seconds float64) float64 { return math.Round(10*plotWidth*min(seconds/r.Seconds, 1)) / 10 }
	y := func(value float64) float64 { return math.Round(10*plotHeight*(1-min(max(place(value), 0), 1))) / 10 }
	c := chart{Title: title}
	for _, t := range ticks {
		c.YTicks = append(c.YTicks, tick{y(t.At), t.Label})
	}
	for at, step := 0.0, roundStep(r.Seconds/12); at <= r.Seconds; at += step {
		c.XTicks = append(c.XTicks, tick{x(at), fmt.Sprintf("%.4g s", at)})
	}
	for i, f := range r.Faults {
		if f.Failure == "" {
			c.Bands = append(c.Bands, band{x(f.At), max(x(f.Undone)-x(f.At), 2), float64(-6 - 13*(i%2)), f.name()})
		}
	}
	for _, s := range all {
		var path strings.Builder
		move := "M"
		for i, step := range s.steps {
			if value := s.value(step); math.IsNaN(value) {
				move = "M"
			} else {
				fmt.Fprintf(&path, "%s%v %vh0", move, x((float64(i)+0.5)*r.Timeline.Step), y(value))
				move = "L"
			}
		}
		if path.Len() > 0 {
			c.Lines = append(c.Lines, line{s.name, s.class, path.String()})
		}
	}
	return c
}

func linearScale(_, most float64) (func(float64) float64, []tick) {
	step := max(roundStep(most/5), 1)
	top := math.Ceil(most/step) * step
	var ticks []tick
	for at := 0.0; at <= top; at += step {
		ticks = append(ticks, tick{at, whole(at)})
	}
	return func(value float64) float64 { return value / top }, ticks
}

func logarithmicScale(least, most float64) (func(float64) float64, []tick) {
	bottom, top := math.Floor(math.Log10(least)), math.Floor(math.Log10(most))+1
	var ticks []tick
	for power := bottom; power <= top; power++ {
		at := math.Pow(10, power)
		label := fmt.Sprintf("%.4g ms", at)
		if at >= 1000 {
			label = fmt.Sprintf("%.4g s", at/1000)
		}
		ticks = append(ticks, tick{at, label})
	}
	return func(value float64) float64 { return (math.Log10(value) - bottom) / (top - bottom) }, ticks
}

// roundStep is the least of 1, 2, 5, 10, 20 and so on, times any power of ten, that is at least this much.
func roundStep(least float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(least)))
	for _, times := range []float64{1, 2, 5} {
		if unit*times >= least {
			return unit * times
		}
	}
	return unit * 10
}
