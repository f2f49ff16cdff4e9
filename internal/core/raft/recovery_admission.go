package raft

import (
	"slices"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// In plain Raft every acknowledgement counts. Here a leader first asks counts, and this file decides: for a replica that it has
// admitted, for an heir, and for the restarted voters on which its mandate rests.

// counts reports whether a member's word can be relied on in this term.
func (l *leader) counts(p *progress) bool {
	return p.claim().standingIn(l.log) == wire.Proven || slices.ContainsFunc(l.vouched, func(v vote) bool {
		return v.from == p.id && v.incarnation == p.incarnation && (p.standing == wire.Unproven || v.remembers)
	})
}

// takeMandate notes which voters count for having elected this leader. It adds to the term's first commands the record of any bet.
func (l *leader) takeMandate(won mandate, votes []vote, opening []wire.Command) []wire.Command {
	backers := slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return !v.granted || v.standing == wire.Lost })
	patient := slices.DeleteFunc(slices.Clone(backers), func(v vote) bool { return !v.waited })
	switch won {
	case hedged:
		l.reserve.votes = patient
		fallthrough
	case byProven:
		l.board.Info(notice.ElectionWon, "leading term %d, elected by %v", l.hard.Term, votersOf(backers))
	case byAll:
		backers = slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return !v.granted || v.abstains() })
		l.vouched = backers
		l.board.Info(notice.ElectionWonByAll, "leading term %d, elected by %v with every voter heard",
			l.hard.Term, votersOf(backers))
	case resumed:
		opening = append(opening, l.bet(slices.DeleteFunc(backers, func(v vote) bool { return !l.word.counts(v) })))
	default:
		opening = append(opening, l.bet(patient))
	}
	return opening
}

// proposeOpening proposes the term's first frame, which names the restarted runs that have voted.
func (l *leader) proposeOpening(opening []wire.Command, votes []vote) {
	l.proposeNaming(opening, func(p *progress) bool {
		voted := slices.ContainsFunc(votes, func(v vote) bool { return v.from == p.id && v.incarnation == p.incarnation })
		return voted && p.standing != wire.Proven && !p.claim().isRetiredIn(l.log)
	})
}

// admissible reports whether a member that is not Proven holds the frame that names its run, and that has committed.
func (l *leader) admissible(p *progress) bool {
	return p.standing != wire.Proven && p.namedAt != 0 && min(p.match, l.log.Commit().End) >= p.namedAt
}

// wantsAdmissionFrame reports whether a new run has been sent no frame by which it could show that it is alive.
// Late envelopes of an old run make the present one look new each time, so these frames must not outrun the commits.
func (l *leader) wantsAdmissionFrame() bool {
	const mostUncommitted = 4
	if frames, _ := l.log.Uncommitted(); frames >= mostUncommitted {
		return false
	}
	return l.storage.HasRoom(l.log.Last().End) && slices.ContainsFunc(l.members, func(p *progress) bool {
		return p.incarnation != 0 && p.standing != wire.Proven && p.greetedAt == l.log.Last().End
	})
}

// levelsInVain reports whether a new leader has used up its time on a laggard, while restarted voters that do not count would
// complete a majority for its first frame. An election would count them, so its followers must not take that for progress.
func (l *leader) levelsInVain() bool {
	if l.established() || l.judge.mayCatchUp(0) {
		return false
	}
	isLevel := func(p *progress) bool { return p.standing != wire.Lost && p.match > l.termStart }
	return l.countSeats(l.log.seats, isLevel) >= majority(len(l.log.seats))
}
