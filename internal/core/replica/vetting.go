package replica

import (
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
)

// A removed replica's key may be in a thief's hands. A node turns it away by the list of removals in its own log, but until this run
// has been admitted that log may be empty or old. Whatever the node took from the thief, it would pass on as its own word.
//
// So until then it goes by its peers' lists, which they send with each peer status and beacon. It heeds a replica only when more of the
// others speak for it than against it. The thief gains nothing by speaking first, nor by saying that the others were removed.
//
// There may be nobody else to ask. A node then heeds a replica if it has heard from all that it knows of. One that is not Lost
// also does after an election timeout, since two of three must be able to resume. One that may be a learner does after a longer
// wait, but only if it has heard from most of the replicas in its config. To list a single voter there is the operator's word for it,
// and so is an IntroduceRequest.

// maxReferees bounds what strangers can make a node remember.
const maxReferees = 4 * wire.MaxMembers

// vetting is what a node that has not been admitted has heard from each replica.
type vetting struct {
	referees   []*referee
	introduced wire.NodeID // By the operator, or 0.
	nextWarnAt time.Duration
	// These two are for Effects.
	withheld, released []*wire.Envelope
}

// referee is a replica, and what it says of the others.
type referee struct {
	id      wire.NodeID
	removed []wire.NodeID
	isEmpty bool           // It has no log, and so knows of no removal.
	heeded  bool           // It has been, and need not wait again.
	held    *wire.Envelope // Its latest peer status or beacon, while it is not heeded.
}

// vet reports whether to handle an envelope now. Any but a peer status or a beacon is otherwise dropped, as the network might drop it.
func (r *Replica) vet(envelope *wire.Envelope) bool {
	isTurnedAwayLater := slices.Contains(r.node.Removed(), envelope.From) || envelope.Founding.Contradicts(r.node.Founding())
	if r.node.Standing() == wire.Proven || envelope.From.IsRelay() || isTurnedAwayLater {
		return true
	}
	from, isReference := r.noteReference(envelope)
	if isReference {
		from.held = nil
		r.releaseHeld()
	}
	if from != nil && r.heeds(from) {
		return true
	}
	if isReference {
		from.held = envelope
	}
	r.vetting.withheld = append(r.vetting.withheld, envelope)
	r.reportUnheeded(envelope.From)
	return false
}

// noteReference returns the sender, if that has ever said who was removed, and reports whether this envelope does.
func (r *Replica) noteReference(envelope *wire.Envelope) (from *referee, isReference bool) {
	v := &r.vetting
	from = v.find(envelope.From)
	var removed []wire.NodeID
	var isEmpty bool
	switch body := envelope.Body.(type) {
	case *wire.PeerStatus:
		removed, isEmpty = body.Removed, envelope.Standing == wire.Lost && body.Last.End == 0
	case *wire.Beacon:
		removed, isEmpty = body.Removed, envelope.Standing == wire.Lost && body.Commit.End == 0
	case *wire.Expel:
		if from != nil { // Otherwise it may be all that a removed replica is ever sent.
			return from, false
		}
	default:
		return from, false
	}
	v.referees = slices.DeleteFunc(v.referees, func(old *referee) bool { return slices.Contains(r.node.Removed(), old.id) })
	if from == nil {
		if len(v.referees) == maxReferees {
			return nil, false
		}
		from = &referee{id: envelope.From}
		v.referees = append(v.referees, from)
	}
	from.removed, from.isEmpty = removed, isEmpty
	return from, true
}

func (v *vetting) find(id wire.NodeID) *referee {
	if at := slices.IndexFunc(v.referees, func(known *referee) bool { return known.id == id }); at >= 0 {
		return v.referees[at]
	}
	return nil
}

// tally counts the other referees that have a say, by what they say of the subject.
func (v *vetting) tally(subject *referee, hasSay func(*referee) bool) (inFavour, against int) {
	for _, other := range v.referees {
		switch {
		case other == subject || other.isEmpty || !hasSay(other):
		case slices.Contains(other.removed, subject.id):
			against++
		default:
			inFavour++
		}
	}
	return inFavour, against
}

// isCredible is false of a referee that two or more say was removed, if none says otherwise. Its word would otherwise cancel
// that of either in favour of the other. One accuser is not enough, since that may be the thief.
func (v *vetting) isCredible(subject *referee) bool {
	inFavour, against := v.tally(subject, func(*referee) bool { return true })
	return inFavour > 0 || against < 2
}

func (r *Replica) heeds(subject *referee) bool {
	inFavour, against := r.vetting.tally(subject, r.vetting.isCredible)
	heeded := inFavour > against || against == 0 && (subject.heeded || subject.id == r.vetting.introduced || r.hasNobodyToAsk(subject.id))
	subject.heeded = heeded
	return heeded
}

func (r *Replica) hasNobodyToAsk(about wire.NodeID) bool {
	mustResume := r.node.Standing() != wire.Lost || r.config.Node.IsRelay()
	if mustResume && r.now >= r.config.Timing.ElectionTimeout {
		return true
	}
	isUnheard := func(id wire.NodeID) bool {
		return id != r.config.Node && r.vetting.find(id) == nil && !slices.Contains(r.node.Removed(), id)
	}
	unheard := len(slices.DeleteFunc(slices.Clone(r.config.Seeds), func(id wire.NodeID) bool { return !isUnheard(id) }))
	heard := len(slices.DeleteFunc(slices.Clone(r.config.Seeds), func(id wire.NodeID) bool { return r.vetting.find(id) == nil }))
	mayBeLearner := !r.state.Membership.IsVoter(r.config.Node)
	if mayBeLearner && r.now >= 2*r.config.Timing.Grace && heard > unheard && slices.Contains(r.config.Seeds, about) {
		return true
	}
	allHeard := func(ids []wire.NodeID) bool {
		return slices.Contains(ids, about) && !slices.ContainsFunc(ids, isUnheard)
	}
	return allHeard(r.config.Seeds) || allHeard(r.node.Log().Membership().Voters())
}

// introduce answers an IntroduceRequest. The word stands in for the peers that cannot be asked, and overrules none that can.
func introduce(r *Replica, request *wire.IntroduceRequest) wire.Message {
	r.vetting.introduced = request.Member
	status := r.Status()
	status.ID = request.ID
	return status
}

// releaseHeld handles what was held for replicas that are now heeded. It may be all that they ever say of a commit or a sighting.
func (r *Replica) releaseHeld() {
	for _, from := range r.vetting.referees {
		if envelope := from.held; envelope != nil && r.heeds(from) {
			from.held = nil
			r.vetting.released = append(r.vetting.released, envelope)
			r.handle(FromPeer{Envelope: envelope})
		}
	}
}

func (r *Replica) reportUnheeded(id wire.NodeID) {
	if r.now < max(3*r.config.Timing.Grace, r.vetting.nextWarnAt) {
		return
	}
	r.vetting.nextWarnAt = r.now + time.Minute
	r.board.Warn(notice.ReplicaUnvouched, "replica %d is ignored until other replicas confirm that it has not been removed. "+
		"If there are no others, run 'tideline member add' again, or list only it in this one's [[members]]", id)
}
