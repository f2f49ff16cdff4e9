package raft

import (
	"slices"

	"tideline/internal/core/base/timing"
)

// campaignDelay gives a head start to the voter that is next in line, since busy writers are already connected to it.
func (f *follower) campaignDelay() timing.Range {
	delay, own := f.timers.CampaignDelay, f.config.ID.PlaceAfter(f.leader)
	isAhead := func(p *peer) bool {
		return p.id != f.leader && p.id.PlaceAfter(f.leader) < own && f.now < p.countsUntil
	}
	if slices.ContainsFunc(f.peers, isAhead) {
		return timing.Range{Min: delay.Min + f.timers.HeadStart, Max: delay.Max}
	}
	return timing.Range{Min: delay.Min, Max: delay.Min + f.timers.HeadStart/8}
}
