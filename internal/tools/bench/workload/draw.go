package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Weights draws the numbers from 0 in proportion to their weights. It holds the running totals.
type Weights []float64

// NewWeights weighs count choices.
func NewWeights(count int, weight func(choice int) float64) Weights {
	totals, sum := make(Weights, count), 0.0
	for i := range totals {
		sum += weight(i)
		totals[i] = sum
	}
	return totals
}

// Zipf is the weight of the choice with this rank, from 0.
func Zipf(exponent float64, rank int) float64 { return math.Pow(float64(rank+1), -exponent) }

// ZipfWeights weighs count choices by rank.
func ZipfWeights(count int, exponent float64) Weights {
	return NewWeights(count, func(rank int) float64 { return Zipf(exponent, rank) })
}

// Total is the sum of the weights.
func (w Weights) Total() float64 { return w[len(w)-1] }

// Draw makes one choice.
func (w Weights) Draw(random *rand.Rand) int {
	if len(w) == 1 {
		return 0
	}
	choice, _ := slices.BinarySearch(w, (1-random.Float64())*w.Total())
	return choice
}

// DrawDistinct makes several different choices.
func (w Weights) DrawDistinct(random *rand.Rand, count int) []int {
	chosen := make([]int, 0, count)
	for len(chosen) < count {
		choice := w.Draw(random)
		for slices.Contains(chosen, choice) { // Drawing again could take for ever when the weights are steep.
			choice = (choice + 1) % len(w)
		}
		chosen = append(chosen, choice)
	}
	return chosen
}

// Phase says whether the cycle is in its active first part at a time counted from the start of any cycle, and how
// long that will stay so.
func (c Cycle) Phase(at time.Duration) (active bool, left time.Duration) {
	every, length := c.Every.Duration(), c.For.Duration()
	into := (at%every + every) % every
	if into < length {
		return true, length - into
	}
	return false, every - into
}

// Arrivals is a Poisson process. Its times count from the end of the warm-up, where the first burst begins.
type Arrivals struct {
	PerSecond float64
	Burst     *Burst
	Random    *rand.Rand
}

// After is the next arrival.
func (a Arrivals) After(at time.Duration) time.Duration {
	for {
		rate, left := a.PerSecond, 24*time.Hour
		if a.Burst != nil {
			var bursting bool
			if bursting, left = a.Burst.Phase(at); bursting {
				rate *= a.Burst.Times
			}
		}
		gap := a.Random.ExpFloat64() / rate * float64(time.Second)
		if gap < float64(left) {
			return at + time.Duration(math.Round(gap))
		}
		at += left // The process has no memory, so it may begin afresh where the rate changes.
	}
}
