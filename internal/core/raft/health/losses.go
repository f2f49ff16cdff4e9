package health

const (
	// A link's losses are summed over three spans, which are counted in status intervals. The short one shows whether it is losing
	// packets now. The others show what is usual, and so whether another leader could do better. The longest is for a quiet
	// link, on which a second may well pass without a loss by chance.
	recentPeerStatuses, usualPeerStatuses, historyPeerStatuses = 8, 16, 400
	// Losses that are fewer status intervals apart than this may be one mishap, such as a process that was frozen.
	burstPeerStatuses = 3
	// manyLosses are enough to give a rate for one direction alone.
	manyLosses = 4

	// A link is losing if it loses this share of its packets, and also this many times the share that is usual.
	leastLossRate, lossFactor = million / 100, 6

	// A gap of this many peer statuses is an outage. The leader's silence shows that, and it says nothing of the link afterwards.
	outagePeerStatuses = 4
)

// LossRate is how many packets in a million are lost.
type LossRate uint64

const million, thousandths = 1_000_000, 1000

// IsFarAbove reports whether this rate is high, and much higher than the usual one.
func (r LossRate) IsFarAbove(usual LossRate) bool { return r >= leastLossRate && r > lossFactor*usual }

// Packets counts what has crossed a link, and how much of that was lost.
type Packets struct{ Total, Lost uint64 }

func (p Packets) plus(other Packets) Packets {
	return Packets{p.Total + other.Total, p.Lost + other.Lost}
}

func (p Packets) since(earlier Packets) Packets {
	if p.Total < earlier.Total || p.Lost < earlier.Lost {
		return Packets{} // The peer has begun its count again.
	}
	return Packets{p.Total - earlier.Total, p.Lost - earlier.Lost}
}

func (p Packets) lossRate() LossRate { return LossRate(million * p.Lost / max(p.Total, 1)) }

// Losses measures the loss of packets on a link, in both directions.
//
// Delay is a poor sign of loss: most messages are on time, and a late one may only have waited for a busy processor. So each
// end counts the segments that its TCP has had to send again, and the peer statuses and heartbeats that never came, and tells the other.
type Losses struct {
	own, peers     Packets
	lastPeerStatus uint64

	samples    [usualPeerStatuses + 1]Packets // Of both ends together, the newest first.
	ownSamples [usualPeerStatuses + 1]Packets // This end's part of them.
	history    Packets                        // It fades over historyPeerStatuses, and so is kept in thousandths of a packet.
}

// Own is what this end has counted.
func (l *Losses) Own() Packets { return l.own }

// CountSegments adds segments that this end has sent.
func (l *Losses) CountSegments(sent Packets) { l.own = l.own.plus(sent) }

// CountPeerStatus takes a peer status's number, and what its sender has counted.
func (l *Losses) CountPeerStatus(number uint64, peers Packets) {
	if number <= l.lastPeerStatus {
		return
	}
	l.CountNumbered(l.lastPeerStatus, number)
	l.peers = peers
	l.lastPeerStatus = number
}

// CountNumbered takes a message of a numbered series, and the number of the one before it, or 0 if it is the first.
func (l *Losses) CountNumbered(previous, number uint64) {
	missed := number - previous - 1
	if previous == 0 || missed >= outagePeerStatuses {
		missed = 0
	}
	l.own = l.own.plus(Packets{Total: 1 + missed, Lost: missed})
}

// Sample must be called once for each of this replica's regular peer statuses.
func (l *Losses) Sample() {
	copy(l.samples[1:], l.samples[:])
	l.samples[0] = l.own.plus(l.peers)
	copy(l.ownSamples[1:], l.ownSamples[:])
	l.ownSamples[0] = l.own
	added := l.samples[0].since(l.samples[1])
	l.history.Total += thousandths*added.Total - l.history.Total/historyPeerStatuses
	l.history.Lost += thousandths*added.Lost - l.history.Lost/historyPeerStatuses
}

// RecentLossRate is the share of packets that the link is losing now. It is 0 if they were lost in one burst.
func (l *Losses) RecentLossRate() LossRate {
	const freshPeerStatuses = 5
	rate := l.lossRateOver(recentPeerStatuses)
	// With only peer statuses to go by, half a second often has too few losses. So a fresh one is taken together with older ones.
	if l.samples[0].Lost > l.samples[freshPeerStatuses].Lost {
		rate = max(rate, l.lossRateOver(usualPeerStatuses))
	}
	return rate
}

func (l *Losses) lossRateOver(peerStatuses int) LossRate {
	newest, oldest := peerStatuses, 0
	for age := range peerStatuses {
		if l.samples[age].Lost > l.samples[age+1].Lost {
			newest = min(newest, age)
			oldest = age
		}
	}
	if oldest-newest < burstPeerStatuses {
		return 0
	}
	both := l.samples[0].since(l.samples[peerStatuses])
	own := l.ownSamples[0].since(l.ownSamples[peerStatuses])
	rate := both.lossRate()
	// A link may lose in one direction only, and the other's packets would then dilute that.
	for _, oneWay := range []Packets{own, both.since(own)} {
		if oneWay.Lost >= manyLosses {
			rate = max(rate, oneWay.lossRate())
		}
	}
	return rate
}

// UsualLossRate is the share that the link may be expected to lose.
func (l *Losses) UsualLossRate() LossRate {
	lately := l.samples[0].since(l.samples[usualPeerStatuses]).lossRate()
	// A few packets without a loss prove little, so a quarter of a loss is added to those that were seen.
	longRun := l.history.plus(Packets{Total: thousandths, Lost: thousandths / 4}).lossRate()
	// The long run is needed only for a rate too low to show lately. A higher one is a fault that has ended.
	return max(lately, min(longRun, leastLossRate/2))
}
