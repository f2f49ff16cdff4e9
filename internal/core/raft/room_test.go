package raft

import (
	"math"
	"testing"

	"tideline/internal/core/wire"
)

// Peer statuses are how a leader learns of its followers' room. One that hears none seals no writes, though all else reaches it.
func TestALeaderThatCannotLearnOfRoomIsDistrusted(t *testing.T) {
	c := &cluster{t: t}
	c.run("cluster 3; elect 1; wait 100ms")
	leader := c.machine("1")
	leader.config.FileBytes = 1 << 20
	leader.Conditions.Room.Before = 10
	c.run("deafen 1; wait 2s")
	if leader.Space.ForWrites() != 0 {
		t.Fatal("the leader knows of room")
	}
	if c.machine("2").judge.trustsLeader() {
		t.Errorf("%s\n2 trusts a leader that can save nothing", &c.output)
	}
}

func TestHeadroomIsWhatAMajorityHas(t *testing.T) {
	const fileBytes, reserved, unknown = 1 << 20, 1 + wire.SpareSegments, -1
	has := func(files uint16) wire.PeerStatus {
		return wire.PeerStatus{Room: wire.Room{Before: reserved, FileBytes: fileBytes}, FreeFiles: files}
	}
	full, absurd, stale, smallFiles := has(50), has(math.MaxUint16), has(1), has(50)
	full.DiskFull = true
	absurd.Room.Before = ^wire.Segment(0)
	stale.Room.Before = 0
	smallFiles.Room.FileBytes /= 2
	for name, row := range map[string]struct {
		own        int64
		two, three wire.PeerStatus
		want       int64
	}{
		"the leader has most":     {wire.ManyFiles, has(5), has(7), 7},
		"the leader has least":    {1, has(5), has(7), 5},
		"a majority has many":     {1, has(wire.ManyFiles), has(1 << 15), unknown},
		"one has none":            {9, has(0), has(7), 7},
		"a majority has none":     {9, has(0), has(0), unknown},
		"one is full":             {9, full, has(7), 7},
		"one has too small files": {9, smallFiles, has(7), 7},
		"one is absurd":           {9, absurd, has(7), 9},
		"one is stale":            {9, stale, has(7), 7},
	} {
		c := &cluster{t: t}
		c.run("cluster 3; elect 1; wait 100ms")
		leader := c.machine("1")
		leader.config.FileBytes = fileBytes
		leader.Conditions.Room.Before, leader.Conditions.FreeFiles = reserved, row.own
		leader.Roster.find(2).peerStatus, leader.Roster.find(3).peerStatus = row.two, row.three
		files := int64(unknown)
		if bytes, known := leader.Space.Headroom(); known {
			files = (bytes + leader.log.Last().End.Within()) / fileBytes
		}
		if files != row.want {
			t.Errorf("%s: there is room for %d files, want %d", name, files, row.want)
		}
	}
}
