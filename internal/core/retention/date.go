package retention

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// tolerance is how far a clock may be out, in milliseconds, before it is taken for wrong. It far exceeds a reading's time on the way.
const tolerance = 60_000

// longestWait is how many milliseconds a leader may wait for readings. It is less than its followers' patience.
const longestWait = 400

// moment is what this machine's two clocks said, in milliseconds.
type moment struct{ steady, wall int64 }

func (m moment) leapSince(then moment) int64 { return (m.wall - then.wall) - (m.steady - then.steady) }

func (m moment) hasLeaptSince(then moment) bool {
	leap := m.leapSince(then)
	return max(leap, -leap) > tolerance
}

// reading is another voter's wall clock, and when it arrived.
type reading struct {
	voter wire.NodeID
	time  int64
	at    moment
}

// timeAt is what that clock should read by now.
func (r reading) timeAt(now moment) int64 { return r.time + now.steady - r.at.steady }

// readings are the latest of one term. The first come with the votes, so a leader has a majority's before it takes any append.
type readings struct {
	term wire.Term
	list []reading
	// After a leap, the leader takes no writes until a majority's clocks agree, or at most until this steady time.
	awaitedUntil int64
}

// SetTime says what this machine's clocks read. If its date has leapt forward, it may be wrong. Or all the machines were suspended,
// and their steady clocks stood still. Only new readings can tell which, and a frame with the wrong date misleads searches for good.
func (k *Keeper) SetTime(now time.Duration, wall int64) {
	before := k.moment
	if k.moment = (moment{now.Milliseconds(), wall}); k.moment.leapSince(before) > tolerance {
		k.readings.list, k.readings.awaitedUntil = nil, k.moment.steady+longestWait
		k.calendar.poll, k.calendar.isUrgent = nil, true
	}
}

// AwaitsDate reports whether the last Date is not fit for a frame of appends.
func (k *Keeper) AwaitsDate() bool {
	return k.readings.term == k.Node.Term() && k.moment.steady < k.readings.awaitedUntil
}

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
	if k.AwaitsDate() {
		agreeing := slices.DeleteFunc(slices.Clone(times), func(time int64) bool { return max(time-date, date-time) > tolerance })
		if len(agreeing) > len(k.Node.Log().Membership().Voters())/2 {
			k.readings.awaitedUntil = 0
		}
	}
	lead := date - times[(len(times)-1)/2]
	k.doubtsDate = lead > 2*tolerance || wasDoubted && lead > tolerance // Each change is logged, so it must not flutter.
	return date
}

// DoubtsDate reports whether the last Date was the later side of a tie.
func (k *Keeper) DoubtsDate() bool { return k.doubtsDate }
