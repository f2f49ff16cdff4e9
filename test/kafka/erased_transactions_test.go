package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestAnErasureCoversTheRecordsOfOpenTransactions(t *testing.T) {
	const secret = "private-to-17"
	c := startCluster(t)
	stage := func(id string) *kgo.Client {
		producer := c.begin(id, "kept", kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.TransactionTimeout(time.Hour))
		localtest.Must(t, producer.ProduceSync(c.ctx, kgo.KeyStringRecord("customer-17", secret)).FirstErr())
		return producer
	}
	commits, aborts := stage("commits"), stage("aborts")
	endAwaited := func(awaited string) {
		if strings.Contains(awaited, "commits") {
			c.begin("later", "not awaited", kgo.TransactionTimeout(time.Hour))
			localtest.Must(t, commits.EndTransaction(c.ctx, kgo.TryCommit))
		} else {
			localtest.Must(t, aborts.EndTransaction(c.ctx, kgo.TryAbort))
		}
	}
	number, entries, err := c.native.Erase(c.ctx, client.Erasure{Name: "out", Key: []byte("customer-17"), Progress: endAwaited})
	localtest.Must(t, err)
	localtest.Must(t, c.native.AwaitErasure(c.ctx, number, nil))
	if found := c.filesWith(secret); len(found) > 0 || entries != 1 {
		t.Fatalf("%d entries were erased, and the bytes are in %v", entries, found)
	}
	if left := c.entriesOf(client.Query{}); len(left) != 1 || string(left[0].Value) != "kept" {
		t.Errorf("the log has %v", left)
	}
}

func TestAnErasureShowsOnlyOnceItHasStoppedWaiting(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, c.begin("earlier", "old").EndTransaction(c.ctx, kgo.TryCommit))
	open, shown := c.begin("open", "staged", kgo.TransactionTimeout(time.Hour)), 0
	_, _, err := c.native.Erase(c.ctx, client.Erasure{Name: "out", Progress: func(string) {
		shown = len(c.entriesOf(client.Query{}))
		localtest.Must(t, open.EndTransaction(c.ctx, kgo.TryCommit))
	}})
	localtest.Must(t, err)
	if left := len(c.entriesOf(client.Query{})); shown != 1 || left != 0 {
		t.Errorf("%d entries showed during the wait, and %d after it", shown, left)
	}
}

func TestAnErasureDoesNotWaitForOtherPartitions(t *testing.T) {
	c := startCluster(t)
	c.createTopic("halves", 2)
	for written := range 2 {
		open := c.begin("open", "elsewhere", kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.TransactionTimeout(time.Hour))
		localtest.Must(t, open.ProduceSync(c.ctx, &kgo.Record{Topic: "halves", Partition: int32(written)}).FirstErr())
		for _, erased := range []int{1 - written, written} {
			waited := false
			_, _, err := c.native.Erase(c.ctx, client.Erasure{Name: "halves", Partitions: []int{erased}, Progress: func(string) {
				waited = true
				localtest.Must(t, open.EndTransaction(c.ctx, kgo.TryAbort))
			}})
			if err != nil || waited != (erased == written) {
				t.Fatalf("with a record staged for partition %d, the erasure of %d waited: %v, and got %v", written, erased, waited, err)
			}
		}
	}
}
