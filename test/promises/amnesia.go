package main

// Votes, requests and programs that go back.

import (
	"bufio"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"
)

// anchoredVotes leaves three voters in a quiet log, of which two have a hung anchor. They must elect nobody.
func anchoredVotes(c *cluster) {
	defer c.span("void", 0, "")()
	c.clients.hushed.Store(true)
	defer c.clients.hushed.Store(false)
	for range 3 {
		c.kill(c.relay())
		c.sleep(3, 3)
		n := c.ranked()
		term := n[0].status.Load().Term
		c.fault("hung anchor", n[3:]...)
		hold := func(held int) { n[3].system.say("hold", held); n[4].system.say("hold", held) }
		hold(1)
		c.kill(n[:2]...)
		var says []func(string, Time) bool
		for _, each := range n[2:] {
			says = append(says, listen(c, each))
		}
		c.sleep(5, 5)
		for i, said := range says {
			c.probe("P120", !said("election.won", 10*time.Millisecond), "after term %d, node %v was elected by votes that no anchor could have", term, n[2+i])
		}
		hold(0)
		c.settle(n[2:]...)
		c.start(c.everyone()...)
		c.settle()
	}
}

// keeper serves snapshots of a process's memory, and is spoken to as a disk is.
func keeper(pid int, verb string) *disk {
	process := exec.Command("/proc/self/exe", verb, strconv.Itoa(pid))
	process.Stderr = os.Stderr
	in, err := process.StdinPipe()
	must(err)
	out, err := process.StdoutPipe()
	must(err)
	must(process.Start())
	go process.Wait()
	return &disk{in: in, out: bufio.NewReader(out)}
}

// forget reverts a process that has no files to just before it sent an append, and has it send another. Every disk hangs meanwhile,
// so that the answer to the first comes late. The connections are kept, since such an answer can fit a reverted one.
// It fails if the process has opened or closed anything.
func forget(c *cluster, n *node, send func()) bool {
	pid := n.process.Process.Pid
	memory := keeper(pid, "connected-memory")
	defer memory.in.Close()
	memory.say("prepare")
	thaw := halt(c, n)
	memory.say("save")
	files := openFiles(pid)
	for _, replica := range c.replicas() {
		defer c.hangDisk(replica)()
	}
	thaw()
	send()
	time.Sleep(100 * time.Millisecond)
	if thaw = halt(c, n); openFiles(pid) != files {
		thaw()
		return false
	}
	c.fault("revert with memory", n)
	memory.say("restore")
	memory.say("rewind")
	thaw()
	send()
	time.Sleep(100 * time.Millisecond)
	return true
}

func revertedGateway(c *cluster) {
	defer c.span("void", 0, "")()
	g, reverts := newGateway(c, 0), 0
	c.clients.hushed.Store(true)
	defer c.clients.hushed.Store(false)
	for tries := 0; tries < 8 && reverts < 3; tries++ {
		c.start(g)
		webs := []*web{c.web(), c.web()}
		for _, web := range webs { // So that their connections are open.
			c.sleep(1, 1)
			web.append(g, c.newAppend("probe", 10, "s1"), 5*time.Second)
		}
		code, _ := webs[0].json(g, 5*time.Second, "GET", "/v1/read?limit=1&timeout=100ms&stale", nil, new(any))
		c.probe("P138", code == 503, "a read at a gateway got status %d", code)
		var calls sync.WaitGroup
		if forget(c, g, func() {
			web := webs[0]
			webs = webs[1:]
			calls.Go(func() { c.note("%v", web.append(g, c.newAppend("reverted", 10, "s1"), 4*time.Second)) })
		}) {
			reverts++
		}
		calls.Wait()
		c.kill(g)
	}
	if reverts == 0 {
		panic(unstaged("no snapshot lasted"))
	}
}

// revertedClient reverts "tideline append". If that exits with 0, it says that its last line is saved.
func revertedClient(c *cluster) {
	defer c.span("void", 0, "")()
	c.clients.hushed.Store(true)
	defer c.clients.hushed.Store(false)
	reverts := 0
	for tries := 0; tries < 8 && reverts < 3; tries++ {
		var out strings.Builder
		writer := &node{id: -1, process: exec.Command(c.program, "append", "--addr", c.addr(), "--stream", "s1", "--timeout", "10s")}
		writer.process.Stdout, writer.process.Stderr = &out, &out
		in, err := writer.process.StdinPipe()
		must(err)
		must(writer.process.Start())
		var last *Call
		send := func() {
			add := c.newAppend("reverted", 10, "s1")
			add.Stamp, last = 0, c.call(add, "command", 0, 0)
			_, value, _ := add.entry(0)
			in.Write(append(value, '\n'))
		}
		send()
		c.sleep(1.5, 1.5)
		if forget(c, writer, send) {
			reverts++
		}
		in.Close()
		limit := time.AfterFunc(15*time.Second, func() { writer.process.Process.Kill() })
		if writer.process.Wait() == nil {
			printed := strings.Fields(out.String())
			last.Outcome = Saved
			last.Index, err = strconv.ParseInt(printed[len(printed)-1], 10, 64)
			must(err)
		}
		limit.Stop()
		c.note("%v: %s", c.ended(last), out.String())
	}
	if reverts == 0 {
		panic(unstaged("no snapshot lasted"))
	}
}
