package main

// Other versions of the program, and a rescue from two survivors.

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const firstRelease, secondRelease, thirdRelease, fourthRelease = "a6f969f", "373dcb2", "ae7ce19", "c9658bc"

func earlierProgram(commit string) string { return os.Getenv("EARLIER") + "/tideline-" + commit }

func beginWith(c *cluster, commit string) {
	c.upgraded = make(chan struct{})
	c.program = earlierProgram(commit)
}

func install(c *cluster, program string, nodes ...*node) {
	for _, n := range nodes {
		n.program = program
		c.configure(n, c.plan.settings)
	}
}

// upgrade cuts the power under load, so that the new program finds torn tails, and retries of appends that the earlier one
// saved. It comes to three replicas first. The directories have dropped segments, and the archive has them.
func upgrade(c *cluster) {
	present := os.Getenv("TIDELINE")
	admit := sync.OnceFunc(both(func() { close(c.upgraded) }, c.span("void", 0, "")))
	defer admit()
	c.during(c.down(c.ranked()[0]), c.short)
	for i, web := 0, c.web(); i < 40; i++ {
		web.append(c.ranked()[0], c.newAppend("filler", 1e6, "bulk"), 5*time.Second)
	}
	if !c.await(20*time.Second, c.replicas(), func(_ *node, s *status) bool { return s.FirstLocal > 0 }) {
		panic(unstaged("no segment was dropped"))
	}
	n := c.ranked()
	if c.fault("upgrade"); c.plan.earlier == firstRelease {
		c.clients.hushed.Store(true)
		c.sleep(4, 4)
	}
	c.powerOff(c.everyone()...)
	c.archivedEarlier = archived("archive", c.id, 1)
	install(c, present, n[2:]...)
	must(exec.Command(present, "mark-archive", "--config", n[2].config()).Run()) // The first release left no marker.
	late := append(n[:2:2], c.relay())
	mend := c.unsound("not upgraded", late...)
	c.start(c.everyone()...)
	c.clients.hushed.Store(false)
	c.long()
	c.probe("P54", !c.await(time.Second, n[:1], func(_ *node, s *status) bool { return s.Leader != 0 }), "a peer of another version found a leader")
	c.probe("P54", namesAVersion(contents(n[0].log())+contents(n[2].log())), "neither of two peers of different versions said so")
	for _, old := range late {
		c.stop(old)
		install(c, present, old)
		c.start(old)
	}
	c.settle()
	mend()
	c.program = present
	admit()
	c.inTurn(
		func(n []*node) { c.ruin(wipe, c.flood, n[0], c.relay()) },
		func(n []*node) { c.powerOff(n...); c.start(n...); c.long() },
	)
}

// orderlyUpgrade follows the runbook under load.
func orderlyUpgrade(c *cluster) {
	present := os.Getenv("TIDELINE")
	c.flood()
	c.fault("upgrade")
	resume := sync.OnceFunc(both(func() { close(c.upgraded) }, c.span("void", 0, "")))
	defer resume()
	record(c.History, &c.Spans, &Span{Kind: "void", To: c.now()}) // The Go clients have yet to begin.
	for _, n := range c.everyone() {
		c.stop(n)
	}
	c.program = present
	install(c, present, c.everyone()...)
	c.start(c.everyone()...)
	c.settle()
	resume()
	c.inTurn(
		func(n []*node) { c.ruin(wipe, c.flood, n[0], c.relay()) },
		func(n []*node) { c.powerOff(n...); c.start(n...); c.long() },
	)
}

var namesAVersion = regexp.MustCompile(`(?i)version \d+|protocol \d+`).MatchString

func fingerprint(dir string) string {
	out, err := exec.Command("sh", "-c", `cd "$0" && cksum *`, dir).Output()
	must(err)
	return string(out)
}

// refuses starts a stopped node, and reports whether it exits. If it does, it must say why and have changed nothing.
func (c *cluster) refuses(n *node, what string, isClear func(string) bool) bool {
	before := fingerprint(n.data())
	c.start(n)
	n.mayExit.Store(true)
	select {
	case <-n.exited:
	case <-time.After(4 * time.Second):
		c.kill(n)
		return false
	}
	said := lastWords(n.log())
	c.note("%s: %s", what, said)
	c.probe("P54", n.process.ProcessState.ExitCode() == 1 && isClear(said), "%s was refused with %v: %s", what, n.process.ProcessState, said)
	c.probe("P54", fingerprint(n.data()) == before, "%s was changed by its refusal", what)
	return true
}

// rewriteManifests changes each copy, and makes its CRC right again.
func rewriteManifests(n *node, change func(block []byte)) (undo func()) {
	path := n.data() + "/manifest"
	original, err := os.ReadFile(path)
	must(err)
	changed := bytes.Clone(original)
	for block := range slices.Chunk(changed, blockBytes) {
		if bytes.HasPrefix(block, []byte("TIDELINE")) {
			change(block)
			copy(block[8:], checksum(block[12:le.Uint32(block[16:])]))
		}
	}
	must(os.WriteFile(path, changed, 0))
	return func() { must(os.WriteFile(path, original, 0)) }
}

func otherVersions(c *cluster) {
	n := c.ranked()[1]
	conn, err := net.DialTimeout("tcp", n.native(), time.Second)
	must(err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	conn.Write(framed([]byte{tagHello, 99, 0}))
	answer, _ := io.ReadAll(conn)
	c.probe("P54", namesAVersion(string(answer)), "a client of version 99 was told %q", answer)

	c.stop(n)
	undo := rewriteManifests(n, func(block []byte) { le.PutUint32(block[12:], 99) })
	c.probe("P54", c.refuses(n, "a directory of version 99", namesAVersion), "node %v served from a directory of version 99", n)
	undo()
	undo = rewriteManifests(n, func(block []byte) { le.PutUint32(block[16:], le.Uint32(block[16:])+40) })
	namesTheManifest := func(said string) bool { return strings.Contains(said, "manifest") }
	c.probe("P54", c.refuses(n, "a manifest with more fields", namesTheManifest), "node %v served from a manifest that it cannot parse", n)
	undo()

	// An earlier program of another format must refuse the directory. Whatever it does, the present one goes on.
	install(c, earlierProgram(c.plan.earlier), n)
	refused := c.refuses(n, "an upgraded directory, at the earlier program,", namesAVersion)
	c.probe("P54", refused || c.plan.earlier != firstRelease, "%s served from an upgraded directory", firstRelease)
	if c.plan.earlier == secondRelease {
		c.probe("P72", refused, "%s served from an upgraded directory", c.plan.earlier)
	}
	install(c, c.program, n)
	c.start(n)
	c.settle()
	out, code := c.command(time.Minute, "", "verify", "--addr", c.addr())
	c.probe("P54", code == 0, "after going back and forth, verify exited with %d: %s", code, out)
	editedArchive(c)
}

// twoSurvivors damages each in another of the latest entries. There is no archive, so neither is enough alone.
func twoSurvivors(c *cluster) {
	n := c.shuffled()
	c.kill(c.everyone()...)
	var values [][]byte
	for _, seen := range slices.Backward(c.Final) {
		if a := c.Appends[seen.Append]; a.Writer == "http-steady-0" && seen.Part == 0 && len(values) < 10 {
			_, value, _ := a.entry(0)
			values = append(values, value)
		}
	}
	if len(values) < 10 {
		panic(unstaged("the log has too little to damage"))
	}
	flip(c, n[0], values[9])
	flip(c, n[1], values[0])
	both(wipe(c, n[2]), wipe(c, n[3]))()
	ghost := n[4] // It was taken for lost, and is no member of the new cluster.
	c.lock.Lock()
	c.nodes = without(c.nodes, ghost)
	c.lock.Unlock()
	c.configure(n[0], c.plan.settings)

	rescue := []string{"force-restart", "--config", n[0].config(), "--seed", "forced.seed", "--may-lose-acknowledged-appends"}
	before := fingerprint(n[0].data())
	out, code := c.command(30*time.Second, "", rescue...)
	_, err := os.Stat("forced.seed")
	if !c.probe("P53", code != 0 && err != nil && strings.Contains(out, "DAMAGE"), "from one damaged survivor, force-restart exited with %d: %s", code, out) {
		os.Remove("forced.seed")
	}
	c.probe("P53", fingerprint(n[0].data()) == before, "force-restart changed the survivor")
	kept := reseed(c, append(rescue, "--with", n[1].data())...)
	c.probe("P53", kept >= c.finalEnd(), "two survivors held %d entries between them, and the rescue kept %d", c.finalEnd(), kept)

	c.start(ghost)
	ghost.mayExit.Store(true)
	select {
	case <-ghost.exited:
		c.note("the dead cluster's replica: %s", lastWords(ghost.log()))
	case <-time.After(15 * time.Second):
	}
	c.probe("P53", !ghost.running(), "the dead cluster's replica %v went on beside the new cluster", ghost)
	c.probe("P53", c.await(5*time.Second, c.replicas(), c.fit), "the new cluster did not go on: %s", c.describe(c.replicas()))
}
