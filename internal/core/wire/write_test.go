package wire

import (
	"strconv"
	"testing"
)

func TestOnlyItsSizeLimitsTheStreamsOfAnAppend(t *testing.T) {
	for streams, allowed := range map[int]bool{120_000: true, 130_000: false} {
		request, batch := new(AppendRequest), NewBatch(Record{})
		for stream := range streams {
			request.Batches = append(request.Batches, StreamBatch{Stream: strconv.Itoa(stream), Batch: batch})
		}
		if refusal := request.Check(); (refusal == nil) != allowed {
			t.Errorf("an append to %d streams got %+v", streams, refusal)
		}
	}
}
