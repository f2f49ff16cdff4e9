package wire

import "testing"

func TestTheDigestCoversContentsAndNothingElse(t *testing.T) {
	first := Record{Time: 1, Key: []byte("k"), Value: []byte("v"), Headers: []Header{{Name: "h", Value: []byte("x")}}}
	second := Record{Time: 2, Value: []byte{}}
	digestOf := func(parts ...StreamBatch) Digest {
		request := &AppendRequest{Append: Append{Client: "c", Sequence: 1, Batches: parts, Digest: 7}}
		if refusal := request.Check(); refusal != nil {
			t.Fatal(refusal.Detail)
		}
		return request.Digest
	}
	in := func(stream string, records ...Record) StreamBatch {
		return StreamBatch{Stream: stream, Batch: NewBatch(records...)}
	}
	with := func(change func(*Record)) Digest {
		changed := first
		change(&changed)
		return digestOf(in("s", changed, second))
	}
	original := digestOf(in("s", first, second))

	for change, digest := range map[string]Digest{
		"a later time":     with(func(r *Record) { r.Time = 99 }),
		"another batching": digestOf(in("s", first), in("s", second)),
	} {
		if digest != original {
			t.Errorf("%s changes the digest", change)
		}
	}
	for change, digest := range map[string]Digest{
		"another key":           with(func(r *Record) { r.Key = []byte("K") }),
		"another value":         with(func(r *Record) { r.Value = []byte("V") }),
		"key and value swapped": with(func(r *Record) { r.Key, r.Value = r.Value, r.Key }),
		"another header name":   with(func(r *Record) { r.Headers = []Header{{Name: "H", Value: []byte("x")}} }),
		"another header value":  with(func(r *Record) { r.Headers = []Header{{Name: "h"}} }),
		"nil for empty":         digestOf(in("s", first, Record{})),
		"another stream":        digestOf(in("s", first), in("t", second)),
		"another order":         digestOf(in("s", second, first)),
		"a record fewer":        digestOf(in("s", first)),
	} {
		if digest == original {
			t.Errorf("%s leaves the digest as it was", change)
		}
	}
}
