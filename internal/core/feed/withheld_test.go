package feed_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

const largeTxnBatches = 40

// publishing has one entry in each of "a", "b" and "other", and has just decided a transaction that has half of its batches in "a"
// and half in "b". Each is a piece.
func publishing(t *testing.T, before func(*rig)) *rig {
	limits := replica.DefaultLimits()
	limits.WholeTxnBytes = 100
	r := newRig(t, limits)
	r.flushTime = 5 * time.Millisecond
	r.appendTo("a", "b", "other")
	producer, txn := r.connect(), wire.TxnRef{Name: "large", OwnEpoch: true}
	step := func(request *wire.TxnRequest) *wire.Result {
		if first := wire.CopyForTicket(request); first != nil {
			request.Ticket = *producer.ask(first).(*wire.Result).Ticket
		}
		return producer.ask(request).(*wire.Result)
	}
	txn.Producer.ID = uint64(step(&wire.TxnRequest{Action: wire.InitTxn, TxnRef: txn, Timeout: time.Hour}).Index)
	for i := range uint32(largeTxnBatches) {
		batch := lockstep.Append("", 0, []string{"a", "b"}[i%2], []byte("staged"))
		batch.ToTopic, batch.Rider = true, &wire.Rider{Txn: &wire.TxnRider{TxnRef: txn}}
		batch.Batches[0].Batch.Mark(wire.Producer{ID: txn.Producer.ID, Sequence: i / 2})
		r.write(batch)
	}
	before(r)
	r.until("it is decided", func() bool {
		return step(&wire.TxnRequest{Action: wire.CommitTxn, TxnRef: txn, Streams: []string{"a", "b"}}).Index != 0
	})
	return r
}

// entriesSent is how many its reads have been sent and it has not taken.
func (c *client) entriesSent() (count int) {
	for _, reply := range c.replies {
		reply.(*wire.Entries).Deliveries(func(delivery wire.Delivery) { count += delivery.Batch.Count() })
	}
	return count
}

func TestNoReadIsSentPartOfALargeTransaction(t *testing.T) {
	const half = largeTxnBatches / 2
	type follower struct {
		*client
		request       wire.ReadRequest
		before, after int
	}
	var followers []follower
	follow := func(r *rig) {
		for _, f := range []follower{
			{request: wire.ReadRequest{}, before: 3, after: 3 + 2*half},
			{request: wire.ReadRequest{Streams: []string{"a"}}, before: 1, after: 1 + half},
			{request: wire.ReadRequest{Streams: []string{"b", "other"}}, before: 2, after: 2 + half},
			{request: wire.ReadRequest{Streams: []string{"a"}, Origin: wire.FromOffset, From: 1, Polled: true}, after: half},
			{request: wire.ReadRequest{Filter: wire.Filter{Prefix: "b"}}, before: 1, after: 1 + half},
		} {
			f.client, f.request.Until, f.request.Credit = r.connect(), wire.Forever, 1<<20
			f.send(&f.request)
			followers = append(followers, f)
		}
	}
	r := publishing(t, follow) // These are with the fan-out stage at the first piece.
	r.until("some pieces are saved", func() bool { return r.replica.Status().Entries > 5 })
	follow(r)
	for r.replica.Status().Entries < 3+2*half {
		for _, f := range followers {
			if sent := f.entriesSent(); sent > f.before {
				t.Fatalf("with %d entries in the log, %+v has had %d", r.replica.Status().Entries, f.request, sent)
			}
		}
		r.turn()
	}
	for _, f := range followers {
		r.until("each has it all", func() bool { return f.entriesSent() == f.after })
	}
}

func TestNoEndLiesInsideALargeTransaction(t *testing.T) {
	r := publishing(t, func(*rig) {})
	r.until("some pieces are saved", func() bool { return r.replica.Status().Entries > 3 })
	c := r.connect()
	if end := c.ask(&wire.EndRequest{Streams: []string{"a"}}).(*wire.End); end.Index != 3 || end.Offsets[0] != 1 {
		t.Errorf("the stream ends at %+v", end)
	}
	catalog := c.ask(&wire.CatalogRequest{Linearizable: true, EndsMayLag: true, Topics: []string{"a", wire.WholeLogTopic}}).(*wire.Catalog)
	if catalog.Topics[0].Ends[0] != 1 || catalog.Topics[1].Ends[0] != 3 {
		t.Errorf("the catalog has %+v", catalog.Topics)
	}
	if entries := c.ask(&wire.ReadRequest{Credit: 1 << 20}).(*wire.Entries); entries.Until != 3 || !entries.Done() {
		t.Errorf("a read to the end got %+v", entries)
	}

	r.appendTo("a", "other") // These are acknowledged among the pieces.
	if end := c.ask(&wire.EndRequest{Streams: []string{"other"}, Linearizable: true}).(*wire.End); end.Offsets[0] != 2 {
		t.Errorf("a stream that the transaction lacks ends at %+v", end)
	}
	const all = 5 + largeTxnBatches
	if r.replica.Status().Entries == all {
		t.Fatal("the transaction is whole too soon, or has held up another stream")
	}
	ends, reader := r.connect(), r.connect()
	ends.send(&wire.EndRequest{Streams: []string{"a"}, Linearizable: true})
	reader.send(&wire.ReadRequest{Linearizable: true, Credit: 1 << 20})
	if view := c.ask(&wire.CatalogRequest{Linearizable: true, Topics: []string{"a"}}).(*wire.Catalog).Topics[0]; view.Ends[0] != 2+largeTxnBatches/2 {
		t.Errorf("a linearizable catalog has %+v", view)
	}
	if end := ends.take(1)[0].(*wire.End); end.Index != all {
		t.Errorf("a linearizable end is %+v", end)
	}
	if entries := reader.take(1)[0].(*wire.Entries); entries.Until != all {
		t.Errorf("a linearizable read ends at %d", entries.Until)
	}
}

func TestAPolledReadThatLacksCreditIsToldAnEndBeyondTheTransaction(t *testing.T) {
	r := publishing(t, func(*rig) {})
	r.until("it is whole", func() bool { return r.replica.Status().Entries == 3+largeTxnBatches })
	request := &wire.ReadRequest{Streams: []string{"a"}, Origin: wire.FromOffset, From: 1, Until: wire.Forever, Polled: true, Credit: 1}
	if entries := r.connect().ask(request).(*wire.Entries); entries.End != 1+largeTxnBatches/2 {
		t.Errorf("it is told of an end at %d", entries.End)
	}
}
