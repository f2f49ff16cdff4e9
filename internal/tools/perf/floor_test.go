//go:build !race

package perf_test

import (
	"fmt"
	"testing"

	"tideline/internal/tools/bench/score"
	"tideline/internal/tools/perf"
)

// The ranges are of real runs on two sets of machines. The model must stay within half as much again.
func TestTheVMProfileMatchesTheFloorsRealRuns(t *testing.T) {
	const tolerance = 1.5
	type span struct{ least, most score.Milliseconds }
	fellBehind := span{500, score.Infinite}
	profile, err := perf.LoadProfile("vms")
	if err != nil {
		t.Fatal(err)
	}
	for _, real := range []struct {
		load     floorLoad
		p50, p99 span
	}{
		{floorLoad{route: star, rate: 10e3}, span{7, 12}, span{11, 24}},
		{floorLoad{route: star, rate: 50e3, readers: true}, span{15, 19}, span{38, 55}},
		{floorLoad{route: star, rate: 150e3}, fellBehind, fellBehind},
		{floorLoad{route: direct, rate: 50e3, readers: true}, span{15, 19}, span{32, 83}},
		{floorLoad{route: direct, rate: 150e3}, span{17, 45}, span{65, 403}},
		{floorLoad{route: direct, rate: 150e3, gateways: 8}, span{13, 18}, span{28, 92}},
		{floorLoad{route: direct, rate: 100e3, gateways: 8, readers: true}, span{15, 25}, span{38, 62}},
		{floorLoad{route: direct, rate: 150e3, gateways: 8, readers: true}, span{19, 30}, span{80, 785}},
	} {
		t.Run(fmt.Sprintf("%+v", real.load), func(t *testing.T) {
			got := runFloor(profile, real.load, 1)
			t.Logf("p50 %v, p99 %v", got.P50, got.P99)
			within(t, "the p50", got.P50, real.p50.least/tolerance, real.p50.most*tolerance)
			within(t, "the p99", got.P99, real.p99.least/tolerance, real.p99.most*tolerance)
		})
	}
}
