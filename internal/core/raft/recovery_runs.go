package raft

import (
	"slices"

	"tideline/internal/core/wire"
)

// A replica that was taken for dead, and rebuilt on another machine, may still be running. Both runs are then Proven by their
// own word, and if both counted, two majorities could have no run in common.
//
// So the log names one run for each member, and no other counts as Proven. A run is admitted only once the frame that names it
// has committed, which it does without the run before. Every later leader has that frame, and so never counts that run again.
//
// The disk of a run that has been replaced lacks all that the other acknowledges from then on, and its anchor does not show that.
// So the run records that it is Lost before it stops. Its supervisor would otherwise restart it as an intact voter.
//
// A leader names a run only on a sign of life that is newer than its own first sight of that run: a vote response in its election, or
// the acknowledgement of a later frame. Otherwise a late envelope from a run that has ended could retire the living one.

// runs is what this replica knows, beyond its log, of which runs count.
type runs struct {
	*Node
	admittedAt wire.LogID    // A committed log that names this run, once it is Proven.
	backers    []wire.Backer // See noteBackers.
	ownBackers []wire.Run    // Those of them that only its own elections have listed.
}

// isProven reports whether a member has been admitted in its own name.
func (l *leader) isProven(p *progress) bool {
	return p.standing == wire.Proven && p.claim().standingIn(l.log) == wire.Proven
}

// awaitsName reports whether a member is ready for the frame that will admit it.
func (l *leader) awaitsName(p *progress) bool {
	return p.standing != wire.Proven && p.namedAt == 0 && p.match > p.greetedAt && !p.claim().isRetiredIn(l.log)
}

// nameRuns proposes the frame that admits the members that are ready for it.
func (l *leader) nameRuns() {
	if !slices.ContainsFunc(l.members, l.awaitsName) || !l.storage.HasRoom(l.log.Last().End) {
		return
	}
	l.proposeNaming(nil, l.awaitsName)
}

// proposeNaming proposes some commands, and with them names the present runs of the members that pass a test.
func (l *leader) proposeNaming(commands []wire.Command, test func(*progress) bool) {
	runs := slices.DeleteFunc(slices.Clone(l.log.runs), func(run wire.Run) bool { return l.progressOf(run.Node) == nil })
	var named []*progress
	for _, p := range l.members {
		if test(p) {
			runs = runs.With(wire.Run{Node: p.id, Incarnation: p.incarnation})
			if p.claim().isHeirIn(l.log) { // It counts in the old name until it is admitted in the new.
				runs = append(runs, wire.Run{Node: p.id, Incarnation: p.heirOf})
			}
			named = append(named, p)
		}
	}
	if len(named) > 0 {
		commands = append(commands, &runs)
		if disks := l.disksNaming(named); disks != nil {
			commands = append(commands, disks)
		}
	}
	frame := l.Propose(commands, 0)
	for _, p := range named {
		p.namedAt = frame.End()
		// A run that counted only because it elected this leader is retired too.
		isReplaced := func(v vote) bool { return v.from == p.id && v.incarnation != p.incarnation }
		l.vouched = slices.DeleteFunc(l.vouched, isReplaced)
		l.reserve.votes = slices.DeleteFunc(l.reserve.votes, isReplaced)
	}
}

// An election by all counts its restarted voters at once, before a majority without them has the frame that names them. If one
// is the old machine, the new one may be Proven still, and make a majority with voters that lack that frame. So each voter
// remembers the restarted runs that it voted beside, and tells later candidates. It need not save them: it counts as Proven only
// while its memory mark lasts, and they are in that.

// restartedVoters lists the runs that a request for votes is addressed to, and this one, unless they are Proven. One that is
// Lost may count too, if it remembers where its log ended, and only its vote response will say so.
func (r *runs) restartedVoters() (runs wire.Runs) {
	for _, id := range r.log.Membership().Voters() {
		run := r.claim()
		if id != r.config.ID {
			known := r.Roster.enrol(id)
			if r.isOutlived(known) {
				continue
			}
			run = known.claim()
		}
		if run.standing != wire.Proven && run.Incarnation != 0 && !run.isHeirIn(r.log) && !run.isOnOtherDiskIn(r.log) {
			runs = append(runs, run.Run)
		}
	}
	return runs
}

// isOutlived reports whether a restarted run may have ended before the one that counts began. It has fallen silent and the log has
// since named another, or it has echoed nothing since a Proven one was heard, so its envelopes may only be late. Such a run is not
// asked for its vote. If it were, it would have to be listed, and the voters would then doubt the living one.
func (r *runs) isOutlived(p *peer) bool {
	isSilent := p.incarnation != 0 && !r.Roster.heardWithin(p, r.timers.ElectionTimeout)
	named := r.named(p.id)
	mayBeLate := named != 0 && (!p.knewThisRun || p.peerStatusSentAfter < p.provenAt)
	return p.standing != wire.Proven && named != p.incarnation && (isSilent && named != p.namedWhenHeard || mayBeLate)
}

func (r *runs) named(id wire.NodeID) wire.Incarnation {
	for _, run := range r.log.runs {
		if run.Node == id {
			return run.Incarnation
		}
	}
	return 0
}

// noteBackers remembers the restarted runs of an election that this replica votes in. It forgets those of terms that its log has
// reached, since that log names them. It makes a new list, because vote responses share the old one.
func (r *runs) noteBackers(request *wire.VoteRequest) {
	r.backers = slices.DeleteFunc(slices.Clone(r.backers), func(b wire.Backer) bool {
		return b.Term <= r.log.Last().Term || request.Restarted.Has(b.Node, b.Incarnation)
	})
	for _, run := range request.Restarted {
		r.backers = append(r.backers, wire.Backer{Run: run, Term: request.Term})
	}
	r.ownBackers = slices.DeleteFunc(r.ownBackers, func(run wire.Run) bool {
		return !r.hasBacker(run) || request.Restarted.Has(run.Node, run.Incarnation)
	})
}

// noteOwnBackers is noteBackers for an election that this replica stands in.
func (r *runs) noteOwnBackers(request *wire.VoteRequest) {
	own := slices.DeleteFunc(slices.Clone(request.Restarted), func(run wire.Run) bool {
		return r.hasBacker(run) && !slices.Contains(r.ownBackers, run)
	})
	r.noteBackers(request)
	r.ownBackers = append(r.ownBackers, own...)
}

// hasBacker reports whether a run is remembered from a term that this log lacks.
func (r *runs) hasBacker(run wire.Run) bool {
	return slices.ContainsFunc(r.backers, func(b wire.Backer) bool { return b.Run == run && b.Term > r.log.Last().Term })
}

// backersToTell leaves out a run that would cast doubt on a Proven one, if only this replica's own elections have listed it.
// Had it won, its log would have reached that term. So the run has counted for nothing.
func (r *runs) backersToTell() []wire.Backer {
	return slices.DeleteFunc(slices.Clone(r.backers), func(b wire.Backer) bool {
		living := r.Roster.find(b.Node)
		castsDoubt := living != nil && living.incarnation != b.Incarnation && living.standing == wire.Proven
		return castsDoubt && b.Term > r.log.Last().Term && slices.Contains(r.ownBackers, b.Run)
	})
}

func (p *poll) addBackers(backers []wire.Backer) {
	for _, backer := range backers {
		if !slices.Contains(p.earlierBackers, backer) {
			p.earlierBackers = append(p.earlierBackers, backer)
		}
	}
}

// doubtDisplaced treats a Proven voter as Unproven if another run may have counted in its place, in a term that this log lacks.
// Nor does it get the benefit of the doubt that a restarted voter does. It has not restarted, so that run was another machine's.
func (p *poll) doubtDisplaced(votes []vote) []vote {
	votes = slices.Clone(votes)
	for i, v := range votes {
		displaces := func(b wire.Backer) bool {
			isOwn := b.Incarnation == v.incarnation || b.Incarnation == v.heirOf // An heir has all that its forebear promised.
			return b.Node == v.from && !isOwn && b.Term > p.log.Last().Term
		}
		if slices.ContainsFunc(p.earlierBackers, displaces) {
			votes[i].standing = min(v.standing, wire.Unproven)
			votes[i].waited = v.waited && v.standing != wire.Proven
			votes[i].vouched = v.vouched && v.standing != wire.Proven
		}
	}
	return votes
}

// checkOwn stops this run once the committed log names a later one in its place.
func (r *runs) checkOwn() {
	isNamed := r.log.committedRuns.Has(r.config.ID, r.config.Incarnation)
	isMember := !slices.Contains(r.log.committedMembership.Removed, r.config.ID)
	switch {
	case r.hard.Standing != wire.Proven:
	case isNamed && r.admittedAt.End == 0:
		r.admittedAt = r.log.Commit()
	case !isNamed && r.admittedAt.End != 0 && isMember:
		r.stopAsLost(&wire.Expel{Replaced: true})
	}
}

func (n *Node) receiveExpel(from *peer, term wire.Term, expel *wire.Expel) {
	if expel.Replaced {
		n.stopAsLost(expel)
	} else {
		n.expelled = expel
		n.rival = n.rivalOf(from, term)
	}
}

// turnsAwayReplaced reports whether an envelope is from a run that the committed log named once, and names no longer. It tells
// that run to stop. Such a run must also be kept out of the roster, where it would displace the one that counts.
func (r *runs) turnsAwayReplaced(from *peer, envelope *wire.Envelope) bool {
	peerStatus, isPeerStatus := envelope.Body.(*wire.PeerStatus)
	if isPeerStatus && r.hasReplaced(from.id, envelope.FromIncarnation, peerStatus.AdmittedAt) {
		from.replacedRun = envelope.FromIncarnation
	}
	isReplaced := envelope.FromIncarnation == from.replacedRun || from.mustStop(r.Node, envelope)
	if isReplaced && isPeerStatus {
		r.SendTo(from.id, envelope.FromIncarnation, &wire.Expel{Replaced: true, MembershipAge: r.log.committedMembership.Age()})
	}
	// What it heard of this run, and saw of this disk, is still true, and it may be the only one that knows.
	if isReplaced && r.memory.echoesForgottenStatus(envelope) {
		r.memory.endRevertedRun(from.id)
	} else if isReplaced && isPeerStatus {
		for _, sighting := range peerStatus.Sightings {
			if sighting.Node == r.config.ID {
				r.disk.recordSighting(sighting)
			}
		}
	}
	return isReplaced
}

func (r *runs) hasReplaced(id wire.NodeID, incarnation wire.Incarnation, admittedAt wire.LogID) bool {
	knowsOfAdmission := admittedAt.End != 0 && admittedAt.End <= r.log.Commit().End && r.log.Passes(admittedAt)
	return knowsOfAdmission && !r.log.committedRuns.Has(id, incarnation)
}
