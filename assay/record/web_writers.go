package record

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tideline/assay/history"
	"tideline/client"
)

const (
	webTimeout = 10 * time.Second // The door's default.
	secondTry  = time.Second      // How long a steady writer waits before it tries another replica as well.
	firstRelay = 1001
)

// webRoles are the HTTP door's, beside those that it shares with the native door.
var webRoles = []role{writers(4, (*actor).persist), writers(4, (*actor).venture), readers(4, (*actor).followStream)}

// persist appends exactly once as docs/http.md says to: one number at a time, on any replica, until it is saved.
func (a *actor) persist(ctx context.Context) {
	log := webClient{a, fmt.Sprint("assay-persist-", a.number)}
	for serial := range a.paced(ctx, breath+a.Rest/4) { // Its own rests count toward its pauses.
		call := a.begin(serial, history.Steady, a.someParts())
		receipt, err := a.insist(ctx, log, client.Batch{Records: a.composeAll(call), Sequence: uint64(serial)})
		a.finish(call, receipt, err)
	}
}

// insist goes round the replicas until one says saved. A slow try is left open, so tries overlap and overtake.
// It leaves out the relays, which promise 5 does not speak of. The other writers use them.
func (a *actor) insist(ctx context.Context, log webClient, batch client.Batch) (client.Receipt, error) {
	saved := make(chan client.Receipt, 1)
	for turn := a.random.IntN(1 << 16); ctx.Err() == nil; turn++ {
		replicas := slices.DeleteFunc(slices.Clone(*a.replicas.Load()), func(m client.Member) bool { return m.ID >= firstRelay })
		failed := make(chan struct{})
		go func() {
			limit, cancel := context.WithTimeout(ctx, webTimeout)
			defer cancel()
			if receipt, err := log.appendAt(limit, replicas[turn%len(replicas)], batch); err != nil {
				time.Sleep(breath)
				close(failed)
			} else {
				select {
				case saved <- receipt:
				default:
				}
			}
		}()
		select {
		case receipt := <-saved:
			return receipt, nil
		case <-failed:
		case <-time.After(secondTry):
		}
	}
	return client.Receipt{}, client.ErrUnknown
}

// venture appends without a client ID and never repeats, so the door's own tries must keep refused and unknown apart.
func (a *actor) venture(ctx context.Context) {
	for serial := range a.paced(ctx, breath+a.Rest) {
		limit, cancel := context.WithTimeout(ctx, a.shortly())
		call := a.begin(serial, history.Hasty, a.someParts())
		receipt, err := a.log.AppendBatch(limit, client.Batch{Records: a.composeAll(call)})
		a.finish(call, receipt, err)
		cancel()
	}
}

func (a *actor) composeAll(call history.Append) (records []client.Record) {
	for part := range call.Parts {
		records = append(records, compose(nil, call.Name, a.anyStream(), part))
	}
	return records
}
