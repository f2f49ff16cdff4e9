package audit

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestStreamCheckerCatchesEachMistake(t *testing.T) {
	type run struct {
		history *History
		log     []Entry
		read    *Read
	}
	renumber := func(r *run, log ...Entry) {
		for i := range log {
			log[i].Offset = wire.Offset(i)
		}
		r.log = log
	}
	for want, spoil := range map[Promise]func(*run){
		"":          func(*run) {},
		Durable:     func(r *run) { r.log = r.log[:2] },
		Dense:       func(r *run) { r.log[2].Offset++ },
		AtMostOnce:  func(r *run) { renumber(r, append(r.log, r.log[2])...) },
		ClientOrder: func(r *run) { renumber(r, r.log[0], r.log[2], r.log[1]) },
		Placed:      func(r *run) { r.history.Writers[0].At(2).Offset++ },
		Unaltered:   func(r *run) { r.log[2].Key = []byte("new") },
		NotInvented: func(r *run) { renumber(r, append(r.log, Entry{Stream: "s"})...) },
		OneOrder:    func(r *run) { r.read.Deliver(&Entry{Stream: "s", Offset: 2}) },
		Linearizable: func(r *run) {
			r.history.Saw(Sighting{Span: Span{From: time.Hour}, Streams: []string{"s"}, Offsets: []wire.Offset{2}})
		},
	} {
		r := &run{history: NewHistory(1, 0)}
		writer := r.history.Writer("writer")
		for offset := range wire.Offset(3) {
			id, entry := writer.Begin(0), Entry{Stream: "s", Offset: offset, Record: wire.Record{Value: make([]byte, 20)}}
			writer.Add("s", &entry.Record, 0)
			writer.End(id, time.Second, Answer{Outcome: Saved, Offset: offset})
			r.log = append(r.log, entry)
		}
		r.read = r.history.ReadByOffset("reader", []string{"s"}, []wire.Offset{1})
		r.read.Deliver(&r.log[1])
		spoil(r)
		checker := NewStreamChecker(r.history)
		for i := range r.log {
			checker.Next(&r.log[i])
		}
		verdict := checker.Finish()
		if caught := slices.ContainsFunc(verdict.Violations, func(v *Violation) bool { return v.Promise == want }); !caught &&
			(want != "" || !verdict.OK()) {
			t.Errorf("want %q, and got %v", want, verdict.Err())
		}
	}
}
