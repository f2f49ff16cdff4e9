package fleet

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"tideline/assay/check"
	"tideline/assay/record"
)

// Record gives each cluster every kind of client, at every door, but at a pace that a tenth of a core can serve.
func Record(writing context.Context, clusters []Cluster, dir string) error {
	return forEach(clusters, func(cluster Cluster) error {
		load := record.Load{Dir: filepath.Join(dir, cluster.String()), Seed: uint64(cluster.Number), Rate: 8, Writers: 4,
			Followers: 2, Reread: 1 << 62, DoorRate: 3, Rest: time.Second}
		for _, replica := range cluster.replicas {
			load.Addrs = append(load.Addrs, replica.addr(nativePort))
		}
		return record.Run(writing, load)
	})
}

// Report sums up the verdicts on some clusters.
type Report struct {
	Clusters                int
	Failed                  map[string][]string // Examples of what each cluster that failed has broken.
	Saved, Refused, Unknown int
	EntriesRead             int
	Faults                  map[string]int     // Counted once for each cluster that they struck.
	LongestPause            map[string]float64 // In seconds, by door.
}

// Check holds each cluster's history to the promises.
func Check(clusters []Cluster, dir string, faults []Fault, skew time.Duration) (Report, error) {
	sum := Report{Clusters: len(clusters), Failed: map[string][]string{}, Faults: map[string]int{},
		LongestPause: map[string]float64{}}
	for _, cluster := range clusters {
		report, err := check.History(filepath.Join(dir, cluster.String()), cluster.felt(faults), skew)
		if err != nil {
			return sum, fmt.Errorf("%v: %w", cluster, err)
		}
		if len(report.Broken) > 0 {
			sum.Failed[cluster.String()] = report.Examples
		}
		sum.Saved, sum.Refused, sum.Unknown = sum.Saved+report.Saved, sum.Refused+report.Refused, sum.Unknown+report.Unknown
		sum.EntriesRead += report.EntriesRead
		for kind, count := range report.Faults {
			sum.Faults[kind] += count
		}
		for door, traffic := range report.Doors {
			sum.LongestPause[door] = max(sum.LongestPause[door], traffic.Pause.Seconds)
		}
	}
	return sum, nil
}
