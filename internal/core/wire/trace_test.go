package wire

import "testing"

// sarama runs its interceptors again for a retry, so even a Kafka producer's may have another span.
func TestARetryIsComparedWithoutItsTrace(t *testing.T) {
	identify := func(headers ...Header) (identity [3]uint64) {
		batch := NewBatch(Record{Value: []byte("v"), Headers: headers})
		request := AppendRequest{Append: Append{Client: "c", Sequence: 1, Batches: []StreamBatch{{Stream: "s", Batch: batch}}}}
		if refusal := request.Check(); refusal != nil {
			t.Fatal(refusal)
		}
		identity[0] = uint64(request.Digest)
		batch.Scan(func(record RawRecord) { identity[1], identity[2] = record.Fingerprints() })
		return identity
	}
	own := Header{"by", []byte("ann")}
	first := identify(own)
	if identify(Header{TraceParentHeader, []byte("1")}, own, Header{TraceStateHeader, nil}) != first {
		t.Error("a trace makes another append")
	}
	for i, other := range identify(Header{"by", []byte("bob")}) {
		if other == first[i] {
			t.Error("another header makes the same append")
		}
	}
}
