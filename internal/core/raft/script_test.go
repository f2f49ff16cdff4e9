package raft

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tideline/internal/check/golden"
	"tideline/internal/core/wire"
)

// TestScripts runs testdata/*.txt. A line is a comment, a command, or with an indent, what the command must print.
// The cluster settles after each command. In a status a log is its frames' terms, with a bar after the committed ones.
func TestScripts(t *testing.T) { golden.Run(t, runScript) }

func runScript(t *testing.T, script string) string {
	c := &cluster{t: t}
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, indent) {
			continue
		}
		c.output.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			c.command(words[0], words[1:])
			c.settle()
		}
	}
	return c.output.String()
}

// command carries out the commands that concern the whole cluster, and passes the rest to each node that they name.
func (c *cluster) command(verb string, args []string) {
	switch verb {
	case "cluster": // VOTERS [strict] [archive]
		if slices.Contains(args, "archive") {
			c.archived = map[wire.NodeID]wire.LogID{}
		}
		for id := range wire.NodeID(c.number(args[0])) {
			c.founders = c.founders.With(wire.Member{ID: id + 1})
		}
		founded := platter{hard: HardState{Standing: wire.Unproven}}
		for range c.founders.Members {
			c.machines = append(c.machines, &machine{
				id: wire.NodeID(len(c.machines) + 1), strict: slices.Contains(args, "strict"),
				disk: &fakeStorage{saved: founded}, image: founded,
			})
			c.start(c.machines[len(c.machines)-1])
		}
	case "newcomers": // NODE...: those of them that do not exist yet are founded, with these as the members.
		c.foundNewcomers(args)
	case "elect": // NODE: a first election, whose output would only repeat election_by_all.txt.
		c.quiet = true
		c.command("stand", args)
		c.settle()
		c.quiet = false
	case "partition": // NODE... | NODE...: a node that is not named is alone.
		for i, m := range slices.Concat(c.machines, c.ghosts) {
			m.side = -1 - i
		}
		for side, group := range strings.Split(strings.Join(args, " "), "|") {
			for _, name := range strings.Fields(group) {
				c.machine(name).side = side
			}
		}
	case "heal":
		for _, m := range slices.Concat(c.machines, c.ghosts) {
			m.side = 0
		}
	case "lose": // [BODY...]: these kinds, and no others.
		c.lost = args
	case "wait": // DURATION
		duration, err := time.ParseDuration(args[0])
		c.require(err)
		for end := c.now + duration; c.now < end; c.settle() {
			c.now = min(end, c.now+testHeartbeat/2)
		}
	case "gone": // LEADER NODE: its machine refuses connections.
		c.machine(args[0]).PeerGone(c.machine(args[1]).id)
	case "expect-loss": // The latest committed frame is about to be lost, by the one exception.
		c.committed = c.committed[:len(c.committed)-1]
		c.forked = true
	case "relay-claims": // TERM FRAMES: a relay tells every running node that its log ends there, with a proof of its own making.
		claim := wire.LogID{Term: wire.Term(c.number(args[0])), End: wire.Position(c.number(args[1]) * wire.BlockBytes)}
		c.visit(c.machines, claim, wire.ProofKey{1}.Prove(1, &wire.LogSummary{Last: claim, Commit: claim}))
	case "relay-copies": // NODE: a relay takes that node's committed log, with its proof.
		c.witnessed = c.machine(args[0]).Proofs.Latest()
	case "relay-visits": // NODE: it tells that node what it has.
		c.visit([]*machine{c.machine(args[0])}, c.witnessed.Commit(), c.witnessed)
	case "vouch": // NODE...: `tideline resume` names their present runs.
		var runs wire.Runs
		for _, name := range args {
			runs = append(runs, wire.Run{Node: c.machine(name).id, Incarnation: c.machine(name).config.Incarnation})
		}
		for _, name := range args {
			c.require(c.machine(name).Resume(runs))
		}
	case "status":
		c.status()
	case "add", "remove", "handover": // LEADER NODE [REPLACED] [may-fork]
		c.administer(verb, c.machine(args[0]), args[1:])
	default:
		for _, name := range args {
			c.commandNode(verb, c.machine(name))
		}
	}
}

func (c *cluster) foundNewcomers(names []string) {
	var members wire.Membership
	for _, name := range names {
		members = members.With(wire.Member{ID: wire.NodeID(c.number(name))})
	}
	for _, id := range members.Voters() {
		if int(id) > len(c.machines) {
			m := &machine{id: id, disk: new(fakeStorage), founders: &members}
			c.machines = append(c.machines, m)
			c.commandNode("found", m)
		}
	}
}

func (c *cluster) visit(machines []*machine, taken wire.LogID, proof wire.CommitProof) {
	visit := &wire.Visit{Self: wire.Member{ID: wire.FirstRelay}, Taken: wire.Tip{LogID: taken}, Proof: proof}
	for _, m := range machines {
		if m.Node != nil {
			m.inbox = append(m.inbox, &wire.Envelope{From: wire.FirstRelay, FromIncarnation: 1, To: m.id, Body: visit})
		}
	}
}

func (c *cluster) administer(verb string, leader *machine, args []string) {
	mayFork := args[len(args)-1] == "may-fork"
	if mayFork {
		args = args[:len(args)-1]
	}
	var err error
	switch id := wire.NodeID(c.number(args[0])); verb {
	case "add":
		member := wire.Member{ID: id}
		if len(args) > 1 {
			member.Replaces = wire.NodeID(c.number(args[1]))
		}
		if int(id) > len(c.machines) {
			c.machines = append(c.machines, &machine{id: id, disk: new(fakeStorage), strict: leader.strict})
		}
		err = leader.AddMember(member, mayFork)
	case "remove":
		c.removals++
		if err = leader.RemoveMember(id, mayFork, c.removals); errors.Is(err, errRollCall) { // Every client asks again.
			c.settle()
			err = leader.RemoveMember(id, mayFork, c.removals)
		}
	case "handover":
		err = leader.HandOver(id)
	}
	if errors.Is(err, ErrMayFork) {
		c.printf("refused: a former cluster could return")
	} else if err != nil {
		c.printf("refused: %v", err)
	}
}

func (c *cluster) commandNode(verb string, m *machine) {
	switch verb {
	case "stand":
		m.elector.standForTrial()
	case "propose":
		m.Propose([]wire.Command{&wire.OpenClient{}}, 0)
	case "read":
		m.ticket, m.ticketOwed = m.BeginRead(), len(c.committed)
	case "pause", "resume": // Envelopes wait for a paused node.
		m.paused = verb == "pause"
	case "stall", "unstall": // The disk.
		m.disk.stalled = verb == "stall"
	case "cram", "uncram": // The disk has no room, until it restarts.
		m.disk.full = verb == "cram"
	case "gap", "fill":
		m.hasGap = verb == "gap"
	case "deafen": // It hears no peer statuses, so as a leader it does not learn that it is distrusted.
		c.deaf = m.id
	case "strict": // From its next start.
		m.strict = true
	case "lenient": // From its next start.
		m.strict = false
	case "kill":
		m.Node = nil
	case "start": // Also restarts.
		c.start(m)
	case "image":
		m.image, m.imagedAnchor = m.disk.saved, m.anchor
	case "rollback": // Restarts from the image.
		m.disk.saved, m.anchor, m.damaged = m.image, m.imagedAnchor, true
		c.start(m)
	case "damage": // Restarts without its last frame, and knows where its log had ended.
		m.disk.saved.damage()
		m.damaged = true
		c.start(m)
	case "wipe": // Restarts empty.
		m.disk.saved, m.damaged = platter{}, true
		m.key = wire.ProofKeys{}
		c.start(m)
	case "rebuild", "clone", "replace": // An empty machine or a copy takes its address, while the old one runs on under a name such as old3.
		ghost := *m
		c.ghosts = append(c.ghosts, &ghost)
		if ghost.Node != nil {
			ghost.board = &ghost.notices
		}
		*m = machine{id: m.id, disk: new(fakeStorage), strict: m.strict, side: m.side, predecessors: m.predecessors}
		if verb == "clone" {
			m.image, m.key = ghost.disk.saved, ghost.key
		} else if verb == "replace" { // The other two keep the old anchor's ID, so only their runs tell them apart.
			m.predecessors++
		}
		c.commandNode("rollback", m)
	case "found": // Restarts empty, as a founder.
		m.disk.saved, m.damaged = platter{hard: HardState{Standing: wire.Unproven}}, true
		m.key = wire.ProofKeys{}
		c.start(m)
	default:
		c.t.Fatalf("unknown command %q", verb)
	}
}

func (c *cluster) machine(name string) *machine {
	if id, isGhost := strings.CutPrefix(name, "old"); isGhost {
		return c.ghosts[slices.IndexFunc(c.ghosts, func(m *machine) bool { return int(m.id) == c.number(id) })]
	}
	return c.machines[c.number(name)-1]
}

func (c *cluster) number(word string) int {
	number, err := strconv.Atoi(word)
	c.require(err)
	return number
}

func (c *cluster) require(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}
