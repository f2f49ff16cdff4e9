package quirks

import "tideline/internal/core/wire"

// sightings tells a live client's batch from the late copy of one that it sent before it was forgotten and started its epoch again.
// The log cannot, if the batch is dated long ago and the leader lacks the expired row. So it asks whether the connection
// has seen the present row, and a client sends no batch from before its new start once it has.
//
// Any of three things shows that. An earlier batch on this connection was saved in that row. Or the connection is younger than the row,
// which this node's replica knows. Or the client was told to send this batch again while that row stood, and did, which a dead
// connection cannot. That comes last, since default franz-go takes 5 s for it. A row is named by the end of one of its batches.
type sightings struct {
	byStream map[streamKey]sighting
	bytes    int
	asked    bool // The log has, for some stream. Until then there is nothing to look up for a batch.
}

type sighting struct {
	end  wire.Offset // Of a batch in the row, or 0.
	from int         // The ordinal of the first batch that came after the connection had seen it.
	// wanted says that the log has asked. Until then the end is not sent, since few producers ever need it.
	wanted bool

	putOff   wire.Producer // The mark of the batch that the client is to send again.
	putOffAt wire.Offset   // Where the row then ended, or 0 if no batch is awaited.
}

func asksForSighting(result *wire.Result) bool { return result.Code == wire.Busy && result.Offset != 0 }

// set drops all sightings if there are too many. That only has their batches put off once more.
func (s *sightings) set(stream streamKey, seen sighting) {
	const bytesEach = 128
	if _, found := s.byStream[stream]; !found {
		if s.byStream == nil || len(s.byStream) == maxOpenings {
			s.byStream, s.bytes = make(map[streamKey]sighting), 0
		}
		s.bytes += bytesEach
	}
	s.asked = s.asked || seen.wanted || seen.putOffAt != 0
	s.byStream[stream] = seen
}

// arrive takes in a batch from the client.
func (s *sightings) arrive(next sentBatch) {
	if !s.asked {
		return
	}
	if seen := s.byStream[keyOf(next.Stream)]; seen.putOffAt != 0 && seen.putOff == next.Mark {
		s.set(keyOf(next.Stream), sighting{end: seen.putOffAt, from: next.ordinal, wanted: true})
	}
}

// note takes in what the client is about to be told. A repeat shows nothing, since a late copy may equal a batch of the new row.
func (s *sightings) note(sent *outcome, result *wire.Result) {
	switch {
	case result.Code == wire.OK:
		s.noteSaved(sent)
	case asksForSighting(result):
		seen := s.byStream[sent.stream]
		seen.putOff, seen.putOffAt = sent.mark, result.Offset
		s.set(sent.stream, seen)
	}
}

func (s *sightings) noteSaved(sent *outcome) {
	seen := s.byStream[sent.stream]
	seen.end, seen.from = sent.end(), sent.ordinal+1
	s.set(sent.stream, seen)
}

// before returns what to show for a batch.
func (s *sightings) before(sent sentBatch) wire.Offset {
	if !s.asked {
		return 0
	}
	switch seen := s.byStream[keyOf(sent.Stream)]; {
	case !seen.wanted:
		return 0
	case seen.end != 0 && sent.ordinal >= seen.from:
		return seen.end
	}
	return wire.SightedOnConnecting
}

// want takes in that the log has asked, and reports whether there is something else to show than at the last try.
func (s *sightings) want(sent *Batch) bool {
	seen := s.byStream[keyOf(sent.Stream)]
	seen.wanted = true
	if seen.end == sent.sighted {
		seen.end = 0 // The row is another, or has gone on without this connection.
	}
	s.set(keyOf(sent.Stream), seen)
	return s.before(sent.sentBatch) != sent.sighted
}
