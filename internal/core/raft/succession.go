package raft

import (
	"slices"
	"time"

	"tideline/internal/core/base/timing"
)

// putOffStanding is for a follower that trusts its leader. If that has nearly been silent for too long, the delay counts from when
// it will have been. That is the same moment for all followers, so none asks the others before they can agree.
func (f *follower) putOffStanding() {
	f.elector.standAt = f.after(f.campaignDelay())
	if left := f.untilSilence(); 0 < left && left <= f.timers.Heartbeat {
		f.elector.standAt += left
	}
}

// WakeAt brings a driver's next call forward, if this follower is about to stand against a leader that it has lost.
func (n *Node) WakeAt(planned time.Duration) time.Duration {
	f, following := n.role.(*follower)
	if following && n.elector.standAt > n.now && (f.gone || f.untilSilence() <= n.timers.Heartbeat) {
		return min(planned, n.elector.standAt)
	}
	return planned
}

// campaignDelay gives a head start to the voter that is next in line, since busy writers are already connected to it.
func (f *follower) campaignDelay() timing.Range {
	delay, own := f.timers.CampaignDelay, f.config.ID.PlaceAfter(f.leader)
	isAhead := func(p *peer) bool {
		return p.id != f.leader && p.id.PlaceAfter(f.leader) < own && f.now < p.countsUntil
	}
	if slices.ContainsFunc(f.Roster.peers, isAhead) {
		return timing.Range{Min: delay.Min + f.timers.HeadStart, Max: delay.Max}
	}
	return timing.Range{Min: delay.Min, Max: delay.Min + f.timers.HeadStart/8}
}
