package traffic

import (
	"slices"
	"strconv"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/machine"
)

// identity is how a writer comes by its client ID and its numbers.
type identity uint8

const (
	issued   identity = iota // The log hands out the ID, and the caller numbers.
	named                    // The writer names the ID, and the caller numbers.
	numbered                 // The writer does both, and retries each append until it is saved, across its crashes.
)

// writer appends in bursts.
type writer struct {
	ranked     int      // How many conditional appends it has sent.
	justFailed *attempt // The last of those to end, if it failed and has not been retried.

	*client
	identity identity
	lives    int
	id       string // Its client ID, as far as it knows.
	noted    string // The latest ID that it has added to Traffic.ids.
	record   *audit.Writer
	open     int           // Calls that have not ended.
	savedAt  time.Duration // When it was last told that an append is saved.

	conditionals []*attempt // Those with conditions that may still be open.

	// A numbered writer keeps these through a crash.
	journal []*attempt // By sequence number, from 1.
	unsaved int        // The first in the journal that is not known to be saved.
}

// attempt is one append.
type attempt struct {
	rank    int // Among the conditional appends. A retry has that of its first try.
	id      audit.AppendID
	request *wire.AppendRequest
	began   time.Duration
	saved   bool
	open    bool
	refused bool
}

func (t *Traffic) newWriter(c *client, identity identity) *writer {
	w := &writer{client: c, identity: identity}
	c.resumes = identity == named
	w.beginLife()
	return w
}

// beginLife starts afresh, under a new client ID.
func (w *writer) beginLife() {
	if w.identity == issued {
		w.resumeAs("")
	} else {
		w.resumeAs(w.name + "." + strconv.Itoa(w.lives+1))
	}
}

// resumeAs starts a process that knows nothing but its client ID.
func (w *writer) resumeAs(id string) {
	w.id, w.lives = id, w.lives+1
	w.conditionals = nil
	w.record, w.open, w.journal, w.unsaved = w.History.Writer(w.name+"."+strconv.Itoa(w.lives)), 0, nil, 0
	w.restart(w.id)
}

// crash leaves the open calls open in the history, where they count as unknown.
func (w *writer) crash() {
	if w.identity == named && w.random.OneIn(2) { // Its last appends may yet land, under numbers that it will use again.
		w.resumeAs(w.id)
		return
	} else if w.identity != numbered {
		w.beginLife()
		return
	}
	w.open = 0
	w.restart(w.id)
	w.askLastSequence()
}

func (w *writer) rest() { w.Timeline.After(w.random.Latency(w.mix.Pause), w.burst) }

func (w *writer) burst() {
	if !w.paused {
		w.act()
	}
	w.rest()
}

// Unserved names a writer that has had nothing saved since a moment, if there is one, and has all such try again. The
// probe alone would not show a client that the faults have left stuck.
func (t *Traffic) Unserved(since time.Duration) (name string) {
	for _, w := range t.writers {
		if w.open == 0 && !w.caller.HasRoom(new(wire.AppendRequest)) {
			name = w.name // Its user would be made to wait.
		} else if w.savedAt < since {
			if name = w.name; w.open == 0 {
				w.act()
			}
		}
	}
	return name
}

func (w *writer) act() {
	const retireOneIn, repeatOneIn = 300, 25
	switch {
	case w.open > 4*w.mix.Burst:
	case w.id != "" && w.random.OneIn(retireOneIn):
		w.retire()
	case slices.ContainsFunc(w.journal[w.unsaved:], func(a *attempt) bool { return !a.open && !a.saved }):
		w.resend()
	case w.unsaved > 0 && w.open == 0 && w.random.OneIn(repeatOneIn):
		w.repeatAsTwin()
	case w.unsaved > 0 && w.open == 0 && w.random.OneIn(repeatOneIn):
		w.retry(w.journal[w.unsaved-min(chance.Scale(w.random, 1, 4*wire.MinKeep), w.unsaved)])
	default:
		for range chance.Between(w.random, 1, 2*w.mix.Burst-1) {
			w.send(w.compose(), w.timeout(), nil)
		}
	}
}

// resend waits until no call is open, and then sends again all that is not known to be saved.
func (w *writer) resend() {
	if w.open > 0 {
		return
	}
	for _, unsaved := range w.journal[w.unsaved:] {
		w.retry(unsaved)
	}
}

func (w *writer) retry(again *attempt) {
	w.record.Retry(again.id, w.now())
	w.send(again, w.timeout(), nil)
}

func (w *writer) compose() *attempt {
	fresh := &attempt{id: w.record.Begin(w.now()), request: new(wire.AppendRequest), began: w.now()}
	for range w.vary(1, 1, 1, 1, 2, 4) {
		stream := w.stream(w.random)
		if w.user == Hoarder {
			stream = w.hoardedName()
		}
		records := make([]wire.Record, w.vary(1, 1, 1, 2, 5))
		for i := range records {
			records[i] = w.drawRecord()
			w.record.Add(stream, &records[i], w.now())
		}
		part := wire.StreamBatch{Stream: stream, Batch: wire.NewBatch(records...)}
		fresh.request.Batches = append(fresh.request.Batches, part)
	}
	if w.identity == numbered {
		w.journal = append(w.journal, fresh)
		fresh.request.Sequence = wire.Sequence(len(w.journal))
		w.record.Number(fresh.id, fresh.request.Sequence)
	} else if w != w.probe && w.random.Percent(w.mix.ConditionalPercent) {
		w.require(fresh, chance.Pick(w.random, fresh.request.Batches[0].Stream, w.stream(w.random)))
		if other := w.stream(w.random); w.random.OneIn(3) && other != fresh.request.Conditions[0].Stream {
			w.require(fresh, other)
		}
	}
	return fresh
}

func (w *writer) require(fresh *attempt, stream string) {
	condition := wire.Condition{Stream: stream, NextOffset: w.offsets[stream] + chance.Pick[wire.Offset](w.random, 0, 0, 1)}
	fresh.request.Conditions = append(fresh.request.Conditions, condition)
	w.record.Require(fresh.id, condition)
}

// vary picks the first choice if all appends are to be alike.
func (w *writer) vary(choices ...int) int {
	if w.mix.Alike {
		return choices[0]
	}
	return chance.Pick(w.random, choices...)
}

func (w *writer) drawRecord() wire.Record {
	const largeOneIn, largeBytes, clockErrorMilliseconds = 200, 3 * wire.BlockBytes, 50
	const wrongUnitOneIn = 2000
	size := w.random.Below(2*w.mix.ValueBytes + 1)
	if w.mix.Alike {
		size = max(w.mix.ValueBytes, audit.StampBytes)
	} else if w.random.OneIn(largeOneIn) {
		size = w.random.Below(largeBytes)
	}
	record := wire.Record{
		Time:  machine.Epoch + w.now().Milliseconds() - int64(w.random.Below(clockErrorMilliseconds)),
		Value: make([]byte, size),
	}
	if !w.mix.Alike && w.random.OneIn(wrongUnitOneIn) {
		record.Time *= 1000 // Microseconds.
	}
	if !w.mix.Alike && w.random.OneIn(8) {
		record.Key, record.Headers = []byte("key"), []wire.Header{{Name: "header"}}
	}
	return record
}

func (w *writer) send(sent *attempt, timeout time.Duration, then func(saved bool)) {
	record := w.record
	w.open++
	sent.open = true
	timing, sentAt := w.Timing, w.now()
	if timing != nil {
		timing.Begun++
	}
	call, running := &caller.Call{Request: sent.request, Timeout: timeout}, w.caller
	running.Chain(call)
	ahead := w.conditionalsAhead(sent)
	w.submit(call, handlers{done: func(outcome *caller.Outcome) {
		if running.Unchain(call); len(sent.request.Conditions) > 0 {
			if w.justFailed = sent; outcome.Verdict == caller.Succeeded {
				w.justFailed = nil
			}
		}
		sent.refused = outcome.Verdict == caller.Refused
		if outcome.Verdict == caller.Succeeded && slices.ContainsFunc(ahead, func(a *attempt) bool { return a.refused }) {
			w.wrong("had a conditional append saved behind one that was refused")
		}
		w.open--
		sent.open = false
		if timing != nil && outcome.Verdict == caller.Succeeded && w.now()-sentAt <= timing.Limit {
			timing.Prompt++
		}
		if !w.stopped {
			w.judge(record.End(sent.id, w.now(), AnswerOf(outcome)))
		}
		w.learn(sent, outcome)
		if then != nil {
			then(outcome.Verdict == caller.Succeeded)
		}
	}})
}

// conditionalsAhead is the open conditional appends that this one must not be saved without. The previous one would not do: it
// may be the rival of one before it, and be saved though that is refused.
func (w *writer) conditionalsAhead(sent *attempt) (ahead []*attempt) {
	if len(sent.request.Conditions) == 0 {
		return nil
	}
	w.conditionals = slices.DeleteFunc(w.conditionals, func(earlier *attempt) bool { return !earlier.open || earlier == sent })
	w.ranked++
	if sent.rank = w.ranked; w.justFailed != nil && haveSameStreams(w.justFailed.request, sent.request) {
		sent.rank, w.justFailed = w.justFailed.rank, nil
	}
	for _, earlier := range w.conditionals {
		fence := sent.request.Conditions[0].Stream
		if earlier.rank > sent.rank && !slices.ContainsFunc(earlier.request.Batches, func(part wire.StreamBatch) bool { return part.Stream == fence }) {
			continue
		}
		isRival := slices.ContainsFunc(earlier.request.Conditions, func(required wire.Condition) bool {
			moves := slices.ContainsFunc(earlier.request.Batches, func(part wire.StreamBatch) bool { return part.Stream == required.Stream })
			return moves && slices.Contains(sent.request.Conditions, required)
		})
		if !isRival && earlier.request.Conditions[0].Stream == sent.request.Conditions[0].Stream {
			ahead = append(ahead, earlier)
		}
	}
	w.conditionals = append(w.conditionals, sent)
	return ahead
}

func haveSameStreams(a, b *wire.AppendRequest) bool {
	return slices.EqualFunc(a.Conditions, b.Conditions, func(a, b wire.Condition) bool { return a.Stream == b.Stream }) &&
		slices.EqualFunc(a.Batches, b.Batches, func(a, b wire.StreamBatch) bool { return a.Stream == b.Stream })
}

// AnswerOf is how the audit records the outcome of an append.
func AnswerOf(outcome *caller.Outcome) audit.Answer {
	switch {
	case outcome.Verdict == caller.Refused:
		return audit.Answer{Outcome: audit.Refused}
	case outcome.Verdict == caller.Unknown:
		return audit.Answer{Outcome: audit.Unknown}
	}
	return audit.Answer{Outcome: audit.Saved, Index: outcome.Result.Index, Offset: outcome.Result.Offset}
}

func (w *writer) learn(sent *attempt, outcome *caller.Outcome) {
	switch result := outcome.Result; {
	case outcome.Verdict == caller.Succeeded:
		w.Saved, w.LatestSaved, w.savedAt = w.Saved+1, max(w.LatestSaved, sent.began), w.now()
		if !sent.saved {
			for _, part := range sent.request.Batches {
				w.SavedEntries += part.Batch.Count()
			}
		}
		if w.id, sent.saved = outcome.Client, true; w.noted != w.id {
			w.noted = w.id
			w.noteID(w.id)
		}
		w.passSaved()
		if first := sent.request.Batches[0]; result.Code == wire.OK {
			w.offsets[first.Stream] = max(w.offsets[first.Stream], result.Offset+wire.Offset(first.Batch.Count()))
			w.end = max(w.end, result.Index+1)
		}
	case result.Code == wire.Unchecked && w.identity == numbered:
		sent.saved = true // It knows that nobody else saves under its ID.
		w.passSaved()
	case outcome.Cause == caller.Stopped:
	case result.Code == wire.ConditionFailed:
		// A writer expects the offset that it knows a stream to have reached, or the one after.
		failed := slices.IndexFunc(sent.request.Conditions, func(c wire.Condition) bool { return c.Stream == result.Stream })
		if asked := sent.request.Conditions[failed].NextOffset; result.Offset == asked || result.Offset+1 < asked {
			w.wrong("required offset %d of %q, and was refused for its being %d", asked, result.Stream, result.Offset)
		}
		w.offsets[result.Stream] = max(w.offsets[result.Stream], result.Offset)
	case w.identity != issued && (outcome.Cause == caller.Stranded || result.Code == wire.ClientRetired):
		w.beginLife()
	case result.Code == wire.Invalid || result.Code == wire.TooLarge || result.Code == wire.WrongCluster:
		w.wrong("had a good append refused: %v: %s", result.Code, result.Detail)
	}
}

func (w *writer) passSaved() {
	for w.unsaved < len(w.journal) && w.journal[w.unsaved].saved {
		w.unsaved++
	}
}

// retire gives up the client ID without waiting for its appends, and goes on using it until it is refused.
func (w *writer) retire() {
	request := &wire.ClientRequest{Action: wire.RetireID, Client: w.id}
	w.submit(&caller.Call{Request: request, Timeout: w.timeout()}, handlers{done: func(*caller.Outcome) {}})
}

// askLastSequence is what a restarted client does to find its place. Here it only checks the answer.
func (w *writer) askLastSequence() {
	request, least := &wire.ClientRequest{Action: wire.LastSequence, Client: w.id}, wire.Sequence(w.unsaved)
	for _, sent := range w.journal[w.unsaved:] {
		sent.open = false
	}
	w.submit(&caller.Call{Request: request, Timeout: w.timeout()}, handlers{done: func(outcome *caller.Outcome) {
		last := outcome.Result.Sequence
		if outcome.Verdict == caller.Succeeded && (last < least || int(last) > len(w.journal)) {
			w.wrong("was told its last number is %d, with %d saved and %d sent", last, least, len(w.journal))
		}
	}})
}

// judge raises an audit's early warning.
func (c *client) judge(err error) {
	if err != nil && !c.stopped {
		panic(err)
	}
}

func (c *client) wrong(format string, arguments ...any) {
	if !c.stopped {
		failure.Raise(failure.RightAnswer, c.name+" "+format, arguments...)
	}
}
