package workload

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestShippedWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../../workloads/*.toml")
	if len(paths) == 0 {
		t.Fatal("found no workloads")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const producers, consumers = "seconds = 9\n[[producers]]\ncount = 1\n", "seconds = 9\n[[consumers]]\ncount = 1\n"
	const faults = "seconds = 9\n[[faults]]\n"
	for text, want := range map[string]string{
		"":                                         "seconds is required",
		"seconds = 'long'":                         "line 1",
		"seconds = 1\nsecs = 2":                    `line 2: unknown key "secs"`,
		"seconds = 1\n[[producers]]":               "producers 1: count is required",
		producers + "rte = 1":                      `line 4: unknown key "producers.rte"`,
		producers + "burst = { evry_s = 1 }":       "evry_s",
		producers + "rate = 1\nin_flight = 1":      "not both",
		producers + "rate = nan":                   "rate must be 0 or more",
		producers + "sizes = [[2000000, 1]]":       "sizes must be",
		producers + "sizes = [[1]]":                "sizes must be",
		producers + "sizes = [[1, 0]]":             "sizes must be",
		producers + "entries_per_append = 9000":    "over the limit",
		consumers + "streams = 2":                  "from 1 to 1",
		consumers + "streams = 'some'":             `streams must be "all"`,
		consumers + "from = 'middle'":              "from must be one of",
		consumers + "stall = { every_s = 1 }":      "stall needs",
		faults + "do = 'melt'":                     "do must be one of",
		faults + "do = 'kill'\ntarget = 'someone'": "target must be one of",
		faults + "do = 'kill'\nat_s = 9":           "within the run",
		faults + "do = 'slow_disk'":                "fsync_ms",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got/want-1) > 0.03 {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestBurstsMultiplyTheRate(t *testing.T) {
	arrivals := Arrivals{PerSecond: 10000, Burst: &Burst{Cycle{Every: 10, For: 2}, 3}, Random: rand.New(rand.NewPCG(1, 2))}
	var perSecond [15]float64
	for at := arrivals.After(-3 * time.Second); at < 12*time.Second; at = arrivals.After(at) {
		perSecond[(at+3*time.Second)/time.Second]++
	}
	for i, times := range []float64{1, 1, 1, 3, 3, 1, 1, 1, 1, 1, 1, 1, 1, 3, 3} {
		near(t, "a second's arrivals", perSecond[i], 10000*times)
	}
}

func TestDrawsFollowTheirWeights(t *testing.T) {
	random, weights := rand.New(rand.NewPCG(1, 2)), ZipfWeights(3, 1)
	var drawn [3]float64
	for range 110000 {
		drawn[weights.Draw(random)]++
	}
	for i, want := range []float64{60000, 30000, 20000} {
		near(t, "a choice's count", drawn[i], want)
	}
	if all := ZipfWeights(3, 50).DrawDistinct(random, 3); all[0]+all[1]+all[2] != 3 || all[0]*all[1]*all[2] != 0 {
		t.Errorf("drew %v, want each of three once", all)
	}
}
