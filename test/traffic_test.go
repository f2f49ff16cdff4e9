package test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
)

func span(number int) string {
	return fmt.Sprintf("00-4bf92f3577b34da6a3ce929d0e0e4736-%016x-01", number)
}

func TestTracesAndTrafficThroughEveryProtocol(t *testing.T) {
	c := startCluster(t)
	a, node, log := c.api(), c.leader(), c.client(client.Config{ClientID: "go"})
	kafka, err := kgo.NewClient(kgo.SeedBrokers(node.Config.Kafka), kgo.ConsumeTopics("orders"))
	must(t, err)
	defer kafka.Close()

	post := "POST /v1/append/orders?client=web&sequence=1&" + slowly
	a.call(node, post, "v", "traceparent", span(1), "tracestate", "a=b").is(200)
	a.call(node, post, "v", "traceparent", span(9)).is(200, `"repeat":true`)
	a.call(node, post, "v").is(200, `"repeat":true`)
	a.call(node, post, "other", "traceparent", span(1)).is(409)
	for _, number := range []int{2, 9} {
		ctx := client.WithTrace(patient(t), client.Trace{"traceparent": span(number)})
		receipt, err := log.AppendBatch(ctx, client.Batch{Sequence: 1, Records: []client.Record{{Stream: "orders"}}})
		if err != nil || receipt.Offset != 1 {
			t.Fatalf("span %d: %+v, %v", number, receipt, err)
		}
	}
	must(t, kafka.ProduceSync(patient(t), &kgo.Record{
		Topic: "orders", Headers: []kgo.RecordHeader{{Key: "traceparent", Value: []byte(span(3))}},
	}).FirstErr())

	var byGo, byKafka []string
	for entry, err := range log.Read(patient(t), client.Query{Linearizable: true}) {
		must(t, err)
		byGo = append(byGo, entry.Trace()["traceparent"])
	}
	for len(byKafka) < 3 {
		fetches := kafka.PollFetches(patient(t))
		must(t, fetches.Err())
		fetches.EachRecord(func(record *kgo.Record) { byKafka = append(byKafka, string(record.Headers[0].Value)) })
	}
	if want := fmt.Sprint([]string{span(1), span(2), span(3)}); fmt.Sprint(byGo) != want || fmt.Sprint(byKafka) != want {
		t.Errorf("Go read %v, and Kafka %v", byGo, byKafka)
	}
	a.call(node, "GET /v1/read?linearizable=true&"+slowly, "").is(200, span(1), `"a=b"`, span(2), span(3))

	// Neither a malformed trace nor one that does not fit stops an append.
	a.call(node, "POST /v1/append/bare%2F1?"+slowly, "v", "traceparent", "nonsense").is(200)
	a.call(node, "POST /v1/append/bare%2F2?"+slowly, strings.Repeat("v", 1<<20), "traceparent", span(4)).is(200)
	if strings.Contains(a.call(node, "GET /v1/read?linearizable=true&prefix=bare&"+slowly, "").is(200).body, "headers") {
		t.Error("an entry has a trace that should have been left off")
	}

	c.commitOffset("billing", "orders", 1)
	_, err = log.SetCursor(patient(t), "audit", 0)
	must(t, err)
	for _, sample := range []string{
		`received_bytes_total{protocol="http",user=""}`, `received_bytes_total{protocol="kafka",user=""}`,
		`received_bytes_total{protocol="native",user=""}`, `sent_bytes_total{protocol="http",user=""}`,
		`sent_bytes_total{protocol="kafka",user=""}`, `sent_bytes_total{protocol="native",user=""}`,
		`errors_total{protocol="http",reason="sequence_conflict",user=""}`, `topic_errors_total{topic="orders"}`,
		`topic_received_bytes_total{topic="bare/"}`, `topic_sent_bytes_total{topic="orders"}`,
		`group_lag_seconds{group="billing"}`, `cursor_lag_seconds{cursor="audit"}`,
	} {
		eventually(t, "some replica counts "+sample, func() bool {
			var all string
			for _, node := range c.Nodes() {
				all += a.call(node, "GET /metrics", "").is(200).body
			}
			return regexp.MustCompile(`(?m)^tideline_` + regexp.QuoteMeta(sample) + ` [1-9]`).MatchString(all)
		})
	}
}
