package quirks

import (
	"slices"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// maxMatches is how often a stream's batches may be taken for redated retries on one connection. See keepsMatching.
const maxMatches = 5

// receiptBytes is about what a receipt takes in its map.
const receiptBytes = 192

// receipts has, by stream, the latest batches that this connection has acknowledged to a client that may rebatch.
//
// librdkafka raises its epoch for all partitions when a batch fails in one. Were its next batch then doubted in each, those
// failures would raise it again. An acknowledgement alone does not lift the doubt, since the client may have given up on the
// request and kept the connection. But a client sends records in order, so a batch that has none of the latest is new.
type receipts struct {
	byStream map[streamKey]receipt
	troubled []streamKey // Those that have had a failure.
	bytes    int
	// repeats says that two saved records were equal, times and all. To doubt each match would then fail most of this producer's
	// batches for good, so its acknowledgements are taken to have been heard.
	repeats bool
	// repeatsContents says the same of two batches that ended with the same contents, whatever their times.
	repeatsContents bool
}

type receipt struct {
	until wire.Offset // The end of the last batch that was acknowledged with no failed one before it.
	// failed is the first batch that has failed and not been acknowledged since. It may be saved all the same. Its ID is 0 if none has.
	failed     wire.Producer
	isTroubled bool

	latest samples       // Of consecutive batches that end at until, oldest first.
	next   wire.Producer // The mark that would follow them.
	whole  bool          // They fill the producer's window or begin its epoch, so no other batch can be in doubt.

	// matches counts the times that a comparison has failed a batch. Those with no success between them count once, as retries do.
	matches   int
	matchedAt wire.Offset // What until was at the last of them.
	// furthestMatch is the end of the last saved record that any of them found.
	furthestMatch wire.Offset
	// furthestCopy is the end of the last saved batch that any of them equalled, times and all.
	furthestCopy wire.Offset
}

// add reports which kinds of repeat the batch shows.
func (r *receipt) add(sent *outcome, newest sample) (repeats, repeatsContents bool) {
	if sent.mark != r.next && sent.mark.Epoch <= r.next.Epoch {
		r.latest = r.latest[:0] // It may be a retry of one of them, and that is no repeat.
	}
	repeats = r.latest.repeatWith(newest)
	repeatsContents = r.latest.count(newest.endsLike) > 0
	if sent.mark != r.next {
		r.latest, r.whole = r.latest[:0], sent.mark.Sequence == 0
	}
	if r.latest.fillWindow() {
		r.latest = slices.Delete(r.latest, 0, len(r.latest.oldest()))
	}
	r.latest = append(r.latest, newest...)
	r.whole = r.whole || r.latest.fillWindow()
	r.until, r.failed = sent.end(), wire.Producer{}
	r.next = sent.mark
	r.next.Sequence += uint32(sent.count)
	return repeats, repeatsContents
}

// note needs a sample only of a success.
func (r *receipts) note(code protocol.Code, sent *outcome, sampled sample) {
	last, found := r.byStream[sent.stream]
	if !found && len(r.byStream) == maxOpenings {
		return
	}
	if r.byStream == nil {
		r.byStream = make(map[streamKey]receipt)
	}
	if !found {
		r.bytes += receiptBytes
	}
	followsAFailure := last.failed.ID == sent.mark.ID && last.failed.Epoch == sent.mark.Epoch && last.failed != sent.mark
	switch {
	case followsAFailure:
	case code == protocol.None:
		r.bytes -= 8 * cap(last.latest)
		repeats, repeatsContents := last.add(sent, sampled)
		r.bytes += 8 * cap(last.latest)
		r.repeats = r.repeats || repeats
		r.repeatsContents = r.repeatsContents || repeatsContents
	default:
		if !last.isTroubled {
			r.troubled = append(r.troubled, sent.stream)
		}
		last.failed, last.isTroubled = sent.mark, true
	}
	r.byStream[sent.stream] = last
}

func (r *receipts) forget() {
	all := r.byStream
	r.byStream, r.bytes = make(map[streamKey]receipt, len(r.troubled)), 0
	for _, key := range r.troubled {
		r.byStream[key] = all[key]
		r.bytes += receiptBytes + 8*cap(all[key].latest)
	}
}

// noteMatch follows the note of the batch's failure.
func (r *receipts) noteMatch(stream string, end, copied wire.Offset) {
	last, found := r.byStream[keyOf(stream)]
	if !found {
		return
	}
	if last.matches == 0 || last.matchedAt != last.until {
		last.matches, last.matchedAt = last.matches+1, last.until
	}
	last.furthestMatch, last.furthestCopy = max(last.furthestMatch, end), max(last.furthestCopy, copied)
	r.byStream[keyOf(stream)] = last
}

// keepsMatching reports whether to stop comparing a stream's batches. Each match makes the client raise its epoch in every partition,
// which brings more comparisons. So without a limit a producer that repeats its contents could fail for good.
func (r *receipts) keepsMatching(stream string) bool {
	return r.byStream[keyOf(stream)].matches >= maxMatches
}

// mayLookFurther reports whether to compare a stream's batches with those before the producer's window.
func (r *receipts) mayLookFurther(stream string) bool {
	if _, found := r.byStream[keyOf(stream)]; !found && len(r.byStream) == maxOpenings {
		return false // Its matches cannot be counted.
	}
	return !r.repeats && !r.repeatsContents && !r.keepsMatching(stream)
}

// heardUntil returns 0 if nothing was acknowledged.
func (r *receipts) heardUntil(stream string) wire.Offset { return r.byStream[keyOf(stream)].until }

// showNew reports whether a batch begins an epoch, and has no record of the batches up to heardUntil.
//
// The batch is not checked or paid for yet. So expandedBytes counts the work for its request, and bounds it.
func (r *receipts) showNew(next *Batch, client library, expandedBytes *int) bool {
	if next.Mark.Sequence != 0 || next.Mark.Epoch == 0 {
		return false
	}
	last := r.byStream[keyOf(next.Stream)]
	if !last.whole || next.Mark.Epoch <= last.next.Epoch {
		return false
	}
	if r.repeats {
		// Only librdkafka is believed even if the whole batch is one of them, since its defaults make it hang up.
		checksum := next.Records.RecordsChecksum()
		return client == librdkafka || last.latest.count(func(s sample) bool { return s.checksum() == checksum }) == 0
	}
	fitsBetweenSamples := last.latest.count(func(s sample) bool { return next.Records.Count() < s.stride() }) > 0
	if fitsBetweenSamples || *expandedBytes >= wire.MaxEncodedAppendBytes || !next.Records.Intact() {
		return false
	}
	records, err := next.Records.Expand()
	if err != nil {
		*expandedBytes = wire.MaxEncodedAppendBytes
		return false
	}
	*expandedBytes += records.Size()
	sampled, isNew := last.latest.sorted(dated), true
	var contents []uint64
	if !client.keepsDates() && !r.repeatsContents {
		contents = last.latest.sorted(undated)
	}
	err = records.Scan(func(record wire.RawRecord) {
		withTime, withoutTime := record.Fingerprints()
		_, found := slices.BinarySearch(sampled, withTime)
		_, mayBeRedated := slices.BinarySearch(contents, withoutTime)
		isNew = isNew && !found && !mayBeRedated
	})
	return isNew && err == nil
}
