package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestFlushOrCloseReportsAFailedAppend(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	log := patientClient(t, client.Config{Addrs: cluster.Addrs()})
	var outcome error
	log.Submit(t.Context(), conditional("s", 5), func(_ client.Receipt, err error) { outcome = err })
	flushed, closed := log.Flush(t.Context()), log.Close()
	wantError(t, outcome, client.ErrRefused, client.ErrConditionFailed)
	wantError(t, flushed, client.ErrRefused, client.ErrConditionFailed)
	localtest.Must(t, closed)
}

func TestAWorkerWithOtherStreamsSkipsNothingOfItsJob(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	log := patientClient(t, client.Config{Addrs: cluster.Addrs()})
	// work handles one stream's entries, one at a time, up to the first that says to stop.
	work := func(stream, stop string) (handled string) {
		job := client.Job{Name: "job", Query: client.Query{Streams: []string{stream}}, MaxEntries: 1}
		err := log.Process(t.Context(), job, func(_ context.Context, entries []client.Entry) ([]client.Record, error) {
			if string(entries[0].Value) == stop {
				return nil, context.Canceled
			}
			handled += string(entries[0].Value)
			return nil, nil
		})
		t.Logf("the worker for %s ended with: %v", stream, err)
		return handled
	}
	for _, entry := range [][2]string{{"orders", "a"}, {"orders", "b"}, {"refunds", "c"}, {"refunds", "d"}, {"orders", "e"}} {
		must(log.Append(t.Context(), client.Record{Stream: entry[0], Value: []byte(entry[1])}))
	}
	if work("orders", "b") == "" {
		t.Fatal("the first order was not handled")
	}
	work("refunds", "d")
	if work("orders", "e") == "" {
		t.Errorf("no worker handled the second order")
	}
}

func TestCloseReportsAnAppendThatItCutShort(t *testing.T) {
	log := stub(func(wire.Message) wire.Message { return nil }).client(t, client.Config{})
	log.Submit(t.Context(), kilobyte(), func(client.Receipt, error) {})
	if log.Close() == nil {
		t.Error("it returned nil, though the append had no answer")
	}
}

func TestARefusalHidesNoUnknownOutcomeFromFlush(t *testing.T) {
	sent, noteSent := context.WithTimeout(t.Context(), 10*time.Second)
	defer noteSent()
	log := stub(func(request wire.Message) wire.Message {
		if _, isAppend := request.(*wire.AppendRequest); isAppend {
			noteSent()
		}
		return nil
	}).client(t, client.Config{})
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	outcomes := make(chan error, 2)
	note := func(_ client.Receipt, err error) { outcomes <- err }
	log.Submit(cancelled, kilobyte(), note)
	wantError(t, <-outcomes, client.ErrRefused, context.Canceled)
	log.Submit(t.Context(), kilobyte(), note)
	<-sent.Done()
	if err := log.Close(); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) {
		t.Errorf("it returned %q, though the second append ended with %q", err, <-outcomes)
	}
}
