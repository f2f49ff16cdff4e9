package clienttest_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/client/clienttest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func values(t *testing.T, log *client.Client) (all []string) {
	t.Helper()
	for entry, err := range log.Read(t.Context(), client.Query{Streams: []string{"orders"}, Linearizable: true}) {
		must(t, err)
		all = append(all, string(entry.Value))
	}
	return all
}

func TestEveryProtocolReachesOneLog(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	log := cluster.Client()
	_, err := log.Append(t.Context(), client.Record{Stream: "orders", Value: []byte("go")})
	must(t, err)

	reply, err := http.Post("http://"+cluster.HTTPAddrs[0]+"/v1/append/orders", "text/plain", strings.NewReader("http"))
	must(t, err)
	reply.Body.Close()

	producer, err := kgo.NewClient(kgo.SeedBrokers(cluster.KafkaAddrs...), kgo.AllowAutoTopicCreation())
	must(t, err)
	defer producer.Close()
	must(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte("kafka")}).FirstErr())

	if got := values(t, log); !slices.Equal(got, []string{"go", "http", "kafka"}) {
		t.Errorf("read %q", got)
	}
}

func TestTheLogOutlivesItsLeaders(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 3)
	log := cluster.Client()
	var want []string
	for round := range 3 {
		old := cluster.Leader()
		cluster.Stop(old)
		if cluster.Leader() == old {
			t.Fatalf("replica %d leads though it is stopped", old)
		}
		want = append(want, fmt.Sprint(round))
		_, err := log.Append(t.Context(), client.Record{Stream: "orders", Value: []byte(want[round])})
		must(t, err)
		cluster.Restart(old)
	}
	if got := values(t, log); !slices.Equal(got, want) {
		t.Errorf("read %q, want %q", got, want)
	}
}

func TestEveryReplicaCountsOnceTheClusterHasStarted(t *testing.T) {
	t.Parallel()
	status, err := clienttest.Start(t, 3).Client().Status(t.Context())
	must(t, err)
	for _, node := range status.Nodes {
		if node.Status == nil || node.Status.Standing != "proven" {
			t.Errorf("replica %d has the status %+v", node.ID, node.Status)
		}
	}
}
