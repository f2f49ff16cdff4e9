package raft

import (
	"slices"
	"time"
)

// Elections take no notice of zones, so a preference can never delay one. A leader outside the preferred zones hands over
// afterwards, to a voter that has been sound for a while. Each such handover doubles the wait for this replica's next, so a
// preferred voter that keeps failing cannot keep the cluster changing its leader.

const firstZoneWait, longestZoneWait = 10 * time.Second, time.Hour

// homing is a replica's memory of those handovers.
type homing struct {
	wait      time.Duration
	offeredAt time.Duration
}

// zoneRank is lower for a zone that is preferred more.
func (l *leader) zoneRank(zone string) int {
	if rank := slices.Index(l.config.LeaderZones, zone); rank >= 0 {
		return rank
	}
	return len(l.config.LeaderZones)
}

func (l *leader) yieldToPreferredZone() {
	bestRank := l.zoneRank(l.tree.Zone())
	if bestRank == 0 {
		return
	}
	if l.homing.wait == 0 || l.now-l.homing.offeredAt > 2*longestZoneWait {
		l.homing.wait = firstZoneWait
	}
	var best *progress
	for _, p := range l.members {
		if p.fitSince == 0 || !l.couldSucceed(p) || l.isDistant(p) || !l.seenRoomBy(p) || !l.judge.sound(l.Roster.enrol(p.id)) {
			p.fitSince = l.now
		} else if rank := l.zoneRank(l.Roster.enrol(p.id).peerStatus.Zone); rank < bestRank && l.now-p.fitSince >= l.homing.wait {
			best, bestRank = p, rank
		}
	}
	if best != nil && l.Accepting() && !l.changing() {
		l.homing = homing{wait: min(2*l.homing.wait, longestZoneWait), offeredAt: l.now}
		best.fitSince = l.now
		l.startHandover(best, "its zone is preferred")
	}
}
