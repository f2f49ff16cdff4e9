//go:build clients

package kafka

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

// The cleaner's table holds a million keys, so this takes several passes.
func TestEcosystemATableOfMillionsOfKeysIsCompacted(t *testing.T) {
	const keys, rounds = 2_500_000, 4
	c := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	c.ctx = ctx
	localtest.Get(c.admin().CreateTopic(ctx, 1, -1, map[string]*string{"cleanup.policy": new("compact"), "segment.ms": new("1")}, "table"))(t)
	producer := c.franz()
	for offset := range keys * rounds {
		record := &kgo.Record{Topic: "table", Key: []byte(strconv.Itoa(offset % keys)), Value: []byte(strconv.Itoa(offset))}
		producer.Produce(ctx, record, nil) // A failure would show in the offsets.
	}
	localtest.Must(t, producer.Flush(ctx))
	newSite(c).killLeader()

	began, left := time.Now(), 0
	c.eventually("it has at most twice its keys", func() bool {
		time.Sleep(3 * time.Second)
		latest := 0
		left = 0
		for entry, err := range c.native.Read(ctx, client.Query{Streams: []string{"table"}, Linearizable: true}) {
			localtest.Must(t, err)
			if offset := int(entry.Offset); string(entry.Key) != strconv.Itoa(offset%keys) || string(entry.Value) != strconv.Itoa(offset) {
				t.Fatalf("offset %d has %s=%s", offset, entry.Key, entry.Value)
			}
			if left++; entry.Offset >= keys*(rounds-1) {
				latest++
			}
		}
		if latest != keys {
			t.Fatalf("only %d keys have their last values", latest)
		}
		return left <= 2*keys
	})
	t.Logf("%d records were left after %v", left, time.Since(began).Round(time.Second))
}
