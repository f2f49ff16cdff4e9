package protocol

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestBatchesAreCountedBeforeAProduceIsDecoded(t *testing.T) {
	formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID("client"))
	parts := slices.Repeat([]kmsg.ProduceRequestTopicPartition{{Records: []byte("batch")}, {}}, 100)
	request := &kmsg.ProduceRequest{Topics: slices.Repeat([]kmsg.ProduceRequestTopic{{Topic: "t", Partitions: parts}}, 3)}
	for version := range int16(13) {
		request.Version = version
		data := formatter.AppendRequest(nil, request, 1)
		if got := CountBatches(data); got != 600 {
			t.Errorf("version %d: counted %d batches of 600", version, got)
		}
		for length := PrefixBytes; length < len(data); length++ {
			CountBatches(data[:length]) // It must survive a request that is cut short.
		}
	}
	if got := CountBatches(formatter.AppendRequest(nil, &kmsg.MetadataRequest{}, 1)); got != 0 {
		t.Errorf("a metadata request has %d batches", got)
	}
}
