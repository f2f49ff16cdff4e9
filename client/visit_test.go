package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"tideline/client"
)

// The window is far smaller than what is read, and the appends reuse each other's memory while the read goes on.
func TestVisitAndNextCanTakeTurnsWithoutAGap(t *testing.T) {
	const count = 2000
	log, ctx := patientClient(t, client.Config{Addrs: addrs, ReadAheadBytes: 4000}), t.Context()
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i%300) }
	streams := []string{"visited" + time.Now().Format("150405.000")}
	reader := must(log.Open(ctx, client.Query{Streams: streams, Follow: true}))
	defer reader.Close()
	go func() {
		for i := range count {
			batch := client.Batch{Records: []client.Record{{Stream: streams[0], Value: value(i)}}}
			log.Submit(ctx, batch, func(client.Receipt, error) {})
		}
	}()
	next := 0
	check := func(entry client.Entry) {
		if entry.Offset != uint64(next) || !bytes.Equal(entry.Value, value(next)) {
			t.Errorf("entry %d came as offset %d, with %d bytes", next, entry.Offset, len(entry.Value))
		}
		next++
	}
	for next < count {
		kept, stop := must(reader.Next(ctx)), min(next+200, count)
		was := bytes.Clone(kept.Value)
		if check(kept); next == count {
			break
		}
		err := reader.Visit(ctx, func(entries []client.Entry) bool {
			for _, entry := range entries {
				check(entry)
			}
			return next < stop
		})
		if err != nil || !bytes.Equal(kept.Value, was) {
			t.Fatalf("the visit ended with %v, or changed an entry that Next had given", err)
		}
	}

	unexpected := func([]client.Entry) bool { t.Error("an entry came from nowhere"); return true }
	brief, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
	defer cancel()
	if err := reader.Visit(brief, unexpected); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a visit that outlived its context ended with %v", err)
	}
	time.AfterFunc(20*time.Millisecond, reader.Close)
	if err := reader.Visit(ctx, unexpected); !errors.Is(err, client.ErrClosed) {
		t.Errorf("a visit to a reader that was closed ended with %v", err)
	}
	whole, seen := must(log.Open(ctx, client.Query{Streams: streams, Linearizable: true})), 0
	defer whole.Close()
	err := whole.Visit(ctx, func(entries []client.Entry) bool { seen += len(entries); return true })
	if err != io.EOF || seen != count {
		t.Errorf("a visit to the end saw %d entries, and ended with %v", seen, err)
	}
}
