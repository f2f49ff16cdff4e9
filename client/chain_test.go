package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func conditional(stream string, offset uint64) client.Batch {
	return client.Batch{Records: []client.Record{{Stream: stream}}, If: []client.Condition{{Stream: stream, NextOffset: offset}}}
}

// holdCallbacks saves a rival's entry, and keeps the client from making any callback until release is called.
func holdCallbacks(t *testing.T, log *client.Client, stream string) (release func()) {
	held, released := make(chan error), make(chan struct{})
	log.Submit(t.Context(), client.Batch{Records: []client.Record{{Stream: stream}}}, func(_ client.Receipt, err error) {
		held <- err
		<-released
	})
	localtest.Must(t, <-held)
	return func() { close(released) }
}

func TestARefusedConditionStopsABlockingAppendBehindIt(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 1}), t.Context()
	log := patientClient(t, client.Config{Addrs: cluster.Addrs()})
	release := holdCallbacks(t, log, "s")
	log.Submit(ctx, conditional("s", 0), func(client.Receipt, error) {})
	_, err := log.AppendBatch(ctx, conditional("s", 1))
	release()
	wantError(t, err, client.ErrRefused, client.ErrConditionFailed)
	wantError(t, log.Flush(ctx), client.ErrRefused, client.ErrConditionFailed)
	must(log.AppendBatch(ctx, conditional("s", 1)))
}

func TestConditionalAppendsThatRetryFromTheirCallbacksAreSaved(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 1}), t.Context()
	log := patientClient(t, client.Config{Addrs: cluster.Addrs()})
	release := holdCallbacks(t, log, "s")
	var try func(offset uint64, tries int)
	try = func(offset uint64, tries int) {
		log.Submit(ctx, conditional("s", offset), func(_ client.Receipt, err error) {
			var refusal *client.Error
			switch {
			case err == nil:
			case !errors.Is(err, client.ErrConditionFailed) || !errors.As(err, &refusal):
				t.Error(err)
			case tries < 100:
				try(refusal.NextOffset, tries+1)
			default:
				t.Errorf("an append was refused %d times, with no rival but one that was refused too", tries)
			}
		})
	}
	try(0, 1)
	try(0, 1)
	release()
	wantError(t, log.Flush(ctx), client.ErrRefused, client.ErrConditionFailed)
}

// The first ones in line give up at one instant, and the last has a condition that counts on one of them. Which goroutine
// then runs first is the scheduler's choice, so this is tried many times.
func TestAnAppendThatGivesUpWaitingForRoomStopsThoseBehindIt(t *testing.T) {
	for try := 0; try < 2000 && !t.Failed(); try++ {
		synctest.Test(t, func(t *testing.T) {
			log := stub(func(request wire.Message) wire.Message {
				if len(request.(*wire.AppendRequest).Conditions) > 0 {
					t.Error("a conditional append was sent behind one that gave up")
				}
				return nil
			}).client(t, client.Config{BufferBytes: 2000, Timeout: 2 * time.Second})
			ignore := func(client.Receipt, error) {}
			log.Submit(t.Context(), kilobyte(), ignore)

			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			for range try % 3 {
				go log.Submit(ctx, kilobyte(), ignore)
				synctest.Wait()
			}
			large := kilobyte()
			large.If = []client.Condition{{Stream: "stream"}}
			go log.Submit(ctx, large, ignore)
			synctest.Wait()
			var err error
			go log.Submit(t.Context(), conditional("stream", 1), func(_ client.Receipt, failure error) { err = failure })
			synctest.Wait()

			giveUp()
			log.Flush(t.Context())
			wantError(t, err, client.ErrRefused)
		})
	}
}
