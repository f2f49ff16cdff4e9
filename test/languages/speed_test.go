//go:build clients

package languages

import (
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// startReference is five replicas whose syncs take 2 ms. Give the benchmarks a TMPDIR on tmpfs.
func startReference(b *testing.B) *local.Cluster {
	return localtest.Start(b, local.Options{RetainMB: 1000, Configure: func(settings *config.Config) { settings.Testing.SyncMS = 2 }})
}

func kilobyte() []byte {
	value := make([]byte, 1024)
	rand.Read(value)
	return value
}

func follower(b *testing.B, cluster *local.Cluster) *local.Node {
	return cluster.Node(leaderOf(b, cluster).ID()%5 + 1)
}

// BenchmarkLoneAppend gives the median wait inside each client. They are at a follower, as four in five are. Go's finds the leader.
func BenchmarkLoneAppend(b *testing.B) {
	cluster := startReference(b)
	measure := func(b *testing.B, appendOne func() time.Duration) {
		var waits []time.Duration
		for b.Loop() {
			waits = append(waits, appendOne())
		}
		slices.Sort(waits)
		b.ReportMetric(float64(waits[len(waits)/2])/1e6, "median-ms")
	}
	b.Run("go", func(b *testing.B) {
		log, value := goClient(b, cluster), kilobyte()
		measure(b, func() time.Duration {
			began := time.Now()
			_, err := log.Append(b.Context(), client.Record{Stream: "go", Value: value})
			must(b, err)
			return time.Since(began)
		})
	})
	for role, node := range map[string]*local.Node{"": follower(b, cluster), "-at-leader": leaderOf(b, cluster)} {
		b.Run("plain-http"+role, func(b *testing.B) {
			value := kilobyte()
			measure(b, func() time.Duration {
				began := time.Now()
				ask(b, node, "/v1/append/plain", value)
				return time.Since(began)
			})
		})
		for _, language := range languages {
			b.Run(language+role, func(b *testing.B) {
				d := startDriver(b, language, settings{URLs: urlOf(node)})
				appending := call{Do: "append", Records: []record{{Stream: language, Value: kilobyte()}}}
				measure(b, func() time.Duration { return d.expect(b, "saved", appending).Took })
			})
		}
	}
}

// BenchmarkProducer gives the rate at which one process appends entries of 1 KB to one stream, beside its language's Kafka producer.
func BenchmarkProducer(b *testing.B) {
	const entries = 500_000
	cluster := startReference(b)
	for _, language := range languages {
		b.Run(language, func(b *testing.B) {
			d, producing := startDriver(b, language, settings{URLs: urlOf(follower(b, cluster))}), call{Do: "produce", Times: entries / 100}
			for range 100 {
				producing.Records = append(producing.Records, record{Stream: language, Value: kilobyte()})
			}
			var took time.Duration
			for b.Loop() {
				took = d.expect(b, "saved", producing).Took
			}
			b.ReportMetric(entries/took.Seconds(), "entries/s")
		})
	}
	for language, script := range map[string]string{"python": "rivals/rival.py", "typescript": installed + "/node/rival.js", "java": "Rival"} {
		b.Run("kafka-"+language, func(b *testing.B) {
			var took time.Duration
			for b.Loop() {
				rival := program(b, language, script, cluster.Node(1).Config.Kafka, "kafka-"+language, strconv.Itoa(entries))
				rival.Env = append(rival.Env, "PYTHONPATH="+installed+"/../python")
				if language == "java" {
					rival.Args[2], rival.Stderr = installed+"/rival:"+installed+"/../java/*", nil
				}
				said, err := rival.Output()
				must(b, err)
				took, err = time.ParseDuration(strings.TrimSpace(string(said)))
				must(b, err)
			}
			b.ReportMetric(entries/took.Seconds(), "entries/s")
		})
	}
}
