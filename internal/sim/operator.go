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

func (w *world) joining() place.Set { return w.added &^ w.ledger.Voters() &^ w.ledger.Removed() }

func (w *world) leaving() place.Set { return w.dismissed &^ w.ledger.Removed() }

// mayBeRemoved goes by the committed log. After an excused fork the ledger no longer follows that, and it goes by what
// the operator asked for.
func (w *world) mayBeRemoved(where place.Place) bool {
	return w.ledger.Removed().Has(where) || w.ledger.Forked() && w.dismissed.Has(where)
}

// survives reports whether each frame stays intact on a majority of disks, however the changes under way turn out.
func (w *world) survives(impaired, leaving place.Set) bool {
	intact := func(impaired place.Set) bool {
		worst := (w.ledger.Voters() | w.joining()&impaired) &^ (leaving &^ impaired)
		return (worst&^impaired).Count() >= worst.Majority() && w.ledger.CanElect(^impaired)
	}
	fatal := func(n *node) bool { return n.hasScatteredDamage() && !intact(impaired|place.SetOf(n.Place)) }
	return intact(impaired) && w.those(w.machines, fatal) == 0
}

// operate does what an operator or a client's machine does.
func (w *world) operate(a action) bool {
	subject := (a.who & place.Machines).Nth(0)
	var id wire.NodeID
	w.each(subject, func(n *node) { id = n.ID() })
	subject = place.SetOf(id) & place.Machines // A twin stands for its replica.
	switch a.Verb {
	case plan.CrashClient:
		w.traffic.Crash(a.N)
	case plan.Quiet:
		w.traffic.Pause(true)
		w.lasts(a.For, func() { w.traffic.Pause(false) })
	case plan.Lie:
		w.each(a.who, w.showFalseProofs)
	case plan.Replay:
		w.each(subject, func(n *node) { w.traffic.Replay(n.Place) })
	case plan.Resume:
		return w.resume()
	case plan.HandOver:
		w.traffic.Operate(&wire.HandoverRequest{To: id}, func(caller.Verdict) {})
	case plan.Add, plan.Outgrow, plan.Remove, plan.Replace:
		if w.dismissed&subject != 0 || !w.survives(w.ledger.Impaired, w.leaving()|subject) {
			return false
		}
		return w.change(a.Verb, id)
	default:
		return false
	}
	return true
}

func (w *world) change(verb plan.Verb, remove wire.NodeID) bool {
	request, arrives, leaves := &wire.MemberRequest{Remove: remove}, place.Set(0), place.SetOf(remove)&place.Machines
	if verb != plan.Remove {
		if arrives = (place.Machines &^ w.machines).Nth(0); arrives == 0 {
			return false
		}
		for where := range arrives.All() {
			request = &wire.MemberRequest{Add: memberAt(where)}
			request.Add.Replaces = remove
			w.start(w.addMachine(where))
		}
	}
	// The simulator starts removed replicas again, so it can give the operator's word only while there are none.
	request.MayFork = w.dismissed|leaves == 0 || verb == plan.Outgrow
	w.added, w.newborn, w.dismissed = w.added|arrives, w.newborn|arrives, w.dismissed|leaves
	w.traffic.Operate(request, func(verdict caller.Verdict) {
		if verdict == caller.Refused {
			w.added, w.dismissed = w.added&^arrives, w.dismissed&^leaves
		}
	})
	return true
}
