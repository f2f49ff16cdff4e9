package sim

import (
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
)

// changes are the changes of membership that have been asked for and not refused. One whose outcome is unknown may
// take effect at any time.
type changes struct {
	added, dismissed place.Set
	newborn          place.Set // Added replicas that have not yet been Proven.
}

// operator does what the runbook says. It changes the members, and ends a wait after a power cut (resume.go).
type operator struct{ *world }

func (op *operator) joining() place.Set { return op.added &^ op.ledger.Voters() &^ op.ledger.Removed() }

func (op *operator) leaving() place.Set { return op.dismissed &^ op.ledger.Removed() }

// mayBeRemoved goes by the committed log. After an excused fork the ledger no longer follows that, and it goes by what
// the operator asked for.
func (op *operator) mayBeRemoved(where place.Place) bool {
	return op.ledger.Removed().Has(where) || op.ledger.Forked() && op.dismissed.Has(where)
}

// survives reports whether each frame stays intact on a majority of disks, however the changes under way turn out.
func (op *operator) survives(impaired, leaving place.Set) bool {
	intact := func(impaired place.Set) bool {
		worst := (op.ledger.Voters() | op.joining()&impaired) &^ (leaving &^ impaired)
		return (worst&^impaired).Count() >= worst.Majority() && op.ledger.CanElect(^impaired)
	}
	fatal := func(n *node) bool { return n.hasScatteredDamage() && !intact(impaired|place.SetOf(n.Place)) }
	return intact(impaired) && op.those(op.machines, fatal) == 0
}

// operate does what an operator or a client's machine does.
func (op *operator) operate(a action) bool {
	subject := (a.who & place.Machines).Nth(0)
	var id wire.NodeID
	op.each(subject, func(n *node) { id = n.ID() })
	subject = place.SetOf(id) & place.Machines // A twin stands for its replica.
	switch a.Verb {
	case plan.CrashClient:
		op.traffic.Crash(a.N)
	case plan.Quiet:
		op.traffic.Pause(true)
		op.lasts(a.For, func() { op.traffic.Pause(false) })
	case plan.Lie:
		op.each(a.who, op.showFalseProofs)
	case plan.Replay:
		op.each(subject, func(n *node) { op.traffic.Replay(n.Place) })
	case plan.Follow:
		op.traffic.Follow(a.who.Nth(0))
	case plan.ResumeWith:
		return op.resumeWith(a.who)
	case plan.Resume:
		return op.resume()
	case plan.HandOver:
		op.traffic.Operate(&wire.HandoverRequest{To: id}, func(caller.Verdict) {})
	case plan.Add, plan.Outgrow, plan.Remove, plan.Replace:
		if relay := (a.who & op.relays).Nth(0); a.Verb == plan.Remove && subject == 0 && relay != 0 {
			op.each(relay, func(n *node) { op.traffic.Operate(&wire.MemberRequest{Remove: n.ID()}, func(caller.Verdict) {}) })
			return true
		}
		if op.dismissed&subject != 0 || !op.survives(op.ledger.Impaired, op.leaving()|subject) {
			return false
		}
		return op.change(a.Verb, id)
	default:
		return false
	}
	return true
}

func (op *operator) change(verb plan.Verb, remove wire.NodeID) bool {
	request, arrives, leaves := &wire.MemberRequest{Remove: remove}, place.Set(0), place.SetOf(remove)&place.Machines
	if verb != plan.Remove {
		if arrives = (place.Machines &^ op.machines).Nth(0); arrives == 0 {
			return false
		}
		for where := range arrives.All() {
			request = &wire.MemberRequest{Add: memberAt(where)}
			request.Add.Replaces = remove
			if where%2 == 0 {
				request.Add.Kafka = "" // The leader must log that address, among its other changes.
			}
			op.start(op.addMachine(where))
		}
	}
	// The simulator starts removed replicas again, so it can give the operator's word only while there are none.
	request.MayFork = op.dismissed|leaves == 0 || verb == plan.Outgrow
	op.added, op.newborn, op.dismissed = op.added|arrives, op.newborn|arrives, op.dismissed|leaves
	op.traffic.Operate(request, func(verdict caller.Verdict) {
		if verdict == caller.Refused {
			op.added, op.dismissed = op.added&^arrives, op.dismissed&^leaves
		}
	})
	return true
}
