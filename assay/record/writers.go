package record

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"tideline/assay/history"
	"tideline/client"
)

const (
	steadyTimeout = 30 * time.Second
	mostParts     = 4
	tick          = 4 * time.Millisecond
	// A writer that is further behind than this skips appends, so that an outage is not followed by a flood without end.
	mostBehind = time.Second
)

// pipeline appends at a fixed rate without waiting for answers.
func (a *actor) pipeline(ctx context.Context) {
	log := a.log.(native)
	var memory [mostParts][valueBytes]byte
	var records []client.Record
	for serial := range a.paced(ctx, time.Second*time.Duration(a.Writers)/time.Duration(a.Rate)) {
		kind, timeout := history.Steady, steadyTimeout
		if a.number%4 == 0 {
			kind, timeout = history.Hasty, a.shortly()
		}
		call := a.begin(serial, kind, a.someParts())
		records = records[:0]
		for part := range call.Parts {
			records = append(records, compose(memory[part][:], call.Name, a.anyStream(), part))
		}
		limit, cancel := context.WithTimeout(context.Background(), timeout)
		log.Submit(limit, client.Batch{Records: records}, func(receipt client.Receipt, err error) {
			a.finish(call, receipt, err)
		})
		cancel()
	}
	log.Flush(context.Background()) // Every append has a deadline.
}

// paced yields serial numbers from 1, each when it is due.
func (a *actor) paced(ctx context.Context, interval time.Duration) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		due := time.Now().Add(time.Duration(a.random.Int64N(int64(interval + tick))))
		for serial := uint32(1); ctx.Err() == nil; serial++ {
			if wait := time.Until(due); wait > 0 {
				time.Sleep(max(wait, tick))
			} else if wait < -mostBehind {
				due = time.Now()
			}
			if due = due.Add(interval); !yield(serial) {
				return
			}
		}
	}
}

// someParts makes one append in fifty span several streams.
func (a *actor) someParts() int {
	if a.random.IntN(50) == 0 {
		return 2 + a.random.IntN(mostParts-1)
	}
	return 1
}

// retry appends under a named ID, and repeats each number until it is saved, often from a new client as a restarted
// process would. Now and then it repeats a number that was saved a moment ago, or long ago.
func (a *actor) retry(ctx context.Context) {
	id := fmt.Sprint("assay-retry-", a.number)
	a.restart(id)
	for saved := uint32(0); ctx.Err() == nil; {
		serial := saved + 1
		if saved > 0 && a.random.IntN(10) == 0 {
			serial = saved - a.random.Uint32N(min(saved, 1<<a.random.IntN(16)))
		}
		err := a.send(serial, history.Retried, uint16(serial%streamCount), client.Batch{Sequence: uint64(serial)})
		if err == nil {
			saved = max(saved, serial)
		} else {
			time.Sleep(breath)
		}
		if err != nil && a.random.IntN(2) == 0 || a.random.IntN(200) == 0 {
			a.restart(id)
			a.confirm(ctx, id, saved)
		}
	}
}

// confirm asks, as a restarted process would, whether the log still knows of the last number saved.
func (a *actor) confirm(ctx context.Context, id string, saved uint32) {
	ctx, cancel := context.WithTimeout(ctx, a.shortly())
	defer cancel()
	call := a.begin(saved, history.Retried, 1)
	if last, err := a.log.LastSequence(ctx, id); err == nil && last < uint64(saved) {
		call.Outcome, call.Ended = history.Denied, history.Now()
		a.file.Append(call)
	}
}

// fence races the other fencers, on every machine, for each offset of one stream.
func (a *actor) fence(ctx context.Context) {
	var next uint64
	for serial := uint32(1); ctx.Err() == nil; serial++ {
		condition := client.Condition{Stream: streamNames[fencedStream], NextOffset: next}
		err := a.send(serial, history.Conditional, fencedStream, client.Batch{If: []client.Condition{condition}})
		if err == nil {
			next++
		} else if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrConditionFailed) {
			next = failure.NextOffset
		} else {
			time.Sleep(breath)
		}
	}
}

// trespass makes appends that must never be saved: one that skips a number, and one under a retired ID.
func (a *actor) trespass(ctx context.Context) {
	var retired []string
	for serial := uint32(1); ctx.Err() == nil; serial += 2 {
		id := fmt.Sprint("assay-trespass-", a.number, "-", serial)
		a.restart(id)
		a.send(serial, history.Forbidden, 0, client.Batch{Sequence: 2})
		limit, cancel := context.WithTimeout(ctx, time.Second)
		if a.log.Retire(limit, id) == nil {
			retired = append(retired, id)
		}
		cancel()
		if len(retired) > 0 {
			a.restart(retired[a.random.IntN(len(retired))])
			a.send(serial+1, history.Forbidden, 0, client.Batch{Sequence: 1})
		}
		time.Sleep(10 * breath)
	}
}

func (a *actor) restart(clientID string) {
	a.log.Close()
	a.log = a.connect(clientID)
}

// send makes one call of one entry, with a short timeout.
func (a *actor) send(serial uint32, kind history.Kind, stream uint16, batch client.Batch) error {
	time.Sleep(a.Rest)
	ctx, cancel := context.WithTimeout(context.Background(), a.shortly())
	defer cancel()
	call := a.begin(serial, kind, 1)
	if kind == history.Conditional {
		call.Condition = batch.If[0].NextOffset
	}
	batch.Records = []client.Record{compose(nil, call.Name, stream, 0)}
	receipt, err := a.log.AppendBatch(ctx, batch)
	a.finish(call, receipt, err)
	return err
}

func (a *actor) begin(serial uint32, kind history.Kind, parts int) history.Append {
	return history.Append{Name: history.Name{Writer: a.number, Serial: serial}, Machine: a.Machine, Door: a.door,
		Kind: kind, Parts: uint8(parts), Began: history.Now()}
}

func (a *actor) finish(call history.Append, receipt client.Receipt, err error) {
	call.Ended = history.Now()
	switch refused := errors.Is(err, client.ErrRefused); {
	case err == nil && int64(receipt.Offset) < 0: // How a Kafka client reports a success without an offset.
		call.Outcome = history.Forgotten
	case err == nil:
		call.Outcome, call.Index, call.Offset = history.Saved, receipt.Index, receipt.Offset
		if a.door != history.Kafka {
			a.frontier.Store(receipt.Index)
		}
	case refused == errors.Is(err, client.ErrUnknown):
		a.fail(fmt.Errorf("not exactly one of refused and unknown: %w", err))
		call.Outcome = history.Unknown
	case refused:
		call.Outcome = history.Refused
	default:
		call.Outcome = history.Unknown
	}
	a.file.Append(call)
}
