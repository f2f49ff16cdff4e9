package raft

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

var schedules = flag.Int("schedules", 300, "how many random schedules to run")

// storm gives a cluster random script commands, on a network that delays, repeats and loses envelopes.
type storm struct {
	*cluster
	random   *rand.Rand
	flying   []flight
	calm     bool
	rebuilds bool // Whether a replica may be rebuilt while its old machine runs on.
	forgets  bool // Whether disks may be rolled back or emptied.
}

type flight struct {
	envelope *wire.Envelope
	landsAt  time.Duration
}

// Under strict recovery any two disks may be old or empty at once; otherwise none is, and elections may be
// unconfirmed. Either way the cluster's own checks must hold: one order, no stale read, no intact disk accused.
func TestRandomSchedules(t *testing.T) {
	for seed := range uint64(*schedules) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{cluster: &cluster{t: t}, random: rand.New(rand.NewPCG(seed, 0)), forgets: seed%4 != 0}
			s.intercept = s.launch
			if s.forgets {
				s.do("cluster 5 strict")
			} else {
				s.do("cluster 5")
			}
			for range 150 {
				s.disturb()
				s.pass(time.Duration(1+s.random.IntN(1<<s.random.IntN(10))) * time.Millisecond)
			}
			if s.mend(); !s.forgets {
				s.checkResumes()
			}
		})
	}
}

// Two runs of one replica are alive, and each partition may put one on either side.
func TestRandomSchedulesWithTwoRunsOfOneReplica(t *testing.T) {
	for seed := range uint64(*schedules) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{cluster: &cluster{t: t}, random: rand.New(rand.NewPCG(seed, 1)), rebuilds: true}
			s.intercept = s.launch
			s.do("cluster %d strict", 3+seed%2*2)
			for range 150 {
				s.disturb()
				s.pass(time.Duration(1+s.random.IntN(1<<s.random.IntN(11))) * time.Millisecond)
			}
		})
	}
}

// The second run may begin on a copy of the first one's disk, and any number of logs may be damaged, those two among them.
func TestRandomSchedulesWithClonesAndDamage(t *testing.T) {
	seeds := []uint64{2340} // There a damaged old machine outvoted a damaged holder.
	for seed := range uint64(*schedules) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{cluster: &cluster{t: t}, random: rand.New(rand.NewPCG(seed, 2))}
			s.intercept = s.launch
			s.do("cluster %d strict", 3+seed%2*2)
			for range 150 {
				s.disturb()
				s.cloneOrDamage()
				s.pass(time.Duration(1+s.random.IntN(1<<s.random.IntN(11))) * time.Millisecond)
			}
		})
	}
}

// One machine may be rolled back whole while any number of the others are damaged or emptied. Those know what they held.
func TestRandomSchedulesWithAnOldMachineBesideLostDisks(t *testing.T) {
	for seed := range uint64(*schedules) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{cluster: &cluster{t: t}, random: rand.New(rand.NewPCG(seed, 3))}
			s.intercept = s.launch
			s.do("cluster %d strict", 3+seed%2*2)
			s.pass(time.Second)
			s.do("image 1")
			for range 60 {
				s.disturb()
				if s.random.IntN(8) == 0 {
					s.harmBesideOldMachine()
				}
				s.pass(time.Duration(1+s.random.IntN(1<<s.random.IntN(11))) * time.Millisecond)
			}
		})
	}
}

// harmBesideOldMachine lets a bare majority go on alone, and then harms each of them.
func (s *storm) harmBesideOldMachine() {
	if len(s.machines) > len(s.founders.Members) {
		return
	}
	holders := []string{"1 2", "1 2 3"}[len(s.machines)/5]
	s.do("image 1")
	s.do("partition %s", holders)
	for range 3 {
		for _, m := range s.machines {
			if m.Node != nil && !m.paused && m.Accepting() {
				s.do("propose %d", m.id)
			}
		}
		s.pass(15 * time.Millisecond)
	}
	for _, id := range strings.Fields(holders)[1:] {
		s.do("%s %s", []string{"damage", "wipe", "start"}[s.random.IntN(3)], id)
	}
	s.do("rollback 1")
	s.mend()
	s.pass(time.Second)
}

func (s *storm) cloneOrDamage() {
	switch m, dice := s.pick(), s.random.IntN(40); {
	case dice == 0:
		s.do("damage %d", m.id)
	case dice == 1 && len(s.ghosts) > 0:
		s.do("damage old%d", s.ghosts[0].id)
	case dice < 4 && len(s.ghosts) == 0:
		s.do("%s %d", []string{"clone", "rebuild"}[s.random.IntN(2)], m.id)
	}
}

func (s *storm) do(format string, args ...any) {
	words := strings.Fields(fmt.Sprintf(format, args...))
	fmt.Fprintln(&s.output, s.now, words)
	s.command(words[0], words[1:])
}

func (s *storm) launch(envelope *wire.Envelope) {
	for range []int{0, 2, 1}[min(2, s.random.IntN(40))] {
		delay := time.Duration(s.random.IntN(4)) * time.Millisecond
		if !s.calm && s.random.IntN(20) == 0 {
			delay *= 300
		}
		s.flying = append(s.flying, flight{envelope, s.now + delay})
	}
}

func (s *storm) pass(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += min(end-s.now, 5*time.Millisecond) {
		s.flying = slices.DeleteFunc(s.flying, func(f flight) bool {
			if f.landsAt <= s.now {
				s.deliver(f.envelope)
			}
			return f.landsAt <= s.now
		})
		s.settle()
	}
}

func (s *storm) count(test func(*machine) bool) (count int) {
	for _, m := range s.machines {
		if test(m) {
			count++
		}
	}
	return count
}

func (s *storm) pick() *machine { return s.machines[s.random.IntN(len(s.machines))] }

func (s *storm) disturb() {
	for _, m := range s.machines {
		if m.Node != nil && !m.paused && m.Accepting() {
			s.lead(m)
		}
	}
	switch m, dice := s.pick(), s.random.IntN(20); {
	case dice < 2:
		s.mend()
	case dice < 7:
		var sides [2]string
		for _, other := range s.machines {
			sides[s.random.IntN(2)] += fmt.Sprint(" ", other.id)
		}
		for _, ghost := range s.ghosts {
			sides[s.random.IntN(2)] += fmt.Sprint(" old", ghost.id)
		}
		s.do("partition %s | %s", sides[0], sides[1])
	case dice == 7 && s.rebuilds && len(s.ghosts) == 0 && s.count(func(other *machine) bool { return other.damaged }) == 0:
		s.do("rebuild %d", m.id)
	case dice < 10 && s.forgets && (m.damaged || s.count(func(other *machine) bool { return other.damaged }) < 2):
		s.do("%s %d", []string{"rollback", "rollback", "wipe"}[s.random.IntN(3)], m.id)
	case dice == 8 && len(s.ghosts) > 0:
		s.do("start old%d", s.ghosts[0].id)
	case m.Node == nil:
		s.do("start %d", m.id)
	default:
		verbs := []string{"start", "kill", "pause", "resume", "stall", "unstall", "image", "image", "read", "read"}
		s.do("%s %d", verbs[s.random.IntN(len(verbs))], m.id)
	}
}

func (s *storm) lead(m *machine) {
	members := m.log.Membership().Members
	switch dice := s.random.IntN(30); {
	case dice == 0 && len(members) == 5 && len(m.log.Membership().Voters()) == 5 && len(s.machines) < 9:
		s.do("add %d %d %d", m.id, len(s.machines)+1, members[s.random.IntN(5)].ID)
	case dice == 1:
		s.do("handover %d %d", m.id, s.pick().id)
	case dice < 10:
		s.do("read %d", m.id)
	default:
		s.do("propose %d", m.id)
	}
}

func (s *storm) mend() {
	s.do("heal")
	for _, m := range s.machines {
		if m.paused, m.disk.stalled = false, false; m.Node == nil {
			s.do("start %d", m.id)
		}
	}
}

func (s *storm) checkResumes() {
	s.calm = true
	s.pass(5 * time.Second)
	if s.count(func(m *machine) bool {
		return m.Node != nil && m.Role() == wire.Leader && m.Accepting() && m.judge.trustsLeader()
	}) != 1 {
		s.status()
		s.t.Fatalf("%s\nno leader after 5 seconds", &s.output)
	}
}
