package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// Fault is something done to some nodes, and undone after For. Without For it lasts until the load ends.
type Fault struct {
	At     Seconds  `toml:"at_s"`
	Do     Action   `toml:"do"`
	Target Target   `toml:"target"`
	For    *Seconds `toml:"for_s"`

	FsyncMS     float64 `toml:"fsync_ms"`     // For SlowDisk.
	DelayMS     float64 `toml:"delay_ms"`     // For SlowNetwork: added to all that the node sends.
	LossPercent float64 `toml:"loss_percent"` // For SlowNetwork: of packets, each way.
	MbitPerS    float64 `toml:"mbit_s"`       // For SlowNetwork: of all its connections together, each way.
	CPUPercent  float64 `toml:"cpu_percent"`  // For SlowCPU: the share of each StarvePeriod in which it runs. For FewerCores: of the cores.
}

// StarvePeriod is the cycle of a starved processor. It is the default period of Linux's CPU quotas.
const StarvePeriod = 100 * time.Millisecond

// Action is what a fault does.
type Action string

// The actions.
const (
	Kill        Action = "kill"
	Pause       Action = "pause"
	Isolate     Action = "isolate"
	Disconnect  Action = "disconnect" // Breaks every client's connections to its targets, as a balancer's restart does.
	Handover    Action = "handover"
	Wipe        Action = "wipe"
	OldDisk     Action = "old_disk"
	SlowDisk    Action = "slow_disk"
	SlowNetwork Action = "slow_network"
	SlowCPU     Action = "slow_cpu"
	FewerCores  Action = "fewer_cores"
	NoArchive   Action = "no_archive"
)

// Target is whom a fault is done to.
type Target string

// The targets. All is all the voters.
const (
	Leader            Target = "leader"
	Follower          Target = "follower"
	TwoFollowers      Target = "two_followers"
	LeaderAndFollower Target = "leader_and_follower"
	All               Target = "all"
	Relay             Target = "relay"
	TwoRelays         Target = "two_relays"
	FollowerAndRelay  Target = "follower_and_relay"
	TenthOfRelays     Target = "tenth_of_relays"
	LeadersZone       Target = "leaders_zone" // With its relays. Only the simulator has zones.
	OtherZone         Target = "other_zone"
)

// LosesDisk reports whether the fault takes away what its target had saved.
func (f *Fault) LosesDisk() bool { return f.Do == Wipe || f.Do == OldDisk }

// Slows reports whether the fault leaves its target working, but slowly.
func (f *Fault) Slows() bool {
	return slices.Contains([]Action{SlowDisk, SlowNetwork, SlowCPU, FewerCores, NoArchive}, f.Do)
}

// IsShared reports whether the fault slows every voter alike, so that no other leader could do better.
func (f *Fault) IsShared() bool { return f.Slows() && f.Target == All }

// TakesDown reports whether the fault puts its target out of action, so that no other fault can be done to it.
func (f *Fault) TakesDown() bool { return !f.SparesNodes() && !f.Slows() }

// SparesNodes reports whether the fault is over at once, and leaves its targets as they were.
func (f *Fault) SparesNodes() bool { return f.Do == Handover || f.Do == Disconnect }

// Delay is that of a SlowNetwork.
func (f *Fault) Delay() time.Duration { return Seconds(f.DelayMS / 1000).Duration() }

// BytesPerSecond is the limit of a SlowNetwork, or 0.
func (f *Fault) BytesPerSecond() float64 { return f.MbitPerS * 1e6 / 8 }

// StarvedTime is how much of each StarvePeriod the target of a SlowCPU does not run.
func (f *Fault) StarvedTime() time.Duration {
	return time.Duration(float64(StarvePeriod) * (100 - f.CPUPercent) / 100)
}

// CoresLeft is how many of a machine's cores the target of a FewerCores may use.
func (f *Fault) CoresLeft(cores int) int { return max(int(float64(cores)*f.CPUPercent/100), 1) }

// TimeToAdapt is how long a slow machine is allowed to slow others. A slow leader must first be replaced.
func (f *Fault) TimeToAdapt() time.Duration {
	if f.Target.includesLeader() {
		return 2 * time.Second
	}
	return time.Second
}

// Successor is the follower, among the chosen targets, that a Handover is to. It is 0 if the leader may choose.
func (f *Fault) Successor(targets []wire.NodeID) wire.NodeID {
	if len(targets) == 0 || f.Target == Leader || f.Target == All {
		return 0
	}
	return targets[len(targets)-1]
}

func (t Target) includesLeader() bool { return t == Leader || t == LeaderAndFollower || t == All }

func (t Target) followers() int {
	return map[Target]int{Follower: 1, TwoFollowers: 2, LeaderAndFollower: 1, FollowerAndRelay: 1}[t]
}

func (t Target) relays() int {
	return map[Target]int{Relay: 1, TwoRelays: 2, TenthOfRelays: 1, FollowerAndRelay: 1}[t]
}

// Candidates are the nodes that no other fault has taken down. Leader is 0 while there is none.
type Candidates struct {
	Leader            wire.NodeID
	Followers, Relays []wire.NodeID
	Sites             map[wire.NodeID]int
}

// Choose draws the nodes that a fault is done to, with the leader first. It reports false if there are not enough.
func (t Target) Choose(from Candidates, random *rand.Rand) (chosen []wire.NodeID, found bool) {
	if t == LeadersZone || t == OtherZone {
		return from.zone(t == LeadersZone)
	}
	if t == TenthOfRelays {
		return draw(from.Relays, (len(from.Relays)+9)/10, random), len(from.Relays) > 0
	}
	followers := t.followers()
	if t == All {
		followers = len(from.Followers)
	}
	lacksLeader := t.includesLeader() && t != All && from.Leader == 0
	if lacksLeader || len(from.Followers) < followers || len(from.Relays) < t.relays() {
		return nil, false
	}
	if t.includesLeader() && from.Leader != 0 {
		chosen = append(chosen, from.Leader)
	}
	chosen = append(chosen, draw(from.Followers, followers, random)...)
	return append(chosen, draw(from.Relays, t.relays(), random)...), true
}

// zone is the nodes of the leader's site, or of another. That is never the first, which has the first load machine.
func (c Candidates) zone(leaders bool) (chosen []wire.NodeID, found bool) {
	all := slices.Concat([]wire.NodeID{c.Leader}, c.Followers, c.Relays)
	first := slices.IndexFunc(all, func(id wire.NodeID) bool { return leaders || c.Sites[id] != c.Sites[c.Leader] && c.Sites[id] != 0 })
	if c.Leader == 0 || c.Sites == nil || first < 0 {
		return nil, false
	}
	site := c.Sites[all[first]]
	return slices.DeleteFunc(all, func(id wire.NodeID) bool { return c.Sites[id] != site }), true
}

func draw(ids []wire.NodeID, count int, random *rand.Rand) []wire.NodeID {
	shuffled := slices.Clone(ids)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:count]
}

// Does reports whether any of the workload's faults has this action.
func (w *Workload) Does(action Action) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Do == action })
}

// RelaysNeeded is the least number of relays with which every fault can be done.
func (w *Workload) RelaysNeeded() (count int) {
	for _, f := range w.Faults {
		count = max(count, f.Target.relays())
	}
	return count
}
