package quirks

import (
	"slices"

	"tideline/internal/core/wire"
)

// samplesPerBatch bounds how many of a batch's records a receipt remembers.
const samplesPerBatch = 32

// sample is the fingerprints of a batch's last record, and of one in every stride. Its first word has the batch's
// wire.Batch.RecordsChecksum, the stride and the number of those records. Each record then has its fingerprint and its undated one.
type sample []uint64

// samples lie end to end, oldest first. A node has them for a million pairs of producer and partition, so they are one piece of memory
// with no pointers for the collector to follow.
type samples []uint64

const (
	maxSampleWords = 1 + 2*samplesPerBatch
	// The place of each kind of fingerprint in a record's pair.
	dated, undated = 0, 1
)

func sampleOf(batch wire.Batch, memory *[maxSampleWords]uint64) sample {
	count, seen, words := batch.Count(), 0, 1
	stride := (count + samplesPerBatch - 1) / samplesPerBatch
	_ = batch.Scan(func(record wire.RawRecord) { // The log has checked it.
		if seen++; seen%stride == 0 || seen == count {
			memory[words+dated], memory[words+undated] = record.Fingerprints()
			words += 2
		}
	})
	memory[0] = uint64(batch.RecordsChecksum())<<32 | uint64(stride)<<8 | uint64(words/2)
	return memory[:words]
}

func (s sample) checksum() uint32 { return uint32(s[0] >> 32) }

func (s sample) stride() int { return int(uint32(s[0]) >> 8) }

func (s sample) endsLike(other sample) bool {
	return len(s) > 1 && len(other) > 1 && s[len(s)-1] == other[len(other)-1]
}

func (s samples) oldest() sample { return sample(s[:1+2*int(uint8(s[0]))]) }

func (s samples) each(yield func(sample) bool) {
	for len(s) > 0 && yield(s.oldest()) {
		s = s[len(s.oldest()):]
	}
}

func (s samples) count(matches func(sample) bool) (count int) {
	for one := range s.each {
		if matches(one) {
			count++
		}
	}
	return count
}

func (s samples) fillWindow() bool {
	return s.count(func(sample) bool { return true }) == wire.ProducerWindow
}

// appendFingerprints appends those of one kind.
func (s samples) appendFingerprints(to []uint64, kind int) []uint64 {
	for one := range s.each {
		for at := 1 + kind; at < len(one); at += 2 {
			to = append(to, one[at])
		}
	}
	return to
}

// sorted is the fingerprints of one kind, in order of value.
func (s samples) sorted(kind int) []uint64 {
	fingerprints := s.appendFingerprints(nil, kind)
	slices.Sort(fingerprints)
	return fingerprints
}

// repeatWith reports whether any two records are equal, times and all, among these and one more sample.
func (s samples) repeatWith(newest sample) bool {
	all := s.appendFingerprints(make([]uint64, 0, 16), dated)
	all = samples(newest).appendFingerprints(all, dated)
	slices.Sort(all)
	return len(slices.Compact(all)) < len(all)
}
