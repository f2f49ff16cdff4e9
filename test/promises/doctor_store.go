package main

// The self-test's lies about a Store, and about parcels.

import "slices"

// briefly gives the self-test both records, with no fault and no flood.
func briefly(c *cluster) {
	cleaning(func(c *cluster) { c.clients.write("parcel", 8, (*actor).ship); c.long() })(c)
}

func lastLook(h *History, stream string) *Look {
	return h.Store.Looks[slices.IndexFunc(h.Store.Looks, func(l *Look) bool { return l.IsLast && l.Stream == stream })]
}

func pretendErased(h *History, g Got, at Time) {
	h.Store.Erasures = append(h.Store.Erasures, &Erasure{Stream: g.Stream, From: g.Offset, Until: g.Offset + 1, End: at, Confirmed: true})
}

func stepOf(h *History, kind, answer string) *Step {
	fits := func(s *Step) bool { return s.Kind == kind && s.Answer == answer && (kind != "read" || len(s.Got) > 0) }
	p := late(h.Parcels, func(p *Parcel) bool { return slices.ContainsFunc(p.Steps, fits) })
	return p.Steps[slices.IndexFunc(p.Steps, fits)]
}

// pretendUse adds a use of a login, at a node that started after the user last changed.
func pretendUse(h *History, ended Time, allowed bool) {
	h.Grants = []*Grant{{Ending: ended, Ended: ended, Uses: []*Use{{Node: 1, Begin: forever - 2, End: forever - 1, Allowed: allowed}}}}
}

var storeLies = []lie{
	{"P183", "a user is forgotten", func(h *History) { pretendUse(h, forever, false) }},
	{"P184", "a removed user is served", func(h *History) { pretendUse(h, 0, true) }},
	{"P166", "compaction takes the last values of keys", func(h *History) { lastLook(h, compactedTopic).Got = nil }},
	{"P167", "a collection loses an entry", func(h *History) { l := lastLook(h, keptTopic); l.Got = l.Got[:len(l.Got)-1] }},
	{"P168", "an erased entry is served", func(h *History) { pretendErased(h, lastLook(h, keptTopic).Got[0], 1); h.Store.Searches = nil }},
	{"P168", "erased bytes are on a disk", func(h *History) {
		for _, g := range lastLook(h, cleanedStreams[4]).Got {
			pretendErased(h, g, forever-1)
		}
	}},
	{"P4", "a collection moves an entry", func(h *History) { lastLook(h, keptTopic).Got[0].Offset += 1e6 }},
	{"P174", "a transaction lacks a piece", func(h *History) {
		h.Store.Items[lastLook(h, keptTopic).Got[0].Put].Transaction = 1
		h.newItem(&Item{Stream: keptTopic, Transaction: 1})
	}},
	{"P174", "a read ends between two pieces", func(h *History) {
		l := *lastLook(h, keptTopic)
		h.Store.Items[l.Got[0].Put].Transaction, h.Store.Items[l.Got[1].Put].Transaction = 1, 1
		l.Got, l.Linearizable, l.IsLast = l.Got[:1], false, false
		h.Store.Looks = append(h.Store.Looks, &l)
	}},
	{"P169", "a stale condition passes", func(h *History) { stepOf(h, "append", "condition_failed").Answer = "ok" }},
	{"P169", "a repeat is saved again", func(h *History) { stepOf(h, "repeat", "ok").Number++ }},
	{"P169", "a quiet stream is empty", func(h *History) { stepOf(h, "read", "ok").Got = nil }},
	{"P170", "a stream that has ended takes an append", func(h *History) { stepOf(h, "append", "stream_ended").Answer = "ok" }},
	{"P171", "a listing has another end", func(h *History) { stepOf(h, "list", "ok").Number++ }},
}
