package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestACompactedTopicIsRestoredFromItsKeysAlone(t *testing.T) {
	const keys, rounds = 300, 20
	c := startCluster(t)
	localtest.Get(c.admin().CreateTopic(c.ctx, 1, -1, map[string]*string{"cleanup.policy": new("compact"), "segment.ms": new("1")}, "table"))(t)
	producer, want := c.franz(kgo.ProducerBatchCompression(kgo.ZstdCompression())), map[string]string{}
	var last *kgo.Record
	for round := range rounds {
		var records []*kgo.Record
		for key := round * 10; key < keys; key++ { // So a part of every batch survives.
			last = &kgo.Record{Topic: "table", Key: fmt.Append(nil, key), Value: fmt.Appendf(nil, "%100d", round)}
			records = append(records, last)
		}
		localtest.Must(t, producer.ProduceSync(c.ctx, records...).FirstErr())
		for _, record := range records {
			want[string(record.Key)] = fmt.Sprint(record.Offset, record.Value)
		}
	}
	var left int
	c.eventually("it has at most twice its keys", func() bool {
		left = len(c.entriesOf(client.Query{Streams: []string{"table"}, From: client.AtOffset(0)}))
		return left <= 2*keys
	})

	consumer, got := c.franz(kgo.ConsumeTopics("table")), map[string]string{}
	for offset := int64(-1); offset < last.Offset; left-- {
		record := c.poll(consumer, 1)[0]
		offset, got[string(record.Key)] = record.Offset, fmt.Sprint(record.Offset, record.Value)
	}
	if !maps.Equal(got, want) || left < 0 {
		t.Errorf("a consumer got another table, or %d records more than a native reader", -left)
	}
}

// filesWith searches every node's directory, and the archive.
func (c *cluster) filesWith(text string) (names []string) {
	localtest.Must(c.t, filepath.WalkDir(filepath.Dir(c.Nodes()[0].ConfigPath), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			names = append(names, path)
		}
		return nil
	}))
	return names
}

func TestAnErasedKeyLeavesEveryDiskAndTheRestStays(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*config.Config){
		"with an archive": func(settings *config.Config) { settings.RetainMB = 4 },
		"without":         func(settings *config.Config) { settings.Archive.Dir = "" },
	} {
		t.Run(name, func(t *testing.T) { eraseAKey(startClusterWith(t, local.Options{Relays: 1}, change)) })
	}
}

func eraseAKey(c *cluster) {
	const count, customers, secret = 6000, 10, "private-to-9"
	t, producer := c.t, c.franz(kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.ProducerBatchMaxBytes(20_000))
	var records []*kgo.Record
	for i := range count {
		value := fmt.Appendf(nil, "private-to-%d %1000d", i%customers, i)
		records = append(records, &kgo.Record{Topic: "orders", Key: fmt.Append(nil, "customer-", i%customers), Value: value})
	}
	localtest.Must(t, producer.ProduceSync(c.ctx, records...).FirstErr())
	if found := c.filesWith(secret); len(found) < len(c.Nodes()) {
		t.Fatal("before the erasure, the search finds only", found)
	}
	checkReaders := func() {
		t.Helper()
		const kept = count - count/customers
		native, whole := c.entriesOf(client.Query{Streams: []string{"orders"}, OnRemoved: func(client.Removal) {}}), c.entriesOf(client.Query{})
		if len(native) != kept || len(whole) != kept {
			t.Fatalf("the stream has %d entries and the log %d, of %d", len(native), len(whole), kept)
		}
		for i, fetched := range c.poll(c.franz(kgo.ConsumeTopics("orders")), kept) {
			at := i + i/(customers-1)
			if want := string(records[at].Value); string(fetched.Value) != want || string(native[i].Value) != want || string(whole[i].Value) != want ||
				int(fetched.Offset) != at || int(native[i].Offset) != at || int(whole[i].Index) != at {
				t.Fatalf("the entry at offset %d has changed", at)
			}
		}
		var failure error
		for _, failure = range c.native.Read(c.ctx, client.Query{From: client.AtIndex(0), Linearizable: true}) {
		}
		if !errors.Is(failure, client.ErrGone) {
			t.Fatal("a read that may skip nothing ended with", failure)
		}
	}
	tideline := func(arguments ...string) string {
		t.Helper()
		out, err := exec.CommandContext(c.ctx, localtest.Binary(t), append(arguments, "--addr", strings.Join(c.Addrs(), ","))...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}

	leader := c.leader()
	if out := tideline("erase", "orders", "--key", "customer-9", "--no-wait"); !strings.Contains(out, "600 entries are hidden") {
		t.Fatal(out)
	}
	leader.Kill()
	checkReaders()
	localtest.Must(t, leader.Start())
	tideline("erase", "orders", "--key", "customer-9")
	if found := append(c.filesWith(secret), c.filesWith("customer-9")...); len(found) > 0 {
		t.Fatal("erased bytes are in", found)
	}
	checkReaders()
	tideline("verify")
}

// An erasure has the scrubber upload states out of turn. A restore that must start from one refuses it without a signature.
func TestTheStatesThatAnErasureUploadsAreSigned(t *testing.T) {
	c := startCluster(t)
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "orders", Key: []byte("customer")}))(t)
	number, _, err := c.native.Erase(c.ctx, client.Erasure{Name: "orders", Key: []byte("customer")})
	localtest.Must(t, err)
	localtest.Must(t, c.native.AwaitErasure(c.ctx, number, nil))
	states, _ := filepath.Glob(filepath.Join(filepath.Dir(c.Nodes()[0].ConfigPath), "archive/*/*.state"))
	if len(states) == 0 {
		t.Fatal("the archive has no state")
	}
	for _, state := range states {
		stem, _, _ := strings.Cut(filepath.Base(state), ".") // A second copy shares its state's signature.
		if signatures, _ := filepath.Glob(filepath.Join(filepath.Dir(state), stem+".state.*.signature")); len(signatures) == 0 {
			t.Error(state, "has no signature")
		}
	}
}
