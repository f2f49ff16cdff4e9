package raft

import (
	"errors"
	"slices"

	"tideline/internal/core/wire"
)

// Five voters must survive the rollback of any two disks. But if the cluster once had three, those two may go back to that
// time. Should the third be unaware of the growth, they meet under their old membership and hold an election "by all".
// No rule of elections can prevent that, since to them it is an ordinary restart. So the growth itself is guarded:
//
//   - It waits until every present voter holds the latest membership, and knows that the newcomer has run (raisesTolerance).
//   - A removed voter may never hear of it, and a cluster of one or two has no third voter. Only the operator can keep such a
//     former cluster from returning, and has to say so (outgrowsFormerCluster).

// ErrMayFork refuses growth that is safe only if the operator keeps a former cluster from returning.
var ErrMayFork = errors.New("after this change, disks from when the cluster was smaller could start as a cluster of their " +
	"own, and fork the log. Make sure that no removed replica can start again, and that no disk is rolled back to before " +
	"now. Then repeat the command with --may-fork-if-old-disks-return. See 'Growing a cluster' in the runbook")

// tolerance is how many disks a number of voters may lose.
func tolerance(voters int) int { return voters - majority(voters) }

// raisesTolerance reports whether the next voters may lose more disks than the present ones, as five may after four.
func raisesTolerance(present, next []wire.Seat) bool {
	return tolerance(len(next)) > tolerance(len(present))
}

// holdsMembership reports whether a member has synced the frame that announced the latest membership.
func (l *leader) holdsMembership(p *progress) bool { return p.match >= l.log.membershipEnd }

// allKnowOf reports whether every present voter has synced the latest membership, and a frame that names each of the next voters.
func (l *leader) allKnowOf(next wire.Membership) bool {
	named := l.termStart // Earlier leaders named runs before this.
	for _, p := range l.members {
		if !p.voter && next.IsVoter(p.id) {
			named = max(named, p.namedAt, p.greetedAt)
		}
	}
	knows := func(p *progress) bool { return l.holdsMembership(p) && p.match >= named }
	return l.countSeats(l.log.seats, knows) == len(l.log.seats)
}

// checkGrowth refuses a membership that could outgrow a former cluster.
func (l *leader) checkGrowth(asked wire.Membership) error {
	informed, audible := true, true
	for _, member := range asked.Members {
		if member.Learner && asked.IsVoter(member.Replaces) {
			replaced := l.progressOf(member.Replaces)
			informed = informed && l.holdsMembership(replaced)
			audible = audible && l.audible(replaced)
		}
	}
	switch {
	case !outgrowsFormerCluster(asked, informed):
		return nil
	case audible && !outgrowsFormerCluster(asked, true):
		return ErrChangeLater // The voter that is to be replaced is about to hear of the present membership.
	}
	return ErrMayFork
}

// outgrowsFormerCluster judges the membership that an operator asks for by where it will end, once its learners vote.
//
// A membership does not record how large it was when a voter left. So after any removal it may grow only to the next odd
// size, which tolerates no more than it did before the removal. Replacing a voter counts as removing it and adding another,
// unless the voters to be replaced are informed: they hold the present membership, and so will never return to a smaller one.
func outgrowsFormerCluster(asked wire.Membership, informed bool) bool {
	seats := len(asked.Seats())
	planned := seats
	var replaced []wire.NodeID
	for _, member := range asked.Members {
		switch {
		case !member.Learner:
		case asked.IsVoter(member.Replaces) && !slices.Contains(replaced, member.Replaces):
			replaced = append(replaced, member.Replaces)
		default:
			planned++
		}
	}

	switch {
	case len(replaced) > 0 && !informed:
		return planned > nextOdd(seats-1) // Voters are replaced one at a time.
	case len(replaced) > 0 || len(asked.Removed) > 0:
		return planned > nextOdd(seats)
	default:
		// Every former voter is still here. But all of them could be rolled back together, if the cluster was founded small.
		const fewestSafeFounders = 3
		return planned > seats && (seats < fewestSafeFounders || tolerance(planned) >= fewestSafeFounders)
	}
}

// nextOdd rounds up to an odd number.
func nextOdd(count int) int { return count | 1 }
