package test

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// join starts a new replica, and has the member command bring it in with these first arguments.
func (c cluster) join(arguments ...string) *local.Node {
	c.t.Helper()
	node, err := c.AddNode()
	must(c.t, err)
	c.start(node)
	c.command("", append(append([]string{"member"}, arguments...), "--config", node.ConfigPath)...).done()
	return node
}

func (c cluster) hasVoters(want ...*local.Node) {
	c.t.Helper()
	voters := wire.Membership{Members: c.status(c.leader()).Members}.Voters()
	if len(voters) != len(want) || slices.ContainsFunc(want, func(n *local.Node) bool { return !slices.Contains(voters, n.ID()) }) {
		c.t.Fatalf("the voters are %v, not %v", voters, want)
	}
}

func TestAddAMemberAndRemoveTheLeader(t *testing.T) {
	load := startCluster(t, retainLittle).startLoad()
	load.drops(0)
	load.join("add")
	load.hasVoters(load.Nodes()...)
	load.resumes()
	nodes := load.roles()
	load.command("", "member", "remove", idOf(nodes[0])).done()
	load.resumes()
	must(t, nodes[0].Wait(patient(t)))
	load.hasVoters(nodes[1:]...)
	load.audit()
}

// In the end nothing listens at any address that the load's clients were given.
func TestReplaceEveryMember(t *testing.T) {
	load := startCluster(t).startLoad()
	founders := load.roles()
	founders[4].Kill()
	var successors []*local.Node
	for _, old := range founders {
		successors = append(successors, load.join("replace", idOf(old)))
		load.resumes()
		if old.Running() {
			must(t, old.Wait(patient(t)))
		}
	}
	load.hasVoters(successors...)
	load.audit()
}

// The second successor's config lists a replica that is gone, and there is no other voter to speak for the one that is left.
func TestASoleVoterIsReplacedTwice(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	voter := c.Nodes()[0]
	for range 2 {
		successor := c.join("replace", idOf(voter))
		must(t, voter.Wait(patient(t)))
		voter = successor
	}
	c.hasVoters(voter)
}

func TestChangeThatWouldLoseTheMajorityIsRefused(t *testing.T) {
	load := startCluster(t).startLoad()
	nodes := load.roles()
	kill(nodes[3:]...)
	load.flows()
	for _, needed := range nodes[:2] {
		load.command("", "member", "remove", idOf(needed)).fails(3, "no majority")
	}
	load.hasVoters(nodes...)
	load.command("", "member", "remove", idOf(nodes[4])).done()
	load.resumes()
	load.audit()
}

// A reader can stay on one replica, asking nothing, until that is the last that it has heard of.
func TestQuietConnectionHearsOfNewMembers(t *testing.T) {
	c := startCluster(t)
	connection, err := net.Dial("tcp", c.roles()[1].Config.Addr)
	must(t, err)
	defer connection.Close()
	must(t, connection.SetDeadline(time.Now().Add(localtest.Patience)))
	must(t, socket.Write(connection, &wire.Hello{Version: wire.ProtocolVersion}))
	reader := socket.NewReader(connection, nil)
	members := func() int {
		message, err := reader.Next()
		must(t, err)
		return len(message.(*wire.Welcome).Members)
	}
	before := members()
	c.join("add")
	if after := members(); before != 5 || after != 6 {
		t.Errorf("it was told of %d members, and then of %d", before, after)
	}
}

// The request waits out the election, and then finds a leader whose voters have not yet been admitted.
func TestAddAMemberDuringAnElectionByAll(t *testing.T) {
	c := startCluster(t)
	founders := c.Nodes()
	node, err := c.AddNode()
	must(t, err)
	log := c.client(client.Config{Timeout: localtest.Patience})
	kill(founders...)
	added := make(chan error, 1)
	go func() {
		added <- log.AddMember(t.Context(), client.Member{ID: int(node.ID()), Addr: node.Config.Addr, Peer: node.Config.Peer})
	}()
	c.start(founders...)
	must(t, <-added)
}

func TestStatusGivesTheAddressOfAMemberThatHasMoved(t *testing.T) {
	c := startCluster(t)
	c.appendLines(1, 3).done()
	c.Kill()
	moved := &c.Node(2).Config
	moved.Addr = strings.Replace(moved.Addr, "127.0.0.1", "localhost", 1)
	for _, node := range c.Nodes() {
		node.Config.Members[1].Addr = moved.Addr
		must(t, node.Config.Save(node.ConfigPath))
	}
	c.start(c.Nodes()...)
	c.appendLines(4, 6).done()
	eventually(t, "status names "+moved.Addr, func() bool { return strings.Contains(c.command("", "status").out, moved.Addr) })
}

// The client is from before the move, and nothing answers at the old addresses.
func TestAClientFindsAMemberAtItsNewPorts(t *testing.T) {
	c := startCluster(t)
	c.appendLines(1, 3).done()
	log, founders, moved := c.client(client.Config{Timeout: time.Second}), c.Nodes(), c.Node(2)
	isFound := func() bool { _, err := log.ReplicaStatus(t.Context(), 2); return err == nil }
	eventually(t, "the client finds it", isFound)
	spare, err := c.AddNode()
	must(t, err)
	kill(founders...)
	moved.Config.Member = spare.Config.Member
	moved.Config.ID = 2
	for _, node := range founders {
		node.Config.Members[1] = moved.Config.Member
		must(t, node.Config.Save(node.ConfigPath))
	}
	c.start(founders...)
	for _, node := range founders {
		until(t, node, "has the new addresses", func(s *wire.Status) bool { return slices.Contains(s.Members, moved.Config.Wire()) })
	}
	eventually(t, "the client finds it again", isFound)
	c.appendLines(4, 6).done()
	c.hasLines(6)
}
