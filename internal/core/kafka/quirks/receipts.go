package quirks

import (
	"slices"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// samplesPerBatch bounds how many of a batch's records a receipt remembers.
const samplesPerBatch = 32

// maxMatches is how often a stream's batches may be taken for redated retries on one connection. See keepsMatching.
const maxMatches = 5

// receipts has, by stream, the latest batches that this connection has acknowledged to a client that may rebatch.
//
// librdkafka raises its epoch for all partitions when a batch fails in one. Were its next batch then doubted in each, those
// failures would raise it again. An acknowledgement alone does not lift the doubt, since the client may have given up on the
// request and kept the connection. But a client sends records in order, so a batch that has none of the latest is new.
type receipts struct {
	byStream map[string]receipt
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
	failed wire.Producer

	latest []sample      // Of consecutive batches that end at until, oldest first.
	next   wire.Producer // The mark that would follow them.
	whole  bool          // They fill the producer's window or begin its epoch, so no other batch can be in doubt.

	// matches counts the times that a comparison has failed a batch. Those with no success between them count once, as retries do.
	matches   int
	matchedAt wire.Offset // What until was at the last of them.
	// furthestMatch is the end of the last saved record that any of them found.
	furthestMatch wire.Offset
}

// sample is the fingerprints of a batch's last record, and of one in every stride.
type sample struct {
	stride   int
	records  []uint64
	contents []uint64 // The same records' without their times.
	checksum uint32   // See wire.Batch.RecordsChecksum.
}

// UndatedFingerprint is the same for a record and for its retry, even if the client has dated that anew.
func UndatedFingerprint(record wire.RawRecord) uint64 {
	record.Time = 0
	return record.Fingerprint()
}

func sampleOf(batch wire.Batch) sample {
	count := batch.Count()
	s := sample{stride: (count + samplesPerBatch - 1) / samplesPerBatch, records: make([]uint64, 0, min(count, samplesPerBatch))}
	s.contents = make([]uint64, 0, cap(s.records))
	s.checksum = batch.RecordsChecksum()
	seen := 0
	_ = batch.Scan(func(record wire.RawRecord) { // The log has checked it.
		if seen++; seen%s.stride == 0 || seen == count {
			s.records = append(s.records, record.Fingerprint())
			s.contents = append(s.contents, UndatedFingerprint(record))
		}
	})
	return s
}

// add reports which kinds of repeat the batch shows.
func (r *receipt) add(sent *Batch, offset wire.Offset) (repeats, repeatsContents bool) {
	newest := sampleOf(sent.Records)
	if sent.Mark != r.next && sent.Mark.Epoch <= r.next.Epoch {
		r.latest = nil // It may be a retry of one of them, and that is no repeat.
	}
	repeats = hasRepeat(fingerprintsOf(append(r.latest, newest)))
	repeatsContents = slices.ContainsFunc(r.latest, newest.endsLike)
	if sent.Mark != r.next {
		r.latest, r.whole = nil, sent.Mark.Sequence == 0
	}
	if len(r.latest) == wire.ProducerWindow {
		r.latest = slices.Delete(r.latest, 0, 1)
	}
	r.latest = append(r.latest, newest)
	r.whole = r.whole || len(r.latest) == wire.ProducerWindow
	r.until, r.failed = offset+wire.Offset(sent.Records.Count()), wire.Producer{}
	r.next = sent.Mark
	r.next.Sequence += uint32(sent.Records.Count())
	return repeats, repeatsContents
}

func (s sample) endsLike(other sample) bool {
	return len(s.contents) > 0 && len(other.contents) > 0 && s.contents[len(s.contents)-1] == other.contents[len(other.contents)-1]
}

// contentsOf returns the undated fingerprints in order of value.
func contentsOf(samples []sample) (fingerprints []uint64) {
	for _, s := range samples {
		fingerprints = append(fingerprints, s.contents...)
	}
	slices.Sort(fingerprints)
	return fingerprints
}

// fingerprintsOf returns them in order of value.
func fingerprintsOf(samples []sample) (fingerprints []uint64) {
	for _, s := range samples {
		fingerprints = append(fingerprints, s.records...)
	}
	slices.Sort(fingerprints)
	return fingerprints
}

func hasRepeat(sorted []uint64) bool { return len(slices.Compact(sorted)) < len(sorted) }

func (r *receipt) sampleBytes() (bytes int) {
	const bytesEach = 128
	for _, s := range r.latest {
		bytes += bytesEach + 8*cap(s.records) + 8*cap(s.contents)
	}
	return bytes
}

func (r *receipts) note(code protocol.Code, sent *Batch, offset wire.Offset) {
	const bytesEach = 160
	last, found := r.byStream[sent.Stream]
	if !found && len(r.byStream) == maxOpenings {
		return
	}
	if r.byStream == nil {
		r.byStream = make(map[string]receipt)
	}
	if !found {
		r.bytes += bytesEach + len(sent.Stream)
	}
	followsAFailure := last.failed.ID == sent.Mark.ID && last.failed.Epoch == sent.Mark.Epoch && last.failed != sent.Mark
	switch {
	case followsAFailure:
	case code == protocol.None:
		r.bytes -= last.sampleBytes()
		repeats, repeatsContents := last.add(sent, offset)
		r.bytes += last.sampleBytes()
		r.repeats = r.repeats || repeats
		r.repeatsContents = r.repeatsContents || repeatsContents
	default:
		last.failed = sent.Mark
	}
	r.byStream[sent.Stream] = last
}

// noteMatch follows the note of the batch's failure.
func (r *receipts) noteMatch(stream string, end wire.Offset) {
	last, found := r.byStream[stream]
	if !found {
		return
	}
	if last.matches == 0 || last.matchedAt != last.until {
		last.matches, last.matchedAt = last.matches+1, last.until
	}
	last.furthestMatch = max(last.furthestMatch, end)
	r.byStream[stream] = last
}

// keepsMatching reports whether to stop comparing a stream's batches. Each match makes the client raise its epoch in every partition,
// which brings more comparisons. So without a limit a producer that repeats its contents could fail for good.
func (r *receipts) keepsMatching(stream string) bool { return r.byStream[stream].matches >= maxMatches }

// mayLookFurther reports whether to compare a stream's batches with those before the producer's window.
func (r *receipts) mayLookFurther(stream string) bool {
	if _, found := r.byStream[stream]; !found && len(r.byStream) == maxOpenings {
		return false // Its matches cannot be counted.
	}
	return !r.repeats && !r.repeatsContents && !r.keepsMatching(stream)
}

// heardUntil returns 0 if nothing was acknowledged.
func (r *receipts) heardUntil(stream string) wire.Offset { return r.byStream[stream].until }

// showNew reports whether a batch begins an epoch, and has no record of the batches up to heardUntil.
//
// The batch is not checked or paid for yet. So expandedBytes counts the work for its request, and bounds it.
func (r *receipts) showNew(next *Batch, client library, expandedBytes *int) bool {
	if next.Mark.Sequence != 0 {
		return false
	}
	last := r.byStream[next.Stream]
	if !last.whole || next.Mark.Epoch <= last.next.Epoch {
		return false
	}
	if r.repeats {
		// Only librdkafka is believed even if the whole batch is one of them, since its defaults make it hang up.
		checksum := next.Records.RecordsChecksum()
		return client == librdkafka || !slices.ContainsFunc(last.latest, func(s sample) bool { return s.checksum == checksum })
	}
	fitsBetweenSamples := slices.ContainsFunc(last.latest, func(s sample) bool { return next.Records.Count() < s.stride })
	if fitsBetweenSamples || *expandedBytes >= wire.MaxEncodedAppendBytes || !next.Records.Intact() {
		return false
	}
	records, err := next.Records.Expand()
	if err != nil {
		*expandedBytes = wire.MaxEncodedAppendBytes
		return false
	}
	*expandedBytes += records.Size()
	sampled, isNew := fingerprintsOf(last.latest), true
	var contents []uint64
	if !client.keepsDates() && !r.repeatsContents {
		contents = contentsOf(last.latest)
	}
	err = records.Scan(func(record wire.RawRecord) {
		_, found := slices.BinarySearch(sampled, record.Fingerprint())
		_, mayBeRedated := slices.BinarySearch(contents, UndatedFingerprint(record))
		isNew = isNew && !found && !mayBeRedated
	})
	return isNew && err == nil
}
