package broker

import (
	"slices"

	"tideline/internal/wire"
)

// comparison decides whether the first batch of a new epoch repeats records that its producer has saved, if the client may have
// dated them anew and put them into other batches. The log has digests of whole batches only, so it refuses such a batch as
// unknown. The door then reads the producer's last five back, and submits it again if it is new.
//
// A client sends records again in their order. So if any in the batch is saved, the first is.
type comparison struct {
	*Conversation
	sent    *submission
	refusal wire.Result // Its Offset is where the producer's last batch ends.
	first   uint64      // The fingerprint of the batch's first record, without its time.
	back    int         // How many batches have been compared.
}

// readBack makes one comparison at a time, since a request may have thousands of batches and each read holds one in memory.
func (c *Conversation) readBack(sent *submission, refusal wire.Result) {
	sent.exchange.awaited++
	c.grow(sent.exchange, len(sent.batch)) // The session stopped counting it at the refusal.
	c.comparisons = append(c.comparisons, &comparison{Conversation: c, sent: sent, refusal: refusal})
	if len(c.comparisons) == 1 {
		c.comparisons[0].start()
	}
}

func (c *comparison) start() {
	seen := false
	_ = c.sent.batch.Scan(func(record wire.RawRecord) { // The log has checked it.
		if !seen {
			c.first, seen = undatedFingerprint(record), true
		}
	})
	c.read()
}

func (c *comparison) read() {
	back := &wire.ReadBack{Producer: c.sent.mark.ID, Stream: c.sent.stream, Until: c.refusal.Offset, Back: c.back}
	request := &wire.ReadRequest{ReadBack: back, Credit: 1}
	c.ask(c.sent.exchange, request, &request.ID, c.receive)
}

func (c *comparison) receive(reply wire.Message) {
	id := wire.ReplyID(reply)
	entries, isEntries := reply.(*wire.Entries)
	if isEntries && entries.Size() == 0 && !entries.Done() {
		c.await(c.sent.exchange, id, c.receive) // The batch is on its way from the disk.
		return
	}
	c.tell(&wire.Cancel{ID: id})
	if isEntries {
		c.compare(entries)
		return
	}
	switch result := reply.(*wire.Result); result.Code {
	case wire.OK:
		c.vouch() // There are no more.
	case wire.Gone:
		// Retention has deleted this batch and those before it. The log has gone by their digests and dates, and to doubt
		// more would stop a producer that seldom writes, whatever it sent.
		c.vouch()
	default:
		c.finish(&wire.Result{Code: wire.Busy, Detail: "the producer's last batches cannot be read now: " + result.Detail})
	}
}

func (c *comparison) compare(entries *wire.Entries) {
	compared, found := false, false
	err := entries.Deliveries(func(delivery wire.Delivery) {
		if mark, _ := delivery.Batch.Producer(); compared || mark.ID != c.sent.mark.ID {
			return
		}
		compared = delivery.Batch.Scan(func(record wire.RawRecord) { found = found || undatedFingerprint(record) == c.first }) == nil
	})
	if found || !compared || err != nil {
		c.finish(&c.refusal)
		return
	}
	c.back++
	c.read()
}

// vouch submits the batch again. If the producer has had another saved meanwhile, the log sees that this falls short.
func (c *comparison) vouch() {
	c.sent.persistence.HeardUntil = c.refusal.Offset | wire.MayRedate
	c.resubmit(c.sent)
	c.next()
}

func (c *comparison) finish(result *wire.Result) {
	c.conclude(c.sent, result)
	c.next()
}

func (c *comparison) next() {
	c.sent.exchange.awaited--
	if c.comparisons = slices.Delete(c.comparisons, 0, 1); len(c.comparisons) > 0 {
		c.comparisons[0].start()
	}
}
