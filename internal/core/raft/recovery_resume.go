package raft

import (
	"errors"
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// No replica can prove that its machine was not restored from an image, but the operator may know. Their word names the runs that
// are in touch, and allows an unconfirmed election in which:
//
//   - every named run grants its vote. So a holder with a slow disk is never passed over, and no timed wait is needed; and
//   - a majority of the voters have the word, and are not Lost.
//
// All else that guards an unconfirmed election still does: evidence, gaps, contested marks, displaced runs, disks that may be
// backups, and the leap in terms. See journal/decisions/recovery/resume.md.

// operatorsWord lasts until a commit, so a split vote does not spend it. It is void once a named run has ended, since that run
// grants nothing more.
type operatorsWord struct {
	runs   wire.Runs
	commit wire.Position // As it was given.
}

func (w operatorsWord) isGiven() bool { return len(w.runs) > 0 }

// ErrOtherRun refuses an operator's word that is not about this run.
var ErrOtherRun = errors.New("this replica has restarted since it was named: ask again")

// Resume takes the operator's word that none of these runs is on a restored machine. A replica that has a working leader ignores it.
func (n *Node) Resume(runs wire.Runs) error {
	if !runs.Has(n.config.ID, n.config.Incarnation) {
		return ErrOtherRun
	}
	d := diagnosis{n}
	if !d.isServed() && !slices.Equal(runs, n.word.runs) {
		n.word = operatorsWord{runs: runs, commit: n.log.Commit().End}
		var named []wire.NodeID
		for _, run := range runs {
			named = append(named, run.Node)
		}
		n.board.Warn(notice.ResumeOrdered, "the operator says that no machine of %s was restored from an image", wire.NameReplicas(named))
	}
	d.revise()
	return nil
}

// elects reports whether the votes win an election on this word. A named run that has no seat must agree too, but fills none.
func (w operatorsWord) elects(votes []vote, outsiders wire.Runs, seats []wire.Seat) bool {
	var counted []wire.NodeID
	for _, run := range w.runs {
		if slices.Contains(outsiders, run) {
			continue
		}
		at := slices.IndexFunc(votes, func(v vote) bool { return v.from == run.Node && v.incarnation == run.Incarnation && v.granted })
		if at < 0 {
			return false
		}
		if w.counts(votes[at]) {
			counted = append(counted, run.Node)
		}
	}
	return fillMajority(counted, seats)
}

func (w operatorsWord) counts(v vote) bool {
	return v.granted && v.vouched && v.standing != wire.Lost && w.runs.Has(v.from, v.incarnation)
}

func fillMajority(ids []wire.NodeID, seats []wire.Seat) bool {
	filled := 0
	for _, seat := range seats {
		if slices.Contains(ids, seat[0]) && slices.Contains(ids, seat[1]) {
			filled++
		}
	}
	return filled >= majority(len(seats))
}
