// Package timing names the timers of leadership and derives them from one round trip. docs/leadership.md adds up what they
// can cost promise 5. No timer affects safety, though the waits for a better log narrow its one exception.
package timing

import "time"

const millisecond = time.Millisecond

// MaxRoundTrip is the longest round trip that the timers allow for. Promise 5 is made up to 150 ms.
const MaxRoundTrip = 200 * millisecond

const (
	// Appends must resume within promise. Where the round trip allows it, the timers add up to no more than target.
	promise, target = 5000 * millisecond, 4500 * millisecond

	// The waits for a better log, when there is time for them all.
	betterLogWait, lateLogWait, extraLogWait = 1200 * millisecond, 600 * millisecond, 400 * millisecond
)

// Timers are the durations that decide who leads.
type Timers struct {
	// RoundTrip is how long a replica needs to hear back from a majority. The rest follow from it.
	RoundTrip time.Duration

	Heartbeat  time.Duration // Between a leader's heartbeats.
	PeerStatus time.Duration // Between the peer statuses of every replica, and between a follower's probes of its leader.
	StatusGap  time.Duration // The longest between two peer statuses that does not mean that one was lost.
	Resend     time.Duration // How long an unanswered request waits before it is sent again.
	// ElectionTimeout is the silence after which a replica is out of touch. One that has restarted also listens this long
	// for witnesses before it votes.
	ElectionTimeout time.Duration

	Patience      time.Duration // How long a leader may serve nothing before its followers distrust it.
	Silence       time.Duration // The same for one from which nothing at all arrives. No queue can explain that.
	Absence       time.Duration // That, for a follower whose own links may be at fault.
	SlowPatience  time.Duration // And for one that serves, but much more slowly than another replica could.
	QuorumTimeout time.Duration // A leader that no majority has answered for this long steps down (check-quorum).

	// Lapse is the silence after which a peer may have been reverted meanwhile. No stall lengthens it.
	Lapse time.Duration

	CampaignDelay    Range         // From losing trust in a leader to the first pre-vote.
	HeadStart        time.Duration // The part of that in which only the voter that is next in line stands.
	PreVoteRetry     Range         // Between pre-votes. A late answer to one counts for the next.
	VoteTimeout      Range         // From sending requests for votes to giving up on the election.
	IdleTimeout      Range         // From starting, or voting, to a pre-vote, if no leader is heard.
	VoteResponseWait time.Duration // How long a candidate that could win unconfirmed waits for the remaining vote responses.
	RivalWait        time.Duration // How long one that has won a pre-vote waits for each rival that is to stand first.
	PreVoteLead      time.Duration // How long before the end of a voter's grace period it grants a pre-vote that will count then.
	MaxSyncGuess     time.Duration // The longest that a candidate expects a voter's disk to take.
	TurnDelay        time.Duration // The head start over a candidate that has been tried lately.
	TurnMemory       time.Duration // How long "lately" is. It outlasts the five seconds of promise 5.
	ReserveDelay     time.Duration // How long a new leader waits for a commit before it counts restarted voters.

	ProxyTimeout    time.Duration // The least that a proxy waits for the leader's result before it answers "unknown".
	HandoverTimeout time.Duration // How long a leader holds writes back for a successor.
	HandoverRetry   time.Duration // Between handovers that a leader starts by itself.
	DiskTimeout     time.Duration // A replica whose disk has hung for this long neither stands nor votes, unless all are as slow.

	Grace         time.Duration // How long restarted replicas wait for the silent ones before they resume unconfirmed.
	BetterLogWait time.Duration // How much longer they wait for replicas that are heard with a better log.
	LateLogWait   time.Duration // The least that one gets if it is first heard late.
	ExtraLogWait  time.Duration // Added for one that is delivering its better log.
	NextLogWait   time.Duration // Added for one that has had to wait for a still better log.
}

// Range is a duration that is drawn at random each time, so that replicas do not act in step.
type Range struct{ Min, Max time.Duration }

// For derives the timers from a round trip. Zero suits machines in one data centre.
func For(roundTrip time.Duration) Timers {
	r := min(roundTrip, MaxRoundTrip)
	return Timers{
		RoundTrip: r,

		Heartbeat:       40 * millisecond,
		PeerStatus:      80 * millisecond,
		StatusGap:       140 * millisecond,
		Resend:          80*millisecond + r,
		ElectionTimeout: 300*millisecond + 2*r, // TCP may need two round trips to repair a loss.

		Patience:      600*millisecond + r,
		Silence:       min(530*millisecond+2*r, 600*millisecond+r), // A stall of 450 ms, after a late heartbeat, is forgiven.
		Absence:       600*millisecond + r,
		SlowPatience:  1000 * millisecond,
		QuorumTimeout: 1000*millisecond + 2*r,

		Lapse: 600*millisecond + r,

		CampaignDelay:    Range{5 * millisecond, min(35*millisecond+2*r, 90*millisecond)},
		HeadStart:        18 * millisecond,
		PreVoteRetry:     Range{50 * millisecond, 110 * millisecond},
		VoteTimeout:      Range{150*millisecond + r, 300*millisecond + r},
		IdleTimeout:      Range{300*millisecond + r, 500*millisecond + r},
		VoteResponseWait: 40*millisecond + r + r/4,
		RivalWait:        r + 3*r/4,
		PreVoteLead:      150*millisecond + 2*r + r/4,
		MaxSyncGuess:     200 * millisecond,
		TurnDelay:        200*millisecond + r,
		TurnMemory:       6500 * millisecond,
		ReserveDelay:     80*millisecond + r,

		ProxyTimeout:    600*millisecond + 2*r,
		HandoverTimeout: 500*millisecond + r/4, // Less than Patience, or a failed handover would depose the leader.
		HandoverRetry:   1800 * millisecond,
		DiskTimeout:     1200 * millisecond,

		Grace:         1200 * millisecond,
		BetterLogWait: clamp(spareTime(promise, r), lateLogWait, betterLogWait),
		LateLogWait:   lateLogWait,
		NextLogWait:   extraLogWait,
		ExtraLogWait:  clamp(spareTime(target, r)-betterLogWait, 0, extraLogWait),
	}
}

// spareTime is how much of a deadline is left for waiting for a better log, after all the other terms of the worst case.
// This package's test adds those up.
func spareTime(deadline, roundTrip time.Duration) time.Duration {
	const fixed, roundTrips = 2400 * millisecond, 14
	return deadline - fixed - roundTrips*roundTrip
}

func clamp(value, least, most time.Duration) time.Duration { return min(max(value, least), most) }

// ForAtLeast is these timers, or those for a measured round trip if that is longer.
func (t Timers) ForAtLeast(measured time.Duration) Timers { return For(max(t.RoundTrip, measured)) }

// StepsOfAWrite is how often a write or a probe may wait for a processor: on its way to the leader, a follower and its disk, and back.
const StepsOfAWrite = 6

// LongestHiccup is the period of Linux's quotas. A write seldom meets a longer stall at each of its steps, so that is allowed for once.
const LongestHiccup = 100 * millisecond

// longestStall is all that promise 5 can spare.
const longestStall = 1000 * millisecond

// Starved is these timers for a majority whose machines keep stalling for so long at a time, under a leader whose own does for so long.
// No other leader would be quicker, and an election would only add to their load. One or two such machines change nothing.
// Only a leader's own stalls explain its silence, and only as far as the majority shares them.
func (t Timers) Starved(majority, leader time.Duration) Timers {
	const forgiven = 50 * millisecond
	allowance := func(stall time.Duration, steps time.Duration) time.Duration {
		return max(steps*(min(stall, LongestHiccup)-forgiven), min(stall, longestStall)-LongestHiccup, 0)
	}
	t.Patience += allowance(majority, StepsOfAWrite)
	t.QuorumTimeout += allowance(majority, StepsOfAWrite)
	t.Silence += allowance(min(majority, leader), 2)
	t.Absence += allowance(min(majority, leader), 2)
	if majority <= LongestHiccup+t.Heartbeat/2 { // Beside longer stalls no link counts as reliable, so only a silent leader is replaced.
		t.StatusGap += allowance(majority, 4)
	}
	return t
}

// A replica's anchor is written to its file, synced, and copied to the archive with these rests in between. Each flush of the log syncs it too.
const (
	AnchorWritePause   = 5 * time.Millisecond
	AnchorSyncPause    = 50 * time.Millisecond
	AnchorArchivePause = time.Second
	// AnchorArchiveWait is how long a start or a stop waits for the archive's copy.
	AnchorArchiveWait = time.Second
	// SuccessorWait is how long a start waits for the archive to show a successor. It runs beside AnchorArchiveWait, and leaves
	// the rest of promise 5's time to the election.
	SuccessorWait = 2 * time.Second
)
