package retention

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// tolerance is how far a clock may be out, in milliseconds, before it is taken for wrong. It far exceeds a reading's time on the way.
const tolerance = 60_000

// moment is what this machine's two clocks said, in milliseconds.
type moment struct{ steady, wall int64 }

func (m moment) hasLeaptSince(then moment) bool {
	leap := (m.wall - then.wall) - (m.steady - then.steady)
	return max(leap, -leap) > tolerance
}

// reading is another voter's wall clock, and when it arrived.
type reading struct {
	voter wire.NodeID
	time  int64
	at    moment
}

// timeAt is what that clock should read by now. If this machine's has leapt forward, so may all have: the steady clock stands still
// while a machine is suspended. That is believed until the next poll, since a date that is too early makes searches skip entries.
func (r reading) timeAt(now moment) int64 {
	return max(r.time+now.steady-r.at.steady, min(r.time+now.wall-r.at.wall, now.wall))
}

// readings are the latest of one term. The first come with the votes, so a leader has a majority's before it takes any append.
type readings struct {
	term wire.Term
	list []reading
}

// SetTime says what this machine's clocks read.
func (k *Keeper) SetTime(now time.Duration, wall int64) { k.moment = moment{now.Milliseconds(), wall} }

// Stamp puts the time on the votes that are about to leave.
func (k *Keeper) Stamp(outgoing []*wire.Envelope) {
	for _, envelope := range outgoing {
		if vote, isVote := envelope.Body.(*wire.VoteResponse); isVote && !vote.Trial {
			vote.Time = k.moment.wall
		}
	}
}

// HearVote notes the time on a vote.
func (k *Keeper) HearVote(from wire.NodeID, vote *wire.VoteResponse) {
	if !vote.Trial && vote.Term == k.Node.Term() && slices.Contains(k.Node.Log().Membership().Voters(), from) {
		k.noteReading(from, vote.Time)
	}
}

func (k *Keeper) noteReading(voter wire.NodeID, time int64) {
	r := &k.readings
	if r.term != k.Node.Term() {
		*r = readings{term: k.Node.Term()}
	}
	r.list = append(slices.DeleteFunc(r.list, func(old reading) bool { return old.voter == voter }), reading{voter, time, k.moment})
}

// forget drops the readings of voters that no longer answer, or are no longer asked.
func (r *readings) forget(before moment) {
	r.list = slices.DeleteFunc(r.list, func(old reading) bool { return old.at.steady < before.steady })
}

// Date is the time for a frame: this machine's own, unless that is far from the median of the voters' clocks.
func (k *Keeper) Date() int64 {
	date, wasDoubted := k.moment.wall, k.doubtsDate
	if k.doubtsDate = false; k.Node.Role() == wire.Follower || k.readings.term != k.Node.Term() {
		return date
	}
	times := append(make([]int64, 0, 8), date)
	for _, r := range k.readings.list {
		times = append(times, r.timeAt(k.moment))
	}
	slices.Sort(times)
	if median := times[len(times)/2]; max(median-date, date-median) > tolerance {
		date = median
	}
	lead := date - times[(len(times)-1)/2]
	k.doubtsDate = lead > 2*tolerance || wasDoubted && lead > tolerance // Each change is logged, so it must not flutter.
	return date
}

// DoubtsDate reports whether the last Date was the later side of a tie.
func (k *Keeper) DoubtsDate() bool { return k.doubtsDate }
