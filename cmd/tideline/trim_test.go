package main

import (
	"bytes"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestAFetchHasNoBytesOfATrimmedEntry(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	sh, kafka := shellFor(t, cluster), localtest.Get(kgo.NewClient(kgo.SeedBrokers(cluster.Node(1).Config.Kafka)))(t)
	defer kafka.Close()
	sh.prints("trimmed\nkept\n", "append --stream s --if-next-offset 0", "0\n1\n")
	sh.prints("", "trim s --before 1", "it starts at offset 1\n")

	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.FetchOffset, partition.PartitionMaxBytes = 1, 1<<20
	request.MinBytes, request.MaxWaitMillis = 1, 1000
	request.Topics = []kmsg.FetchRequestTopic{{TopicID: protocol.TopicID("s", 0), Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	var sent []byte
	for deadline := time.Now().Add(localtest.Patience); !bytes.Contains(sent, []byte("kept")); {
		if time.Now().After(deadline) {
			t.Fatal("no fetch had the entry that is kept")
		}
		if response, err := request.RequestWith(t.Context(), kafka.SeedBrokers()[0]); err == nil {
			sent = response.AppendTo(nil)
		}
	}
	if bytes.Contains(sent, []byte("trimmed")) {
		t.Error("the fetch has the trimmed entry")
	}
}
