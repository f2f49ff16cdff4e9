package broker

import (
	"slices"

	"tideline/internal/core/wire"
)

// Beyond a producer's window, a comparison goes back through furtherBatches of the partition, whoever wrote them. It stops at one of
// the producer's own that is dated furtherMillis before the new batch, so one that seldom writes may repeat itself.
const furtherBatches, furtherMillis = 10, 60_000

// comparison decides whether a batch repeats records that its producer has saved under an earlier epoch, if the client may have
// dated them anew and put them into other batches. The log has digests of whole batches only, so it refuses such a batch as
// unknown. The door then reads the producer's last five back, and submits it again if it is new.
//
// If a client sends records again in their order, that is all that can be in doubt. A retry may be anywhere in its new batch.
// sarama 1.43 can let newer records overtake a retry. The log keeps no window of the epochs before, so the door then looks further.
type comparison struct {
	*Conn
	sent    *submission
	refusal wire.Result // Its Offset is where the producer's last batch ends.
	records []uint64    // The fingerprints of the batch's records without their times, in order of value.
	back    int         // How many batches of the window have been read.
	further int         // How many reads have been begun beyond it.
	reached wire.Offset // Where the batch that was read last begins.
	matched wire.Offset // The end of a saved record that the batch repeats, or 0.
	copied  wire.Offset // The end of a saved batch that it equals, times and all, or 0.
	waited  bool        // For this node to catch up.
}

// readBack makes one comparison at a time, since a request may have thousands of batches and each read holds one in memory.
func (c *Conn) readBack(sent *submission, refusal wire.Result) {
	if sent.tries == maxTries {
		// The refusal itself would fail for good a batch that nothing speaks against.
		c.conclude(sent, &wire.Result{Code: wire.Busy, Detail: "this batch has yet to be compared with the producer's last ones"})
		return
	}
	if c.client.KeepsMatching(sent.Stream) {
		c.resubmitAsNew(sent, refusal.Offset)
		return
	}
	sent.exchange.awaited++
	c.grow(sent.exchange, len(sent.Records)) // The session stopped counting it at the refusal.
	c.comparisons = append(c.comparisons, &comparison{Conn: c, sent: sent, refusal: refusal})
	if len(c.comparisons) == 1 {
		c.comparisons[0].start()
	}
}

func (c *comparison) start() {
	var records []uint64
	_ = c.sent.Records.Scan(func(record wire.RawRecord) { // The log has checked it.
		_, undated := record.Fingerprints()
		records = append(records, undated)
	})
	slices.Sort(records)
	c.records = slices.Clone(slices.Compact(records)) // A small batch can expand to a million equal records.
	c.grow(c.sent.exchange, 8*len(c.records))
	c.read()
}

func (c *comparison) read() {
	back := &wire.ReadBack{Producer: c.sent.Mark.ID, Stream: c.sent.Stream, Until: c.refusal.Offset, Back: c.back}
	request := &wire.ReadRequest{ReadBack: back, SkipErased: true, Credit: 1}
	c.back++
	c.ask(c.sent.exchange, request, &request.ID, c.receive)
}

// readFurther is an ordinary read, for which the user needs the right. Out here a batch with the same producer ID may be
// another user's, and the answer would tell what is in it.
func (c *comparison) readFurther() {
	if !c.sent.RetryHints.MayReorder || c.further == furtherBatches || c.reached == 0 {
		c.vouch()
		return
	}
	request := &wire.ReadRequest{Streams: []string{c.sent.Stream}, Origin: wire.FromOffset, From: uint64(c.reached - 1), Credit: 1}
	request.SeesWithheld = true
	c.further++
	c.ask(c.sent.exchange, request, &request.ID, c.receive)
}

func (c *comparison) receive(reply wire.Message) {
	id := wire.ReplyID(reply)
	entries, isEntries := reply.(*wire.Entries)
	if isEntries && entries.Size() == 0 && len(entries.Removed) == 0 && !entries.Done() {
		c.await(c.sent.exchange, id, c.receive) // The batch is on its way from the disk.
		return
	}
	c.tell(&wire.Cancel{ID: id})
	if isEntries {
		c.compare(entries)
		return
	}
	switch result := reply.(*wire.Result); {
	case result.Code == wire.OK:
		c.readFurther() // The window has no more.
	case result.Code == wire.Busy && c.back == 1 && c.further == 0 && !c.waited:
		c.catchUp()
	case result.Code == wire.Denied && c.further > 0:
		c.vouch()
	case result.Code == wire.Gone && c.further > 0: // If the record was erased, earlier ones are still there.
		c.reached--
		c.readFurther()
	case result.Code == wire.Gone:
		// Retention has deleted this batch and those before it. The log has gone by their digests and dates, and to doubt
		// more would stop a producer that seldom writes, whatever it sent.
		c.vouch()
	case result.Code == wire.Unavailable:
		// An archive can be down, or a segment lost, for days. Only a final failure counts toward those after which the producer
		// goes on. It is no match, so it does not count toward the end of comparisons.
		c.refusal.Detail += ": its last batches cannot be read: " + result.Detail
		if c.yields() {
			c.resubmitOnItsCount()
			return
		}
		c.conclude(c.sent, &c.refusal)
		c.next()
	default:
		c.finish(&wire.Result{Code: wire.Busy, Detail: "the producer's last batches cannot be read now: " + result.Detail})
	}
}

// catchUp reads again once this node has all that is committed. A follower often hears of a batch's success before it has applied it.
func (c *comparison) catchUp() {
	c.back, c.waited = 0, true
	request := &wire.EndRequest{Streams: []string{c.sent.Stream}, Linearizable: true}
	c.ask(c.sent.exchange, request, &request.ID, func(wire.Message) { c.read() })
}

func (c *comparison) compare(entries *wire.Entries) {
	var saved wire.Batch
	err := entries.Deliveries(func(delivery wire.Delivery) {
		if saved == nil {
			saved = delivery.Batch
		}
	})
	if err != nil || saved == nil || len(entries.Removed) > 0 { // What compaction or an erasure has taken may be what the batch repeats.
		c.refuse()
		return
	}
	c.reached = saved.Offset()
	mark, _ := saved.Producer()
	isOwn := mark.ID == c.sent.Mark.ID
	switch {
	case !isOwn && c.further == 0:
		c.refuse() // The batch that should be here has been given up.
	case isOwn && c.further > 0 && saved.SentTime() < c.sent.Records.FirstTime()-furtherMillis:
		c.vouch()
	case isOwn && mark.Epoch < c.sent.Mark.Epoch && c.mayBeIn(saved) && !c.yields():
		c.refuse() // A match that yields does not end the search, since an older batch may be the very original.
	case c.further > 0:
		c.readFurther()
	default:
		c.read()
	}
}

// mayBeIn notes where the first match is.
func (c *comparison) mayBeIn(saved wire.Batch) (found bool) {
	end := saved.Offset()
	err := saved.Scan(func(record wire.RawRecord) {
		if !found {
			_, undated := record.Fingerprints()
			_, found = slices.BinarySearch(c.records, undated)
			end++
		}
	})
	if found || err != nil {
		c.matched = max(c.matched, end, 1)
	}
	if found && saved.HasRecordsOf(c.sent.Records) {
		c.copied = saved.Offset() + wire.Offset(saved.Count())
	}
	return found || err != nil
}

// yields reports whether five failures outweigh what the comparison has found. One saved batch can come back in more pieces than
// five, but each of those matches further on in the log than the one before. That must end, so the producer is not stuck.
// Nor do they vouch for an exact copy of a saved batch, until that has failed too.
func (c *comparison) yields() bool {
	shown := c.sent.RetryHints
	return shown.PastDoubts && shown.MayReorder && c.client.HasMatched(c.sent.Stream, c.matched, c.copied)
}

// resubmitOnItsCount gives no receipt, since only the log knows whether a batch has been saved since those failures.
func (c *comparison) resubmitOnItsCount() {
	c.sent.RetryHints.MayReorder = false
	c.resubmit(c.sent)
	c.next()
}

func (c *comparison) refuse() {
	if c.yields() {
		c.resubmitOnItsCount()
		return
	}
	c.finish(&c.refusal)
}

// resubmitAsNew says that a batch repeats nothing up to an offset. If the producer has had another saved meanwhile, the log sees that
// this falls short.
func (c *Conn) resubmitAsNew(sent *submission, until wire.Offset) {
	shown := &sent.RetryHints
	shown.HeardUntil, shown.MayRedate, shown.MayReorder = until, true, false
	c.resubmit(sent)
}

func (c *comparison) vouch() {
	if c.matched != 0 {
		c.refuse()
		return
	}
	c.resubmitAsNew(c.sent, c.refusal.Offset)
	c.next()
}

func (c *comparison) finish(result *wire.Result) {
	c.conclude(c.sent, result)
	if result.Code == wire.Unchecked {
		c.client.NoteMatch(c.sent.Stream, c.matched, c.copied)
	}
	c.next()
}

func (c *comparison) next() {
	c.grow(c.sent.exchange, -8*len(c.records))
	c.sent.exchange.awaited--
	if c.comparisons = slices.Delete(c.comparisons, 0, 1); len(c.comparisons) > 0 {
		c.comparisons[0].start()
	}
}
