package main

// The self-test's lies about a TopicRecord.

import "slices"

// scanned picks a whole, linearizable read of a stream from an offset, or of a topic.
func scanned(h *History, topic string) *Scan {
	return late(h.Topics.Scans, func(s *Scan) bool {
		return s.Topic == topic && s.Door == "native" && s.Whole && s.Linearizable && len(s.Got) > 20
	})
}

var topicLies = []lie{
	{"P149", "a key's record is in another partition", func(h *History) {
		p := h.Topics.Puts[scanned(h, "").Got[0].Put]
		p.Stream, p.ReceiptsPartition = "elsewhere", ""
	}},
	{"P150", "a read of a topic lacks a partition", func(h *History) {
		s := scanned(h, trimmedTopic)
		s.Got = slices.DeleteFunc(s.Got, func(g Got) bool { return g.Stream == streamOf(trimmedTopic, 1) })
	}},
	{"P150", "a read from an offset begins later, and does not say so", func(h *History) { s := scanned(h, ""); s.Got = s.Got[1:] }},
	{"P150", "a trimmed entry is served", func(h *History) {
		s := scanned(h, "")
		h.Topics.Trims = append(h.Topics.Trims, &Trim{Stream: s.Stream, Before: s.From + 1, End: s.Begin - 1, Confirmed: true})
	}},
	{"P17", "an entry that nobody trimmed is gone", func(h *History) { s := scanned(h, ""); s.Whole, s.Gone = false, true }},
	{"P13", "a read of a topic has a gap", func(h *History) { s := scanned(h, ""); s.Got = slices.Delete(s.Got, 5, 6) }},
	{"P4", "a keyed record is saved twice", func(h *History) { s := scanned(h, ""); s.Got[1].Put = s.Got[0].Put }},
	{"P151", "young records have expired", func(h *History) { scanned(h, expiringTopic).Got = nil }},
	{"P151", "expired records stay", func(h *History) { scanned(h, expiringTopic).IsLast = true }},
}
