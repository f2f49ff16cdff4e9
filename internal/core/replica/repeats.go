package replica

import (
	"slices"

	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// A Kafka producer whose timeout is shorter than a commit hangs up, and sends its batch again on a new connection. That
// retry joins a round behind the original's, which commits too late for it in turn. So it is answered as soon as the
// original has committed, as one that came after that would be (answerRetry).

// maxRepeats bounds the look-ups for each commit. Further retries wait for their rounds.
const maxRepeats = 1024

// repeat is the place of a Kafka retry whose original may still be in flight.
type repeat struct {
	round *round
	at    int
	// ticket is 0 unless a later batch would show that it is no retry. Only a leader that is confirmed knows that there is none.
	ticket raft.ReadTicket
}

// noteRepeat looks at the write that has just joined a round.
func (r *router) noteRepeat(open *round) {
	w := &r.writes
	at := len(open.decided) - 1
	if d := &open.decided[at]; d.rare.Result.Code == wire.Duplicate && len(w.repeats) < maxRepeats {
		if request, isAppend := d.request().(*wire.AppendRequest); isAppend && request.ToTopic {
			waiting := repeat{round: open, at: at}
			if isLoneOpening(request) {
				waiting.ticket = r.node.BeginRead()
			}
			w.repeats = append(w.repeats, waiting)
			w.repeatsAt = 0
		}
	}
}

// isLoneOpening reports whether a batch is a number 0 that would be no retry if a later batch were saved.
func isLoneOpening(request *wire.AppendRequest) bool {
	mark, _ := request.Batches[0].Batch.Producer()
	return mark.Sequence == 0 && request.RetryHints.OpensAlone
}

// dropRepeatsOf is for the oldest round, which is about to answer its own writes.
func (w *writes) dropRepeatsOf(done *round) {
	for len(w.repeats) > 0 && w.repeats[0].round == done {
		w.repeats = w.repeats[1:]
	}
}

func (r *router) answerRepeats() {
	w := &r.writes
	commit := r.node.Log().Commit().End
	if len(w.repeats) == 0 || w.repeatsAt == commit && w.repeatsRead == w.readsSeen || r.node.Role() != wire.Leader {
		return
	}
	r.owner.catchUp()
	if r.lags() {
		return
	}
	w.repeatsAt, w.repeatsRead = commit, w.readsSeen
	w.repeats = slices.DeleteFunc(w.repeats, func(waiting repeat) bool {
		if waiting.ticket > w.readsSeen {
			return false
		}
		d := &waiting.round.decided[waiting.at]
		result, held := r.state.Holds(d.request().(*wire.AppendRequest))
		if held {
			d.answered = true
			r.answer(d.stretch, result)
		}
		return held
	})
}
