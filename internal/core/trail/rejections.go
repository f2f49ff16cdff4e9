package trail

import (
	"slices"
	"strings"
	"time"

	"tideline/internal/core/wire"
)

// The actions that doors reject by themselves.
const (
	LogIn      = "login"
	Describe   = "describe"
	UseGroup   = "group.use"
	Administer = "administer"
	// others stands for all the rejections that a Tally had no place for.
	others = "other"
)

// ReportEvery is the least time between two of a node's reports.
const ReportEvery = 5 * time.Second

// DenialOf says what a denied request was for. The refusal's own words, which name what was lacking, are for the caller to add.
func DenialOf(message wire.Message) (action, object string) {
	event := describe(message)
	switch request := message.(type) {
	case *wire.AppendRequest:
		if len(request.Batches) == 1 {
			event.Object = request.Batches[0].Stream
		}
	case *wire.ReadRequest:
		if event.Object = request.Filter.Prefix + "*"; len(request.Streams) > 0 {
			event.Object = strings.Join(request.Streams[:min(len(request.Streams), 8)], ",")
		}
	}
	return event.Action, event.Object
}

// Tally gathers a node's rejections until its next report. It counts those that are alike as one, and gives no user or
// stranger's host more than half of its places. What finds no place is only counted.
type Tally struct {
	kept    []wire.Rejection
	dropped wire.Rejection
}

// Add takes in Count rejections.
func (t *Tally) Add(one wire.Rejection) {
	const places = wire.MaxRejections - 1
	for _, text := range [...]*string{&one.User, &one.Object, &one.Detail} {
		*text = strings.ToValidUTF8((*text)[:min(len(*text), wire.MaxAuditTextBytes)], "")
	}
	held := 0
	for i := range t.kept {
		kept := &t.kept[i]
		sameUser, sameHost := kept.User == one.User, hostOf(kept.Address) == hostOf(one.Address)
		if sameUser && sameHost && kept.Door == one.Door && kept.Action == one.Action && kept.Object == one.Object && kept.Detail == one.Detail {
			kept.Count += one.Count
			return
		}
		if isLogin := one.Action == LogIn; isLogin == (kept.Action == LogIn) && (isLogin && sameHost || !isLogin && sameUser) {
			held++
		}
	}
	if one.Action != others && len(t.kept) < places && held < places/2 {
		one.Object, one.Detail = strings.Clone(one.Object), strings.Clone(one.Detail) // They may be parts of a large request.
		t.kept = append(t.kept, one)
	} else if t.dropped.Count += one.Count; t.dropped.Action == "" {
		t.dropped.Node, t.dropped.Time, t.dropped.Action = one.Node, one.Time, others
	}
}

func hostOf(address string) string { return address[:max(strings.LastIndexByte(address, ':'), 0)] }

// Take empties the tally.
func (t *Tally) Take() []wire.Rejection {
	taken := slices.Clip(t.kept)
	if t.dropped.Count > 0 {
		taken = append(taken, t.dropped)
	}
	*t = Tally{}
	return taken
}

// OfRejections is their events. None is Done, so a relay that makes them up cannot record a change.
func OfRejections(rejections []wire.Rejection) (events []Event) {
	for _, one := range rejections {
		event := Event{Action: one.Action, Object: one.Object, Outcome: Denied, Count: one.Count}
		if one.Action == LogIn {
			event.Outcome = Failed
		}
		if one.Detail != "" {
			event.Details = details{"reason": one.Detail}
		}
		events = append(events, Author{User: one.User, Source: &one.Source, Time: one.Time}.sign(event))
	}
	return events
}
