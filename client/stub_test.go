package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// stub is a lone leader at the other end of a pipe, for the tests that need to control time or to leave the cost of a
// real replica out. It grants client IDs, and leaves appends and reads to the function.
type stub func(request wire.Message) wire.Message

func (s stub) client(t testing.TB, config client.Config) *client.Client {
	config.Addrs = []string{"stub:1"}
	config.Dial = func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go s.serve(far)
		return near, nil
	}
	return newClient(t, config)
}

func (s stub) serve(conn net.Conn) {
	defer conn.Close()
	var replies []wire.Message
	for reader := socket.NewReader(conn, nil); ; {
		request, err := reader.Next()
		if err != nil {
			return
		}
		if reply := s.answer(request); reply != nil {
			replies = append(replies, reply)
		}
		if !reader.Ready() {
			socket.Write(conn, replies...)
			replies = replies[:0]
		}
	}
}

func (s stub) answer(request wire.Message) wire.Message {
	switch request := request.(type) {
	case *wire.Hello:
		return &wire.Welcome{Cluster: 1, Node: 1, Leader: 1}
	case *wire.Ping:
		return &wire.Pong{ID: request.ID, Term: 1, Leader: 1, Reading: true}
	case *wire.ClientRequest:
		return &wire.Result{ID: request.ID, Client: "~1"}
	}
	return s(request)
}

func ignoreAll(wire.Message) wire.Message { return nil }

func saveAll(request wire.Message) wire.Message {
	saved := request.(*wire.AppendRequest)
	return &wire.Result{ID: saved.ID, Index: wire.Index(saved.Sequence)}
}

// endlessLog sends one message of 16 entries for each grant of credit.
func endlessLog() stub {
	var next wire.Index
	records := make([]wire.Record, 16)
	for i := range records {
		records[i].Value = make([]byte, 1024)
	}
	batch := wire.NewBatch(records...)
	send := func(id wire.RequestID) wire.Message {
		next += 16
		entries := &wire.Entries{ID: id, From: next - 16, Next: next, Until: wire.Forever}
		entries.Lend([]wire.Delivery{{Stream: "stream", Index: next - 16, Batch: batch}})
		return entries
	}
	return func(request wire.Message) wire.Message {
		switch request := request.(type) {
		case *wire.ReadRequest:
			return send(request.ID)
		case *wire.Credit:
			return send(request.ID)
		}
		return nil
	}
}

func kilobyte() client.Batch {
	return client.Batch{Records: []client.Record{{Stream: "stream", Value: make([]byte, 1024)}}}
}

func TestAFullBufferBlocksAndThenRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := stub(ignoreAll).client(t, client.Config{BufferBytes: 2000, Timeout: time.Second})
		var first, second error
		log.Submit(t.Context(), kilobyte(), func(_ client.Receipt, err error) { first = err })
		began := time.Now()
		log.Submit(t.Context(), kilobyte(), func(_ client.Receipt, err error) { second = err })
		if waited := time.Since(began); waited != time.Second {
			t.Errorf("the second append waited %v for room", waited)
		}
		log.Flush(t.Context())
		wantError(t, first, client.ErrUnknown, context.DeadlineExceeded)
		wantError(t, second, client.ErrRefused, client.ErrUnavailable, context.DeadlineExceeded)
	})
}

// A counter would give a reverted machine's next request the ID of one that it has forgotten.
func TestRequestsAreNumberedByTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var id wire.RequestID
		log := stub(func(request wire.Message) wire.Message {
			id = request.(*wire.AppendRequest).ID
			return saveAll(request)
		}).client(t, client.Config{})
		time.Sleep(time.Second)
		must(log.AppendBatch(t.Context(), kilobyte()))
		if id < wire.RequestID(time.Second) {
			t.Errorf("after a second, a request had the ID %d", id)
		}
	})
}

func TestCloseEndsEverythingThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := stub(ignoreAll).client(t, client.Config{BufferBytes: 2000})
		var sent, blocked, reading error
		var calls sync.WaitGroup
		calls.Go(func() { _, sent = log.AppendBatch(t.Context(), kilobyte()) })
		synctest.Wait()
		calls.Go(func() { _, blocked = log.AppendBatch(t.Context(), kilobyte()) })
		calls.Go(func() { _, reading = log.Open(t.Context(), client.Query{Follow: true}) })
		synctest.Wait()
		log.Close()
		calls.Wait()
		_, late := log.AppendBatch(t.Context(), kilobyte())
		wantError(t, sent, client.ErrUnknown, client.ErrClosed)
		for _, err := range []error{blocked, reading, late} {
			wantError(t, err, client.ErrRefused, client.ErrClosed)
		}
	})
}

func TestAReadOfAClosedClientIsRefused(t *testing.T) {
	log := stub(ignoreAll).client(t, client.Config{})
	log.Close()
	_, err := log.Open(t.Context(), client.Query{})
	wantError(t, err, client.ErrRefused, client.ErrClosed)
}

func TestCancellingASentAppendMakesItUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := stub(ignoreAll).client(t, client.Config{})
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err := log.AppendBatch(ctx, kilobyte())
		wantError(t, err, client.ErrUnknown, context.Canceled)
		_, err = log.AppendBatch(ctx, kilobyte())
		wantError(t, err, client.ErrRefused, context.Canceled)
	})
}

func TestAnUnknownOutcomeMatchesNoReasonForRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		code := wire.Unknown
		log := stub(func(request wire.Message) wire.Message {
			defer func() { code = wire.ConditionFailed }()
			return &wire.Result{ID: request.(*wire.AppendRequest).ID, Code: code}
		}).client(t, client.Config{})
		_, err := log.AppendBatch(t.Context(), kilobyte())
		if wantError(t, err, client.ErrUnknown); errors.Is(err, client.ErrConditionFailed) {
			t.Errorf("%v would pass for a refusal", err)
		}
	})
}

func TestACallbackMayWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := stub(saveAll).client(t, client.Config{BufferBytes: 1})
		saved := 0
		count := func(_ client.Receipt, err error) {
			if err == nil {
				saved++
			}
		}
		log.Submit(t.Context(), kilobyte(), func(client.Receipt, error) {
			for range 10 {
				log.Submit(t.Context(), kilobyte(), count)
			}
		})
		if log.Flush(t.Context()); saved != 10 {
			t.Errorf("%d of 10 were saved", saved)
		}
	})
}

func TestAReaderOutlivesAContextButNotClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := endlessLog().client(t, client.Config{}) // The window is too large to be worth more credit.
		reader := must(log.Open(t.Context(), client.Query{Follow: true}))
		for range 16 {
			must(reader.Next(t.Context()))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := reader.Next(ctx)
		wantError(t, err, context.DeadlineExceeded)
		time.AfterFunc(time.Hour, reader.Close)
		_, err = reader.Next(t.Context())
		if wantError(t, err, client.ErrClosed); err == io.EOF || reader.Position() != 16 {
			t.Errorf("the reader ended with %v at %d", err, reader.Position())
		}
	})
}

func TestNewRejectsABadConfig(t *testing.T) {
	good := []string{"localhost:1"}
	for _, config := range []client.Config{
		{}, {Addrs: []string{"localhost"}}, {Addrs: good, ClientID: "~1"}, {Addrs: good, ClientID: "a\nb"},
		{Addrs: good, Timeout: -1}, {Addrs: good, ReadAheadBytes: -1}, {Addrs: good, Cluster: "not hex"},
	} {
		if _, err := client.New(config); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
}

// The figures of both benchmarks include the stub's own work.
func BenchmarkSubmit(b *testing.B) {
	log, batch := stub(saveAll).client(b, client.Config{BufferBytes: 1 << 20}), kilobyte()
	b.ReportAllocs()
	for b.Loop() {
		log.Submit(b.Context(), batch, func(client.Receipt, error) {})
	}
}

func BenchmarkNext(b *testing.B) {
	log := endlessLog().client(b, client.Config{ReadAheadBytes: 16 << 10})
	reader := must(log.Open(b.Context(), client.Query{Follow: true}))
	b.ReportAllocs()
	for b.Loop() {
		must(reader.Next(b.Context()))
	}
}
