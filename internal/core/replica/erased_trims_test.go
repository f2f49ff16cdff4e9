package replica_test

import (
	"bytes"
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// A search for a key finds nothing that is trimmed, so its erasure names no offset. The archive is away, so that it stays unfinished.
func TestAnErasureHidesTheTrimmedPartOfABatch(t *testing.T) {
	t.Parallel()
	archive := disk.NewArchive(1)
	c := newTrio(t, archive)
	c.restart(0, 1, 2)
	check(t, c.Wait(3*time.Second))
	archive.Before = func(disk.Operation) error { return disk.ErrDevice }
	batch := wire.NewBatch(wire.Record{Value: []byte("secret")}, wire.Record{Value: []byte("kept")})
	c.do(t, &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "mail", Batch: batch}}}})
	c.do(t, &wire.TopicRequest{Action: wire.TrimStream, Name: "mail", Before: 1})
	c.do(t, &wire.TopicRequest{Action: wire.EraseStream, Name: "mail"})
	for _, request := range []wire.ReadRequest{
		{Streams: []string{"mail"}, Origin: wire.FromOffset, From: 1}, {Streams: []string{"mail"}, Origin: wire.FromOldest}, {SkipRemoved: true},
	} {
		request.Linearizable, request.Credit = true, 1<<20
		batches, err := c.ReadWith(c.Members[0], request)
		if err != nil || len(batches) != 1 {
			t.Fatalf("%+v gave %d batches: %v", request, len(batches), err)
		}
		if sent := batches[0].Batch; bytes.Contains(sent, []byte("secret")) || !bytes.Contains(sent, []byte("kept")) {
			t.Errorf("%+v was sent %q", request, sent)
		}
	}
	if _, err := c.ReadWith(c.Members[0], wire.ReadRequest{Streams: []string{"mail"}, SkipErased: true, Credit: 1 << 20}); err == nil {
		t.Error("the trimmed entry was passed over as if it were erased")
	}
}

func TestNoReadIsSentTheTrimmedPartOfABatch(t *testing.T) {
	t.Parallel()
	c := newTrio(t, disk.NewArchive(1))
	c.retain(2, false, 0, 1, 2)
	for i := range c.configs {
		c.configs[i].Timing.CleanPause = time.Hour
	}
	c.restart(0, 1, 2)
	batch := wire.NewBatch(wire.Record{Value: []byte("secret")}, wire.Record{Value: []byte("kept")}, wire.Record{Value: []byte("last")})
	c.do(t, &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{{Stream: "mail", Batch: batch}}}})
	c.do(t, &wire.TopicRequest{Action: wire.TrimStream, Name: "mail", Before: 1})
	for _, segments := range []wire.Segment{0, 2, 10} { // The batch is in memory, on the disk, and then only in the archive.
		c.grow(segments)
		for _, request := range []wire.ReadRequest{
			{Streams: []string{"mail"}, Origin: wire.FromOffset, From: 1}, {Streams: []string{"mail"}, Origin: wire.FromOffset, From: 2},
			{Streams: []string{"mail"}, Origin: wire.FromOldest}, {SkipRemoved: true}, {SkipRemoved: true, Filter: wire.Filter{Prefix: "m"}},
		} {
			request.Linearizable, request.Credit = true, 1<<20
			batches, err := c.ReadWith(c.Members[0], request)
			if err != nil || len(batches) == 0 {
				t.Fatalf("%+v gave %d batches: %v", request, len(batches), err)
			}
			sent := batches[0]
			if bytes.Contains(sent.Batch, []byte("secret")) || sent.Index != 1 || sent.Batch.Offset() != 1 || sent.Batch.Count() != 2 {
				t.Errorf("%+v was sent %q at index %d", request, sent.Batch, sent.Index)
			}
		}
	}
}
