package bench

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/score"
)

// logWrites is a replica's histogram of its log's writes: for each bound in seconds, how many took no longer.
type logWrites map[float64]float64

// logWritesOf leaves out the relays, which no append waits for.
func logWritesOf(nodes map[wire.NodeID]exposition) map[wire.NodeID]logWrites {
	all := make(map[wire.NodeID]logWrites)
	for id, metrics := range nodes {
		if !id.IsRelay() {
			all[id] = parseLogWrites(metrics)
		}
	}
	return all
}

func parseLogWrites(metrics exposition) logWrites {
	writes := make(logWrites)
	for name, count := range metrics {
		label, isBucket := strings.CutPrefix(name, `tideline_log_write_seconds_bucket{le="`)
		bound, err := strconv.ParseFloat(strings.TrimSuffix(label, `"}`), 64)
		if isBucket && err == nil && label != `+Inf"}` {
			writes[bound] = count
		}
	}
	return writes
}

// p99Since weighs each write by its length, because a long write holds up more appends than a short one. It returns the
// lower bound of the bucket, so that the disk is never blamed for too much.
func (w logWrites) p99Since(before logWrites) time.Duration {
	bounds := slices.Sorted(maps.Keys(w))
	spent := make([]float64, len(bounds)) // In all the writes up to each bound.
	var counted, total float64
	for i, bound := range bounds {
		count := w[bound] - before[bound]
		total += (count - counted) * bound
		counted = count
		spent[i] = total
	}
	at := slices.IndexFunc(spent, func(sum float64) bool { return sum >= 0.99*total })
	if total <= 0 || at < 0 {
		return 0
	}
	if at == 0 { // The first bucket has no lower bound, and 0 would mean that nothing is known.
		return time.Duration(bounds[0] / 2 * float64(time.Second))
	}
	return time.Duration(bounds[at-1] * float64(time.Second))
}

// majorityWriteP99 is the p99 of the replica that completes a majority. It is zero if too little is known.
func majorityWriteP99(before, after map[wire.NodeID]logWrites) score.Milliseconds {
	var all []time.Duration
	for id, writes := range after {
		if earlier, known := before[id]; known {
			all = append(all, writes.p99Since(earlier))
		}
	}
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return score.InMilliseconds(all[len(all)/2])
}
