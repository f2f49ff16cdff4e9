package releases

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/tools/local/localtest"
)

// writeFeatures leaves a compacted topic, a cursor, a deleted one and a group of workers. The first round erases an entry too.
func (u user) writeFeatures(round int) {
	t := u.t
	t.Helper()
	topic := fmt.Sprint("prices-", round)
	localtest.Get(u.admin.CreateTopic(u.ctx, 2, -1, map[string]*string{"cleanup.policy": new("compact")}, topic))(t)
	for i := range 4 {
		localtest.Must(t, u.kafka.ProduceSync(u.ctx, &kgo.Record{Topic: topic, Key: fmt.Append(nil, "HF-", i), Value: []byte("9 €")}).FirstErr())
	}
	for _, path := range []string{"cursors/audit-%d?position=2", "cursors/doomed-%d?position=1", "groups/billing-%d/workers/w?shards=2&lease=1h"} {
		localtest.Must(t, u.send(http.MethodPut, 0, "/v1/"+fmt.Sprintf(path, round), "", new(any)))
	}
	var doomed struct{ Generation uint64 }
	path := fmt.Sprint("/v1/cursors/doomed-", round)
	localtest.Must(t, u.send(http.MethodGet, 0, path, "", &doomed))
	localtest.Must(t, u.send(http.MethodDelete, 0, fmt.Sprint(path, "?if_position=1&if_generation=", doomed.Generation), "", new(any)))
	if round == 0 {
		output, err := exec.Command(*program, "erase", "--addr", u.address(nativePorts, 0), topic, "--key", "HF-1").CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
}

func txnName(round int) string { return fmt.Sprint("payer-", round) }

// openTxn leaves a transaction with one record.
func (u user) openTxn(round int) (producer int64) {
	payer := u.franz(kgo.TransactionalID(txnName(round)), kgo.TransactionTimeout(15*time.Minute), kgo.AllowAutoTopicCreation())
	defer payer.Close()
	localtest.Must(u.t, payer.BeginTransaction())
	record := &kgo.Record{Topic: "payments", Value: []byte(txnName(round))}
	localtest.Must(u.t, payer.ProduceSync(u.ctx, record).FirstErr())
	return record.ProducerID
}

// commitOpenTxns finishes what the release's own program began.
func (u user) commitOpenTxns(rounds []receipts) {
	u.t.Helper()
	for round, r := range rounds {
		request := &kmsg.EndTxnRequest{TransactionalID: txnName(round), ProducerID: r.TxnProducer, Commit: true}
		localtest.Must(u.t, kerr.ErrorForCode(localtest.Get(request.RequestWith(u.ctx, u.kafka))(u.t).ErrorCode))
		if paid := u.read(0, "&stream=payments"); len(paid) != round+1 || !strings.Contains(paid[round], txnName(round)) {
			u.t.Fatalf("after the commit of %s, the payments are %q", txnName(round), paid)
		}
	}
}

func (u user) addFeatures(replica int, all contents) {
	t := u.t
	t.Helper()
	var listed struct {
		Cursors []struct {
			Name, Worker                 string
			Position, Generation, Shards uint64
		}
	}
	localtest.Must(t, u.ask(replica, "/v1/cursors", "", &listed))
	for _, cursor := range listed.Cursors {
		all["cursors"] = append(all["cursors"], fmt.Sprint(cursor))
	}
	topics := localtest.Get(u.admin.ListTopics(u.ctx))(t)
	for _, topic := range topics.Sorted() {
		all["topics' IDs"] = append(all["topics' IDs"], fmt.Sprintln(topic.Topic, topic.ID, len(topic.Partitions)))
	}
	for _, topic := range localtest.Get(u.admin.DescribeTopicConfigs(u.ctx, all["topics"]...))(t) {
		for _, setting := range topic.Configs {
			if setting.Source == kmsg.ConfigSourceDynamicTopicConfig {
				all["settings"] = append(all["settings"], fmt.Sprintln(topic.Name, setting.Key, setting.MaybeValue()))
			}
		}
	}
	slices.Sort(all["cursors"])
	slices.Sort(all["settings"])
}
