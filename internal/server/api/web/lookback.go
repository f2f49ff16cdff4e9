package web

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"

	"tideline/internal/core/caller"
	"tideline/internal/core/lookback"
	"tideline/internal/core/wire"
)

// searcher drives the searches of package lookback for a request.
type searcher struct{ visit *visit }

// search carries out all of its reads.
func (s searcher) search(search lookback.Search) error {
	v := s.visit
	for request := search.Next(); request != nil; request = search.Next() {
		held, taken := v.held, 0
		e := exchange{entries: func(entries *wire.Entries) error {
			if !search.Take(entries) {
				return errEnough
			}
			taken = min(taken, lookback.MostPageBytes) + entries.Size()
			return v.hold(max(held+taken-v.held, 0))
		}}
		e.Request = request
		err := v.carry(&e)
		isGone := e.Outcome.Verdict == caller.Refused && e.Outcome.Result.Code == wire.Gone
		if err != nil && err != errEnough && !isGone {
			return err
		}
		goesOn := false
		s.withSession(func() { goesOn = search.End(isGone) })
		if v.releaseTo(held); !goesOn {
			return err
		}
	}
	return search.Err()
}

// withSession is for work on entries that have outlived their read's session. The user is charged for it through one.
func (s searcher) withSession(work func()) {
	v := s.visit
	l := v.open()
	defer l.close()
	v.session = l.session
	work()
	v.session, v.expanded = nil, 0
}

// startAtLast has a request begin with its last so many entries before an index. It returns the index that they lie before.
func (s searcher) startAtLast(request *wire.ReadRequest, moved *move, until wire.Index, count uint64) (wire.Index, error) {
	if request.Origin != wire.FromOldest || moved != nil {
		return 0, refuse(wire.Invalid, "a read of the last entries has no other start")
	}
	last := lookback.NewLast(request, until, count)
	err := s.search(last)
	request.Origin, request.From = wire.FromIndex, uint64(last.Start())
	return last.Before(), err
}

// fillBackward lists the latest entry first.
func (l *listing) fillBackward(request *wire.ReadRequest) (err error) {
	if request.Origin != wire.FromOldest && request.Origin != wire.FromIndex || l.move != nil {
		return refuse(wire.Invalid, "a backward read takes only from and until as its bounds")
	}
	var walk *lookback.Walk
	s, floor := searcher{l.visit}, wire.Index(request.From)
	walk = lookback.NewWalk(request, floor, l.until, func(page *lookback.Page) bool {
		if l.beginAt(walk.LogEnd); l.left == 0 || l.request.Method == http.MethodHead {
			l.next, err = page.Until, errEnough
			return false
		}
		err = s.unpackBackward(page, func(entry *rawEntry) error {
			if l.next, err = entry.index, l.put(entry); err == nil && l.left == 0 {
				return errEnough
			}
			return err
		})
		if err == nil {
			l.next = page.From
		}
		l.removed.span(l.toTell(page.Removed.Within(l.next, page.Until)))
		return err == nil
	})
	if failure := s.search(walk); failure != nil || err != nil {
		return cmp.Or(err, failure)
	}
	l.beginAt(walk.LogEnd)
	l.next = floor
	return nil
}

// unpackBackward is unpack for a page, from its end.
func (s searcher) unpackBackward(page *lookback.Page, visit func(*rawEntry) error) error {
	const mostHeld = 1 << 14 // A batch may have a million tiny entries, and is then gone through in parts.
	for _, batch := range slices.Backward(page.Batches) {
		for from, until := page.Within(batch); from < until; until -= min(until-from, mostHeld) {
			var held []rawEntry
			part := wire.Entries{From: until - min(until-from, mostHeld), Next: until}
			part.Lend([]wire.Delivery{batch})
			err := s.visit.unpack(&part, func(entry *rawEntry) (err error) {
				held = append(held, *entry)
				for i := len(held) - 1; entry.index+1 == until && i >= 0 && err == nil; i-- { // The batch is still charged for.
					err = visit(&held[i])
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *visit) latest() error {
	s := searcher{v}
	lookup := v.keys.Lookup(v.request.PathValue("topic"), []byte(v.request.PathValue("key")), v.expand)
	if err := s.search(lookup); err != nil {
		return err
	}
	if lookup.Found == nil {
		return &problem{status: http.StatusNotFound, Outcome: refused, Reason: "no_key",
			Detail: "the topic has no record with this key, or the latest has no value"}
	}
	var body bytes.Buffer
	var err error
	v.unsentType = typeJSON
	s.withSession(func() {
		if err = s.unpackBackward(lookup.Found, func(entry *rawEntry) error { return v.writeEntry(&body, entry) }); err == nil {
			err = v.push(&body)
		}
	})
	if err != nil && v.unsentType == "" {
		panic(http.ErrAbortHandler)
	}
	return err
}

// addNextOffsets completes a receipt. The append is saved whatever becomes of that, so a failure only goes in its detail.
func (s searcher) addNextOffsets(to *receipt, sent *wire.AppendRequest, result *wire.Result) {
	runs := make([]lookback.Run, len(sent.Batches))
	for i, part := range sent.Batches {
		runs[i] = lookback.Run{Address: wire.Address{Name: part.Stream, Addressing: sent.Targets[i].Addressing}, Count: part.Batch.Count()}
	}
	offsets := lookback.NewOffsets(runs, sent.Conditions, result)
	if err := s.search(offsets); err == nil {
		to.NextOffsets = offsets.Of
	} else if p, isProblem := errors.AsType[*problem](err); isProblem {
		to.Detail = "its next offsets could not be read: " + p.Detail
	} else {
		to.Detail = err.Error()
	}
}
