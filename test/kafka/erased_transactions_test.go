package kafka

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestAnErasureAbortsOnlyTheOpenTransactionsThatHaveItsKey(t *testing.T) {
	const secret = "private-to-17"
	c := startCluster(t)
	stage := func(id, key, value string) *kgo.Client {
		producer := c.begin(id, id, kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.TransactionTimeout(time.Hour))
		for range 4 { // The search takes several steps.
			localtest.Must(t, producer.ProduceSync(c.ctx, &kgo.Record{Value: make([]byte, 200<<10)}).FirstErr())
		}
		localtest.Must(t, producer.ProduceSync(c.ctx, kgo.KeyStringRecord(key, value)).FirstErr())
		return producer
	}
	localtest.Must(t, stage("earlier", "customer-17", secret).EndTransaction(c.ctx, kgo.TryCommit))
	first, bystander, second := stage("first", "customer-17", secret), stage("bystander", "customer-18", "kept"), stage("second", "customer-17", secret)
	var told []string
	what := client.Erasure{Name: "out", Key: []byte("customer-17"), Progress: func(step string) { told = append(told, step) }}
	number, entries, err := c.native.Erase(c.ctx, what)
	localtest.Must(t, err)
	if len(told) != 2 || !strings.Contains(told[0], "first") || !strings.Contains(told[1], "second") {
		t.Errorf("it told of %q", told)
	}
	localtest.Must(t, c.native.AwaitErasure(c.ctx, number, nil))
	if first.EndTransaction(c.ctx, kgo.TryCommit) == nil || second.EndTransaction(c.ctx, kgo.TryCommit) == nil {
		t.Error("a transaction with the key was committed")
	}
	localtest.Must(t, bystander.EndTransaction(c.ctx, kgo.TryCommit))
	if found := c.filesWith(secret); len(found) > 0 || entries != 1 {
		t.Fatalf("%d entries were erased, and the bytes are in %v", entries, found)
	}
	if left := c.entriesOf(client.Query{}); len(left) != 11 || string(left[10].Value) != "kept" {
		t.Errorf("the log has %d entries", len(left))
	}
}

func TestAnErasureSparesWhatIsWrittenOnceItHasBegun(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, c.begin("earlier", "old").EndTransaction(c.ctx, kgo.TryCommit))
	c.begin("open", "staged", kgo.TransactionTimeout(time.Hour))
	var later *kgo.Client
	_, _, err := c.native.Erase(c.ctx, client.Erasure{Name: "out", Progress: func(string) {
		localtest.Must(t, c.begin("quick", "new").EndTransaction(c.ctx, kgo.TryCommit))
		later = c.begin("later", "newer", kgo.TransactionTimeout(time.Hour))
	}})
	localtest.Must(t, err)
	localtest.Must(t, later.EndTransaction(c.ctx, kgo.TryCommit))
	if left := c.entriesOf(client.Query{}); len(left) != 2 || string(left[0].Value) != "new" || string(left[1].Value) != "newer" {
		t.Errorf("the log has %v", left)
	}
}

// Staged records have no index, so until cannot tell them apart. Here no entry at all is appended between the request and its arrival.
func TestALateErasureByHTTPAbortsNoTransactionForANewerRecord(t *testing.T) {
	c := startCluster(t)
	localtest.Must(t, c.begin("earlier", "old").EndTransaction(c.ctx, kgo.TryCommit))
	erase := func(revision string, want int) {
		t.Helper()
		url := fmt.Sprintf("http://%s/v1/erase/out?key=k&until=1%s", c.follower().Config.HTTP, revision)
		response := localtest.Get(http.Post(url, "", nil))(t)
		if response.Body.Close(); response.StatusCode != want {
			t.Errorf("%s gave %s", url, response.Status)
		}
	}
	stage := func(producer *kgo.Client) *kgo.Client {
		localtest.Must(t, producer.ProduceSync(c.ctx, kgo.KeyStringRecord("k", "staged")).FirstErr())
		return producer
	}
	older, spanning := stage(c.begin("older", "other")), c.begin("spanning", "other")
	seen := "&revision=" + c.revision()
	stage(spanning)
	newer := stage(c.begin("newer", "other"))

	erase("", http.StatusPreconditionFailed)
	erase(seen, http.StatusOK)
	if older.EndTransaction(c.ctx, kgo.TryCommit) == nil {
		t.Error("a record that was staged before the erasure's revision was committed")
	}
	localtest.Must(t, spanning.EndTransaction(c.ctx, kgo.TryCommit))
	localtest.Must(t, newer.EndTransaction(c.ctx, kgo.TryCommit))
	erase("", http.StatusOK)
}

func TestAnErasureSparesTheTransactionsOfOtherPartitions(t *testing.T) {
	c := startCluster(t)
	c.createTopic("halves", 2)
	for written := range 2 {
		for erased := range 2 {
			open := c.begin("open", "elsewhere", kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.TransactionTimeout(time.Hour))
			localtest.Must(t, open.ProduceSync(c.ctx, &kgo.Record{Topic: "halves", Partition: int32(written)}).FirstErr())
			_, _, err := c.native.Erase(c.ctx, client.Erasure{Name: "halves", Partitions: []int{erased}})
			localtest.Must(t, err)
			if err := open.EndTransaction(c.ctx, kgo.TryCommit); (err != nil) != (erased == written) {
				t.Fatalf("with a record staged for partition %d, and %d erased, the commit got %v", written, erased, err)
			}
		}
	}
}

// Were the stream's start moved, this consumer would be out of range, and go to the end.
func TestAConsumerGoesOnAfterErasedFirstRecords(t *testing.T) {
	c := startCluster(t)
	for _, value := range []string{"read", "erased", "live"} {
		localtest.Must(t, c.begin("writer", value).EndTransaction(c.ctx, kgo.TryCommit))
	}
	number, _, err := c.native.Erase(c.ctx, client.Erasure{Name: "out", Until: 2})
	localtest.Must(t, err)
	for range 2 {
		place := map[string]map[int32]kgo.Offset{"out": {0: kgo.NewOffset().At(1)}}
		consumer := c.franz(kgo.ConsumePartitions(place), kgo.ConsumeResetOffset(kgo.NoResetOffset()))
		if got := c.poll(consumer, 1); string(got[0].Value) != "live" {
			t.Fatalf("the consumer got %q", got[0].Value)
		}
		localtest.Must(t, c.native.AwaitErasure(c.ctx, number, nil))
	}
}
