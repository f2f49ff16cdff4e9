package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tideline/assay/history"
	"tideline/client"
)

// contend is two processes that share one client ID, as in a rolling deploy. They race to save different contents under
// each number. If both are told that they won, the checker finds one of the two appends lost.
//
// Then the winner's append is sent again, and must be called a repeat. A third content must never be saved.
func (a *actor) contend(ctx context.Context) {
	id := fmt.Sprint("assay-contend-", a.number)
	a.restart(id)
	other := a.connect(id)
	defer other.Close()
	for sequence := uint32(1); ctx.Err() == nil; sequence++ {
		firstSerial := 3 * sequence
		winner, decided := a.raceForNumber(ctx, [2]connection{a.log, other}, sequence, firstSerial)
		if !decided {
			return
		}
		a.sendRepeat(other, sequence, winner)
		a.send(firstSerial+2, history.Forbidden, 0, client.Batch{Sequence: uint64(sequence)})
		a.breathe(2)
	}
}

// raceForNumber repeats two rival appends until one is saved, and returns that one's serial.
func (a *actor) raceForNumber(ctx context.Context, logs [2]connection, sequence, firstSerial uint32) (uint32, bool) {
	for ; ctx.Err() == nil; a.breathe(1) {
		var attempts [2]attempt
		var racing sync.WaitGroup
		// The HTTP client draws its node from the actor's one random source, so each rival needs its own copy.
		for i, log := range logs {
			log = a.withOwnRandom(log)
			timeout := a.shortly()
			racing.Go(func() { attempts[i] = a.sendNumbered(log, timeout, sequence, firstSerial+uint32(i)) })
		}
		racing.Wait()
		for _, try := range attempts {
			a.finish(try.call, try.receipt, try.err)
		}
		for _, try := range attempts {
			if try.err == nil {
				return try.call.Serial, true
			}
		}
	}
	return 0, false
}

// sendRepeat sends an append again that is known to be the latest one saved under its client ID.
func (a *actor) sendRepeat(log connection, sequence, serial uint32) {
	try := a.sendNumbered(log, a.shortly(), sequence, serial)
	a.finish(try.call, try.receipt, try.err)
	if try.err == nil && !try.receipt.Repeat {
		a.fail(fmt.Errorf("the repeat of %+v was answered with %+v", try.call, try.receipt))
	}
	if errors.Is(try.err, client.ErrUnchecked) {
		a.fail(fmt.Errorf("the repeat of %+v was not remembered", try.call))
	}
	if errors.Is(try.err, client.ErrSequenceConflict) {
		a.fail(fmt.Errorf("the repeat of %+v was taken for other contents", try.call))
	}
}

// attempt is a call that has ended, and is yet to be recorded.
type attempt struct {
	call    history.Append
	receipt client.Receipt
	err     error
}

func (a *actor) sendNumbered(log connection, timeout time.Duration, sequence, serial uint32) attempt {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	call := a.begin(serial, history.Retried, 1)
	batch := client.Batch{Sequence: uint64(sequence), Records: []client.Record{compose(nil, call.Name, 0, 0)}}
	receipt, err := log.AppendBatch(ctx, batch)
	return attempt{call, receipt, err}
}

// withOwnRandom returns a connection that another goroutine may use.
func (a *actor) withOwnRandom(log connection) connection {
	web, isWeb := log.(webClient)
	if !isWeb {
		return log
	}
	twin := *a
	twin.random = rand.New(rand.NewPCG(a.random.Uint64(), 0))
	return webClient{&twin, web.clientID}
}
