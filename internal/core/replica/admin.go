package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/raft"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// pendingHandover is a HandoverRequest that waits to see who leads next.
type pendingHandover struct {
	write    stretch
	to       wire.NodeID
	term     wire.Term // In which it began.
	deadline time.Duration
}

func (r *router) handOver(w stretch, request *wire.HandoverRequest) {
	to := request.To
	alreadyDone := to == r.config.Node || to == 0 && request.Term != 0 && request.Term < r.node.Term()
	if alreadyDone {
		r.answer(w, wire.Result{Leader: r.config.Node, LeaderAddr: r.leader().Addr})
	} else if request.Term != 0 && r.node.FailedAsLeaderSince(to, request.Term) {
		// This is a retry whose answer that replica never gave. Each new leader would otherwise hand back to it.
		detail := fmt.Sprintf("replica %d has led since this was first asked, and was replaced for serving badly", to)
		r.answer(w, wire.Result{Code: wire.Unsafe, Detail: detail})
	} else if request.Term != 0 && request.Term < r.node.Term() && r.node.HasSlowDisk(to) {
		// Likewise: each try would end one more term, and lose the election.
		detail := fmt.Sprintf("a term has ended since this was first asked, and replica %d's disk is too slow for it to take over; replica %d leads", to, r.config.Node)
		r.answer(w, wire.Result{Code: wire.Unsafe, Detail: detail})
	} else if err := r.node.HandOver(to); err != nil {
		r.answer(w, wire.Result{Code: wire.Unsafe, Detail: err.Error()})
	} else {
		r.handovers = append(r.handovers, pendingHandover{w, to, r.node.Term(), r.now + 6*r.config.Timing.ElectionTimeout})
	}
}

func (r *router) advanceHandovers() {
	r.handovers = slices.DeleteFunc(r.handovers, func(h pendingHandover) bool {
		switch leader := r.leader(); {
		case r.node.Successor() != 0, leader.ID == 0 && r.now < h.deadline:
			return false
		case leader.ID != 0 && leader.ID != r.config.Node && (h.to == 0 || h.to == leader.ID):
			r.answer(h.write, wire.Result{Leader: leader.ID, LeaderAddr: leader.Addr})
		case leader.ID == 0:
			r.answer(h.write, wire.Result{Code: wire.Unknown, Detail: "the old leader stepped down and knows of no new one"})
		case r.node.Term() != h.term: // A refusal would say that nothing has changed.
			r.answer(h.write, wire.Result{Code: wire.Unknown, Detail: fmt.Sprintf("the old leader stepped down, and replica %d won the election", leader.ID)})
		default:
			r.answer(h.write, wire.Result{Code: wire.Unsafe, Detail: fmt.Sprintf("the handover failed; replica %d leads", leader.ID)})
		}
		return true
	})
}

// changeMembers has Raft propose the change in a frame of its own, which the write's round then waits for.
func (r *router) changeMembers(request *wire.MemberRequest) state.Decision {
	var err error
	switch add := request.Add; {
	case (add.ID == 0) == (request.Remove == 0):
		return refuse(wire.Invalid, "a membership change either adds one replica or removes one")
	case request.Remove.IsRelay() && !request.Remove.IsGateway():
		if r.node.Space.IsExhausted() {
			return state.RefuseFull()
		}
		return state.Decision{Command: &wire.RelayRoll{Retired: wire.RelaySetOf(request.Remove)}}
	case add.ID == 0 && lacksWitness(request, r.node.Log().Membership()):
		return refuse(wire.ConditionFailed, fmt.Sprintf("replica %d, whose copy was found sound, would not be a voter", request.Witness))
	case add.ID == 0:
		err = r.node.RemoveMember(request.Remove, request.MayFork, request.Call)
	case r.formats.isFinalizing():
		return refuse(wire.Busy, "an upgrade is being finalized")
	case !add.HasAddresses():
		return refuse(wire.Invalid, "a new member needs a native address and a peer address, each as host:port")
	default:
		err = r.node.AddMember(add, request.MayFork)
	}
	switch {
	case errors.Is(err, raft.ErrChangeLater):
		return refuse(wire.Busy, err.Error())
	case err != nil:
		return refuse(wire.Unsafe, err.Error())
	}
	return state.Decision{}
}

// lacksWitness goes by the latest membership, committed or not. A removal that is done needs no witness, so a retry succeeds.
func lacksWitness(request *wire.MemberRequest, membership wire.Membership) bool {
	_, isMember := membership.Find(request.Remove)
	return isMember && request.Witness != 0 && !membership.Without(request.Remove).IsVoter(request.Witness)
}

// giveUp may use the reserve, since a loss stops the archiving that would free a full disk. The operator has asked the other
// replicas, and the leader vouches for itself.
func (r *router) giveUp(span wire.Span) state.Decision {
	lacks := append(r.upkeep.Unfound(), wire.Span{To: r.store.Manifest().First.Start()})
	switch {
	case span.From >= span.To || span.From%wire.BlockBytes != 0 || span.To%wire.BlockBytes != 0:
		return refuse(wire.Invalid, "that is no part of the log")
	case r.state.GivenUp.Skip(span.From) >= span.To:
		return state.Decision{}
	case lacks.Skip(span.From) < span.To:
		return refuse(wire.Unsafe, fmt.Sprintf("the leader has some of the log from %v to %v, or may yet find it", span.From, span.To))
	case !r.store.HasRoom(r.node.Log().Last().End):
		return state.RefuseFull()
	}
	return state.Decision{Command: &wire.GiveUp{Span: span}}
}

func refuse(code wire.Code, detail string) state.Decision {
	return state.Decision{Result: wire.Result{Code: code, Detail: detail}}
}
