package web

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/wire"
)

// errEnough ends a read that has all that its client asked for.
var errEnough = errors.New("the read has enough")

// selectInto takes the parameters that name streams, topics and partitions.
func (v *visit) selectInto(request *wire.ReadRequest) {
	request.Select(v.all("stream"), v.all("topic"), partitionsOf(v))
}

func partitionsOf(v *visit) (partitions []int) {
	for _, text := range v.all("partition") {
		partition, err := strconv.Atoi(text)
		if err != nil {
			v.note(fmt.Errorf("the parameter partition cannot be %q", text))
		}
		partitions = append(partitions, partition)
	}
	return partitions
}

// readRequest takes the parameters that say what to read, and from where. It must be the last to take any.
func (v *visit) readRequest() (*wire.ReadRequest, *move, error) {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Linearizable: orZero(optional(v, "linearizable", asFlag))}
	v.selectInto(request)
	if prefix := optional(v, "prefix", asText); prefix != nil {
		if request.Filter.Prefix = *prefix; *prefix == "" {
			v.note(errors.New("prefix cannot be empty: leave it out to read the whole log"))
		}
	}
	startAt := func(origin wire.Origin, from *uint64) {
		if from == nil {
			return
		}
		if request.Origin != wire.FromOldest {
			v.note(errors.New("give only one of from, from_offset, from_time and from_end"))
		}
		request.Origin, request.From = origin, *from
	}
	if place := optional(v, "from", asNumber); place != nil {
		request.Origin, request.From = wire.StartAtPlace(*place)
	}
	startAt(wire.FromOffset, optional(v, "from_offset", asNumber))
	startAt(wire.FromTime, optional(v, "from_time", asMilliseconds))
	if orZero(optional(v, "from_end", asFlag)) {
		startAt(wire.FromEnd, new(uint64))
	}
	request.SkipRemoved = orZero(optional(v, "skip_removed", asFlag))
	request.SkipDeleted, v.skipsRemoved = request.SkipRemoved, request.SkipRemoved
	moved, err := v.startAtCursor(request)
	request.SkipRemoved = request.SkipsRemoved() // A Last-Event-ID may change the origin.
	return request, moved, err
}

// refusePatterns refuses a name such as "orders.*", which would match nothing, unless a stream really has it.
func (v *visit) refusePatterns(streams []string) error {
	starred := slices.DeleteFunc(slices.Clone(streams), func(name string) bool { return !strings.Contains(name, "*") })
	if len(starred) == 0 {
		return nil
	}
	end, err := v.endOf(starred)
	if err != nil {
		return err
	}
	if at := slices.Index(end.Offsets, 0); at >= 0 {
		return refuse(wire.Invalid, "no stream is called %q, and names are not patterns: give each one, or a prefix", starred[at])
	}
	return nil
}

// dateLine holds back the entries before the first that is dated so late. The replica starts with the whole append that has it.
type dateLine struct{ at int64 }

func dateLineOf(request *wire.ReadRequest) dateLine {
	if request.Origin != wire.FromTime {
		return dateLine{math.MinInt64}
	}
	return dateLine{int64(request.From)}
}

func (d *dateLine) holdsBack(entry *rawEntry) bool {
	if entry.Time >= d.at {
		d.at = math.MinInt64
	}
	return entry.Time < d.at
}

func (d dateLine) isPassed() bool { return d.at == math.MinInt64 }

func asMilliseconds(text string) (uint64, error) {
	if moment, err := time.Parse(time.RFC3339, text); err == nil {
		return uint64(moment.UnixMilli()), nil
	}
	milliseconds, err := strconv.ParseInt(text, 10, 64)
	return uint64(milliseconds), err
}

func asBound(number *uint64) uint64 {
	if number == nil {
		return math.MaxUint64
	}
	return *number
}

// listing is the answer to a read. It is sent as the entries arrive, so its length costs no memory.
type listing struct {
	*visit
	start dateLine
	until wire.Index
	left  uint64 // How many more entries the client wants.
	room  uint64 // And how many more bytes of them.

	part      bytes.Buffer
	begun     bool
	isStopped bool // By add, whatever the replica sent next.
	separator string
	next, end wire.Index
	removed   removal
	move      *move // With a cursor.
}

func (v *visit) read() error {
	l := &listing{
		visit: v,
		until: wire.Index(asBound(optional(v, "until", asNumber))), left: asBound(optional(v, "limit", asNumber)),
		room: asBound(optional(v, "limit_bytes", asNumber)),
	}
	if text := optional(v, "text", asFlag); orZero(text) {
		v.answerType = typeText // The URL outranks Accept, which many libraries send unasked.
	} else if text != nil && v.answerType == typeText {
		v.answerType = typeJSON
	}
	if v.answerType != typeJSON && !v.request.ProtoAtLeast(1, 1) {
		// Such a response ends when its connection closes, and text has no closing bracket to show that it is whole.
		return refuse(wire.Invalid, "text and NDJSON need HTTP/1.1, in every proxy too, since over HTTP/1.0 a part would look like the whole")
	}
	wait := orZero(optional(v, "wait", asWait))
	mayBeStale := orZero(optional(v, "stale", asFlag)) // See client.Query.Stale.
	isBackward, last := orZero(optional(v, "backward", asFlag)), optional(v, "last", asNumber)
	if isBackward && (last != nil || wait > 0) || last != nil && wait > 0 {
		v.note(errors.New("give only one of backward, last and wait"))
	}
	request, moved, err := v.readRequest()
	if err != nil {
		return err
	}
	request.Fresh, l.start, l.move = !mayBeStale, dateLineOf(request), moved
	if err = v.refusePatterns(request.Streams); err == nil && last != nil {
		l.until, err = searcher{v}.startAtLast(request, moved, l.until, *last)
		request.SkipDeleted = true
	}
	if err != nil {
		return err
	}
	if isBackward {
		err = l.fillBackward(request)
	} else {
		err = l.fillWithin(request, wait)
	}
	switch {
	case err != nil && err != errEnough && (!l.begun || v.unsentType != ""):
		return err
	case err != nil && err != errEnough:
		// The status has gone. Only a broken connection keeps the client from taking a part for the whole.
		panic(http.ErrAbortHandler)
	}
	l.finish()
	return nil
}

// fillWithin waits for so long if there is no entry to give.
func (l *listing) fillWithin(request *wire.ReadRequest, wait time.Duration) error {
	if l.until != wire.Forever {
		request.Enough = l.until
	}
	unused := *l
	err := l.fill(*request)
	if err == nil && wait > 0 && l.left == unused.left && l.next < l.until {
		if request.Origin == wire.FromEnd {
			request.Origin, request.From = wire.FromIndex, uint64(l.next)
		}
		l.awaitEntry(*request, l.next, wait)
		*l, l.unsentType = unused, ""
		err = l.fill(*request)
	}
	return err
}

func asWait(text string) (time.Duration, error) {
	wait, err := time.ParseDuration(text)
	if wait < 0 || wait > longestTimeout {
		err = strconv.ErrRange
	}
	return wait, err
}

func (l *listing) fill(request wire.ReadRequest) error {
	e := exchange{entries: untilOvertaken(func(entries *wire.Entries) error {
		err := l.add(entries)
		l.isStopped = err != nil
		return err
	})}
	e.Request = &request
	err := l.carry(&e)
	if refusal := e.Outcome.Result; refusal != nil && refusal.Code == wire.Gone && refusal.Index >= l.until && !l.isStopped {
		return l.reachUntil(&request)
	}
	return err
}

// awaitEntry returns once a read would find more from an index on, or the time has passed. It leaves any trouble for that read to meet.
func (v *visit) awaitEntry(request wire.ReadRequest, from wire.Index, wait time.Duration) {
	waiting, cancel := context.WithTimeout(v.ctx, wait)
	defer cancel()
	request.Origin, request.From, request.Until, request.Linearizable, request.Fresh = wire.FromIndex, uint64(from), wire.Forever, false, false
	e := exchange{entries: func(entries *wire.Entries) error {
		if entries.Size() > 0 {
			return errEnough
		}
		return nil
	}}
	e.Request = &request
	_ = v.carryWithin(waiting, &e)
}

// reachUntil completes a listing whose read met a removed entry beyond its until. The replica is not given that bound, since it
// would wait for the log to come so far.
func (l *listing) reachUntil(request *wire.ReadRequest) error {
	if l.begun {
		l.next = l.until
		return nil
	}
	end, err := l.endOf(nil)
	if err != nil {
		return err
	}
	next := l.until
	if request.Origin == wire.FromIndex {
		next = max(next, wire.Index(request.From))
	}
	return l.add(&wire.Entries{From: next, Next: next, Until: end.Index})
}

func (l *listing) finish() {
	removed := ""
	if l.removed.Until > 0 {
		removed = fmt.Sprintf(`,"removed":{"from":%d,"until":%d}`, l.removed.From, l.removed.Until)
		span := fmt.Sprintf("%d-%d", l.removed.From, l.removed.Until)
		l.response.Header().Set(removedTrailer, span)
		l.response.Header().Set(http.TrailerPrefix+removedTrailer, span)
	}
	if l.answerType == typeJSON {
		next := uint64(l.next)
		if !l.start.isPassed() {
			next = wire.PlaceOfTime(l.start.at)
		}
		fmt.Fprintf(&l.part, `],"next":%d,"end":%d%s`, next, l.end, removed)
		if l.move != nil {
			l.move.To = &l.next
			l.part.WriteString(`,"move":`)
			appendJSON(&l.part, l.move)
		}
		l.part.WriteString("}\n")
	}
	l.push(&l.part)
}

func (l *listing) beginAt(end wire.Index) {
	if !l.begun && l.answerType != typeJSON {
		l.unsentType = l.answerType + "; charset=utf-8"
	} else if !l.begun {
		l.unsentType = typeJSON
		fmt.Fprintf(&l.part, `{"cluster":"%v","entries":[`+"\n", l.statedText)
	}
	l.begun, l.end = true, end
}

func (l *listing) add(entries *wire.Entries) error {
	if l.beginAt(entries.Until); l.request.Method == http.MethodHead {
		return errEnough
	}
	l.next = max(entries.From, min(entries.Next, l.until))
	err := l.unpack(entries, func(entry *rawEntry) error {
		if entry.index < l.until && l.start.holdsBack(entry) {
			return nil
		}
		if l.left == 0 || entry.index >= l.until {
			l.next = min(l.next, entry.index)
			return errEnough
		}
		return l.put(entry)
	})
	l.removed.span(slices.Concat(entries.Before.Within(0, l.until), l.toTell(entries.Removed.Within(0, l.next))))
	if err == nil && (l.left == 0 && l.start.isPassed() || entries.Next >= l.until) {
		return errEnough
	}
	return err
}

func (l *listing) put(entry *rawEntry) error {
	l.left--
	if l.room -= min(l.room, uint64(entry.Size())); l.room == 0 {
		l.left = 0
	}
	if l.answerType == typeText {
		l.part.Write(entry.Value)
		l.part.WriteByte('\n')
		return l.pushIfFull(&l.part)
	}
	l.part.WriteString(l.separator)
	if l.answerType == typeJSON {
		l.separator = ","
	}
	if err := l.writeEntry(&l.part, entry); err != nil {
		return err
	}
	return l.pushIfFull(&l.part)
}
