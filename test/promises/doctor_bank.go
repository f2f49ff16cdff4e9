package main

// The self-test's lies about a Ledger.

import "slices"

func committedIn(h *History, topic string) *Transfer {
	return late(h.Bank.Transfers, func(t *Transfer) bool { return t.Topic == topic && t.Outcome == Saved })
}

func audited(h *History) *Statement {
	return late(h.Bank.Statements, func(s *Statement) bool { return s.IsComplete && len(s.Lines) > 20 })
}

var bankLies = []lie{
	{"P1", "a committed transaction is absent", func(h *History) {
		h.Bank.Transfers = append(h.Bank.Transfers, &Transfer{ID: len(h.Bank.Transfers), Outcome: Saved})
	}},
	{"P159", "a transaction lacks a record", func(h *History) { t := committedIn(h, bankTopic); t.Legs = append(t.Legs, Leg{}) }},
	{"P159", "a forecast is too high", func(h *History) { committedIn(h, bankTopic).Legs[0].Forecast = 1e9 }},
	{"P159", "a read ends within a transaction", func(h *History) {
		s := audited(h)
		s.Lines = s.Lines[:1+slices.IndexFunc(s.Lines, func(l Line) bool { return h.Bank.Transfers[l.Transfer].Topic == bankTopic })]
	}},
	{"P160", "an aborted transaction is in the log", func(h *History) { committedIn(h, bankTopic).Outcome = Refused }},
	{"P160", "a record is read before its commit", func(h *History) { audited(h).Lines[0].At = 0 }},
	{"P161", "a record is copied twice", func(h *History) { committedIn(h, mirrorTopic).Legs[0].Source-- }},
	{"P3", "an audit lacks committed transactions", func(h *History) { audited(h).Lines = nil }},
}
