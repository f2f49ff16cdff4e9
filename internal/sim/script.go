package sim

import (
	"slices"
	"strings"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/place"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/trace"
)

// turns is a multiple of every small count, so that a seed's remainder by it picks fairly from any of them.
const turns = 60

// script is what earlier steps have left for later ones.
type script struct {
	taking    trace.Event // The present step.
	it, other place.Set
	ongoing   []*fault
	rescues   int // How many there have been, heals included.

	damagedObjects []string
	rots           []*rot
	unmended       []func() bool // Each reports whether the replicas have mended some damage to the archive.

	rescuedAt time.Duration
	rescued   place.Set
	outsiders place.Set
	// isBehindRelay says that no client, and so no operator, reaches a replica.
	isBehindRelay bool
}

// fault is one that has not been undone.
type fault struct{ undo func() }

// action is a step with its targets picked.
type action struct {
	plan.Step
	who, whom place.Set
}

// take carries out one step, and lets pass whatever time it takes.
func (w *world) take(step plan.Step) {
	a := action{Step: step, who: w.pick(step.Who, 0)}
	a.whom = w.pick(step.Whom, a.who)
	rescues := step.Verb == plan.Rescue || step.Verb == plan.RescueBehind
	if step.Who != "" && a.who == 0 && !rescues && !strings.HasPrefix(string(step.Verb), "expect") {
		w.skip(a, "there is no "+string(step.Who))
		return
	}
	text := step.String()
	if step.Who != "" && string(step.Who) != a.who.String() {
		text += " (" + string(step.Who) + " is " + a.who.String() + ")"
	}
	w.recorder.Acting, w.taking = 0, trace.Event{Kind: trace.Step, Who: a.who, Text: text}
	w.recorder.Record(&w.taking, uint64(wire.Checksum([]byte(text))))
	switch word, _, _ := strings.Cut(string(step.Verb), " "); {
	case step.Verb == plan.Wait:
		w.runFor(step.Time)
	case word == "await":
		w.await(step)
	case word == "expect":
		w.expect.step(a)
	case step.Verb == plan.Heal:
		w.heal()
	case step.Verb == plan.Rescue:
		w.rescue(a.who)
	case step.Verb == plan.RescueBehind:
		w.rescueBehind(a.who, a.whom&w.relays)
	default:
		w.injector.inject(a)
	}
}

func (w *world) skip(a action, reason string) {
	w.recorder.Say(trace.Step, 0, "skipped: "+a.String()+": "+reason)
}

func (w *world) pick(target plan.Target, who place.Set) (picked place.Set) {
	if target == "" {
		return 0
	}
	for _, part := range target.Parts() {
		picked |= w.pickOne(part, who)
	}
	return picked & (w.machines | w.relays | place.Clients)
}

func (w *world) pickOne(word plan.Target, who place.Set) place.Set {
	switch word {
	case plan.Leader:
		return w.leader()
	case plan.Follower:
		return (w.ledger.Voters() &^ w.leader()).Nth(int(w.plan.Seed % turns))
	case plan.Neighbour:
		return (w.ledger.Voters() &^ w.leader()).Nth(int(w.plan.Seed%turns) + 1)
	case plan.Learner:
		return w.operator.joining()
	case plan.It:
		return w.it
	case plan.Other:
		return w.other
	case plan.Relays:
		return w.relays
	case plan.Source:
		return w.firstSource()
	case plan.All:
		return w.machines | w.relays
	case plan.Others:
		return (w.machines | w.relays) &^ who
	case plan.Clients:
		return place.Clients
	case plan.East:
		return place.SetOf(place.East)
	case plan.West:
		return place.SetOf(place.West)
	case plan.Twin:
		return w.machines & place.SetOf(twinPlace)
	case plan.Doubled:
		return w.doubled
	case plan.OutsiderA:
		return w.outsiders.Nth(0)
	case plan.OutsiderB:
		return (w.outsiders &^ w.outsiders.Nth(0)).Nth(0)
	}
	return place.SetOf(place.OfAddr(string(word)))
}

func (w *world) leader() (leader place.Set) {
	var latest *node
	w.each(w.machines, func(n *node) {
		if n.is("leader") && (latest == nil || n.Status.Term > latest.Status.Term) {
			latest, leader = n, place.SetOf(n.Place)
		}
	})
	return leader
}

// await returns at the very instant of the event, before anything that follows from it has happened.
func (w *world) await(step plan.Step) {
	w.it, w.other = 0, 0
	w.recorder.Tripwire = func(event trace.Event) {
		if w.it == 0 && meets(event, step) {
			w.it, w.other = place.SetOf(event.Place), place.SetOf(event.Peer)
		}
	}
	w.runUntil(w.now()+step.Time, func() bool { return w.it != 0 })
	w.recorder.Tripwire = nil
}

func meets(event trace.Event, step plan.Step) bool {
	switch {
	case step.Verb == plan.AwaitNotice && event.Kind == trace.Noticed:
		return string(event.Notice.Name) == step.What
	case step.Verb == plan.AwaitMessage && event.Kind == trace.Sent:
		return trace.KindOf(event.Message) == step.What
	case step.Verb == plan.AwaitDisk && event.Kind == trace.DiskBegan:
		return event.Operation.Is(event.Text, step.What)
	}
	return false
}

// lasts arranges for a fault to be undone at the end of its length, unless a rescue has made it stay.
func (w *world) lasts(length time.Duration, undo func()) {
	event := w.taking
	event.Kind, event.Serial = trace.Upset, w.recorder.Serial()
	w.recorder.Record(&event, 0)
	rescues, begun := w.rescues, &fault{func() {
		event.Kind = trace.Mended
		w.recorder.Record(&event, 0)
		w.noteTroubles()
		undo()
	}}
	w.ongoing = append(w.ongoing, begun)
	if length == 0 {
		return
	}
	w.timeline.After(length, func() {
		if w.rescues == rescues {
			w.ongoing = slices.DeleteFunc(w.ongoing, func(other *fault) bool { return other == begun })
			begun.undo()
		}
	})
}

func (w *world) heal() {
	for _, begun := range w.ongoing {
		begun.undo()
	}
	w.ongoing = nil
	w.network.Protect()
	w.traffic.ProbeRelays(false)
	w.isBehindRelay = false
	w.mend(w.machines)
	w.each(w.relays, w.revive)
	w.outsiders = 0
}

// rescue picks a bare majority. While the membership may be changing nobody knows what that is, so it takes every
// intact replica.
func (w *world) rescue(without place.Set) {
	voters := w.ledger.Voters()
	majority := (voters | w.operator.joining()) &^ w.ledger.Impaired
	isFounded := w.ledger.Frames() > 0 // Until then there is no cluster, and every founder is needed.
	if isFounded && w.operator.joining()|w.operator.leaving() == 0 {
		for _, spare := range []place.Set{without, voters} {
			for majority.Count() > voters.Majority() && majority&spare != 0 {
				majority &^= (majority & spare).Nth(w.rescues + int(w.plan.Seed%turns))
			}
		}
	}
	w.recorder.Say(trace.Step, 0, "the majority is "+majority.String())
	w.network.Protect(majority | place.Clients)
	w.mend(majority)
	w.outsiders = voters &^ majority
}

// rescueBehind leaves the clients no way to the majority but through a relay.
func (w *world) rescueBehind(without, relay place.Set) {
	w.rescue(without)
	if relay == 0 {
		return
	}
	w.network.Protect(w.rescued|relay, relay|place.Clients)
	w.each(relay, w.revive)
	w.injector.upsetNetwork(action{Step: plan.Step{Verb: plan.Cut}, who: place.Clients, whom: place.Machines | place.Relays})
	w.traffic.ProbeRelays(true)
	w.isBehindRelay = true
}

func (w *world) mend(machines place.Set) {
	w.rescues, w.rescuedAt, w.rescued = w.rescues+1, w.now(), machines
	w.recorder.Record(&trace.Event{Kind: trace.Mended, Who: machines | place.Clients}, 0)
	w.each(machines, w.revive)
}

func (w *world) revive(n *node) {
	w.noteTrouble(n)
	n.Mend()
	w.start(n)
}
