package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"tideline/internal/core/base/timing"
)

// exchange lets one status interval pass on a link that sends this many segments, and loses them at random.
func exchange(l *Losses, random *rand.Rand, segments uint64, rate LossRate) {
	sent := Packets{Total: segments}
	for range segments {
		if LossRate(random.Uint64N(million)) < rate {
			sent.Lost++
		}
	}
	l.CountSegments(sent)
	l.Sample()
}

// shareOfTimeLosing is the percentage of five minutes for which the leader's link seems worse than another.
func shareOfTimeLosing(segmentsPerPeerStatus uint64, leaders, others LossRate) int {
	const peerStatuses = 3750
	random := rand.New(rand.NewPCG(1, 2))
	var toLeader, toOther Losses
	losing := 0
	for range peerStatuses {
		exchange(&toLeader, random, segmentsPerPeerStatus, leaders)
		exchange(&toOther, random, segmentsPerPeerStatus/2, others)
		if toLeader.RecentLossRate().IsFarAbove(toOther.UsualLossRate()) {
			losing++
		}
	}
	return 100 * losing / peerStatuses
}

func TestALossyLinkIsToldFromChance(t *testing.T) {
	const percent = million / 100
	if share := shareOfTimeLosing(200, 2*percent, 0); share < 95 {
		t.Errorf("a busy link that alone loses 2%% is found out %d%% of the time", share)
	}
	// A leader is distrusted only if it is late for over a fifth of the time.
	for _, segmentsPerPeerStatus := range []uint64{6, 20, 200} {
		if share := shareOfTimeLosing(segmentsPerPeerStatus, percent/2, percent/2); share > 3 {
			t.Errorf("at %d segments an interval, a link like all others is blamed %d%% of the time", segmentsPerPeerStatus, share)
		}
	}
}

func TestLossInOneDirectionIsNotDilutedByTheOther(t *testing.T) {
	var l Losses
	for peerStatus := range uint64(2 * recentPeerStatuses) {
		l.CountSegments(Packets{Total: 400})
		l.CountPeerStatus(peerStatus+1, Packets{Total: 100 * peerStatus, Lost: 2 * peerStatus})
		l.Sample()
	}
	if rate := l.RecentLossRate(); !rate.IsFarAbove(0) {
		t.Errorf("a loss of 2%% is put at %d in a million", rate)
	}
}

func TestOneBurstOfLossesIsNoLossyLink(t *testing.T) {
	var l Losses
	for _, number := range []uint64{1, 2, 3, 6, 8, 9, 10} {
		l.CountPeerStatus(number, Packets{})
		l.Sample()
	}
	if rate := l.RecentLossRate(); rate != 0 {
		t.Errorf("after one burst the rate is %d", rate)
	}
	l.CountPeerStatus(12, Packets{})
	l.Sample()
	if l.RecentLossRate() == 0 {
		t.Error("a second loss is not counted")
	}
}

func TestLossesThatAreMostOfASecondApartCount(t *testing.T) {
	var l Losses
	for number := uint64(1); number <= 15; number++ {
		if number != 3 && number != 14 {
			l.CountPeerStatus(number, Packets{})
		}
		l.Sample()
	}
	if l.RecentLossRate() == 0 {
		t.Error("the link passes for sound")
	}
}

func TestAPeerWithAFastClockDoesNotSeemNear(t *testing.T) {
	const roundTrip, speed = 80 * ms, 6
	timers := timing.For(roundTrip)
	var l Link
	now := time.Second
	for _, held := range []time.Duration{40 * ms, 10 * ms, 60 * ms, 5 * ms, 15 * ms} {
		now += timers.PeerStatus
		l.PeerStatus(now, &timers, now-roundTrip-held, speed*held)
	}
	if l.RoundTrip() < roundTrip {
		t.Errorf("the round trip is put at %v", l.RoundTrip())
	}
}
