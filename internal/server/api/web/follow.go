package web

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline/internal/core/wire"
)

const (
	// keepAliveEvery shows proxies and clients that a quiet stream is alive.
	keepAliveEvery = 5 * time.Second
	// reconnectAfter is how long an EventSource is told to wait. Its default would spend 3 of the promised 5 seconds.
	reconnectAfter = 250 * time.Millisecond
)

// eventStream is a read, usually without end, as server-sent events. An event's ID is the history and the index to go on from,
// so it resumes on any replica, and is refused by a cluster that was restored and may have other entries there.
type eventStream struct {
	*visit
	part     bytes.Buffer
	start    dateLine
	since    string // What its IDs have for the read's Since, if it has one.
	begun    bool
	torn     bool // An event has been begun and not finished.
	pushedAt time.Time
	ledAt    time.Time // When the replica last knew of a leader.
}

func (v *visit) follow() error {
	toEnd := orZero(optional(v, "to_end", asFlag))
	wantsNoGaps := orZero(optional(v, "no_gaps", asFlag))
	last := optional(v, "last", asNumber)
	request, moved, err := v.readRequest()
	if err == nil && last != nil && v.request.Header.Get(lastEventHeader) == "" {
		_, err = searcher{v}.startAtLast(request, moved, wire.Forever, *last)
		request.SkipDeleted = true
	}
	if err != nil {
		return err
	}
	if wantsNoGaps && request.Origin == wire.FromOldest && !request.SkipDeleted && request.Since == 0 {
		request.Since = wire.SinceNow
	}
	if request.Fresh = toEnd; !toEnd {
		request.Until = wire.Forever
	}
	s := &eventStream{visit: v, start: dateLineOf(request), ledAt: time.Now()}
	if id := v.request.Header.Get(lastEventHeader); id != "" {
		s.start = v.resume(request, id)
	}
	if err := v.refusePatterns(request.Streams); err != nil {
		return err
	}
	e := exchange{entries: s.add, onPong: s.onPong}
	e.Request = request
	err = v.carry(&e)
	if !s.begun {
		return err
	}
	if err == errEnough {
		return nil
	}
	if s.torn {
		panic(http.ErrAbortHandler) // A client drops an event that the connection cuts short.
	}
	if err == nil {
		s.part.WriteString("event: end\ndata: {}\n")
	} else {
		s.part.WriteString("event: problem\ndata: ")
		appendJSON(&s.part, problemOf(err))
	}
	s.part.WriteString("\n")
	s.flush()
	return nil
}

func (v *visit) resume(request *wire.ReadRequest, id string) dateLine {
	id, date, isDated := strings.Cut(id, "@")
	id, since, hasSince := strings.Cut(id, "~")
	var seen wire.LogIdentity
	cluster, index, _ := strings.Cut(id, ":")
	from, err := asNumber(index)
	if err != nil || seen.UnmarshalText([]byte(cluster)) != nil || seen.Cluster == 0 {
		v.note(fmt.Errorf("Last-Event-ID is a cluster ID, a colon and an index, unlike %q", id))
	}
	if seen.Contradicts(v.stated) || v.expected.Founding == 0 && !v.expected.Contradicts(v.stated) {
		v.expected = seen
	}
	request.Origin, request.From = wire.FromIndex, from
	if hasSince && !request.SkipDeleted { // With skip_removed it passes over everything.
		position, err := strconv.ParseUint(since, 10, 63)
		if err != nil || position == 0 {
			v.note(fmt.Errorf("what follows the ~ in a Last-Event-ID is a positive number, unlike %q", since))
		}
		request.Since, request.SkipRemoved = wire.Position(position), true
	} else if request.Since != 0 { // This ID is not from a read with a Since, so the rule for any other place holds.
		request.Since, request.SkipRemoved = 0, false
	}
	if !isDated {
		return dateLineOf(request)
	}
	at, err := strconv.ParseInt(date, 10, 64)
	if err != nil {
		v.note(fmt.Errorf("what follows the @ in a Last-Event-ID is a time in milliseconds, unlike %q", date))
	}
	return dateLine{at}
}

func (s *eventStream) add(entries *wire.Entries) error {
	if _, overtaking := entries.BeforeOvertaking(); overtaking != nil {
		return refuseOvertaken(overtaking)
	}
	if !s.begun {
		s.begun = true
		if entries.Since != 0 {
			s.since = fmt.Sprintf("~%d", entries.Since)
		}
		s.response.Header().Set("X-Accel-Buffering", "no")
		s.begin(http.StatusOK, "text/event-stream")
		fmt.Fprintf(&s.part, "retry: %d\n", reconnectAfter.Milliseconds())
		s.writePlace(entries.From)
	}
	if s.request.Method == http.MethodHead {
		return errEnough
	}
	for _, removed := range s.toTell(slices.Concat(entries.Before, entries.Removed)) {
		s.part.WriteString("event: removed\ndata: ")
		appendJSON(&s.part, removal{removed.Stream, removed.From, removed.Until})
		s.part.WriteString("\n")
	}
	err := s.unpack(entries, func(entry *rawEntry) error {
		if s.start.holdsBack(entry) {
			return nil
		}
		fmt.Fprintf(&s.part, "id: %v:%d%s\ndata: ", s.statedText, entry.index+1, s.since)
		s.torn = true
		if err := s.writeEntry(&s.part, entry); err != nil {
			return err
		}
		s.part.WriteString("\n")
		s.torn = false
		return s.pushIfFull(&s.part)
	})
	if err != nil {
		return err
	}
	if (entries.Size() == 0 || !s.start.isPassed()) && entries.Next > entries.From {
		s.writePlace(entries.Next)
	}
	return s.flush()
}

// writePlace gives an ID, so that a client that is cut off while it gets no entries resumes where the read has come to.
// The event has data because common libraries drop one without, and its ID too. It has a type to keep it from onmessage.
func (s *eventStream) writePlace(next wire.Index) {
	fmt.Fprintf(&s.part, "id: %v:%d%s", s.statedText, next, s.since)
	if !s.start.isPassed() {
		fmt.Fprintf(&s.part, "@%d", s.start.at) // The index alone would let in the earlier entries that follow it.
	}
	s.part.WriteString("\nevent: place\ndata: {}\n\n")
}

// onPong ends the stream of a replica that is cut off or stalled. Its silence would look like a log that nobody writes to.
func (s *eventStream) onPong(pong *wire.Pong) error {
	switch {
	case pong.Stalled:
		return refuse(wire.Unavailable, "this replica has stopped copying the log, or is far behind: resume on another")
	case pong.Leader != 0:
		s.ledAt = time.Now()
	case s.begun && time.Since(s.ledAt) > s.timeout:
		return refuse(wire.Unavailable, "this replica has had no leader for %v: resume on another", s.timeout)
	}
	mayBeGone := s.request.Context().Err() != nil // A write will tell: see outlastHangUp.
	if !s.begun || time.Since(s.pushedAt) < keepAliveEvery && !mayBeGone {
		return nil
	}
	s.part.WriteString(":\n\n")
	return s.flush()
}

func (s *eventStream) flush() error {
	s.pushedAt = time.Now()
	err := s.push(&s.part)
	if s.part.Cap() > freeBytes {
		s.part = bytes.Buffer{} // Or every follower would keep room for its largest entry.
	}
	return err
}
