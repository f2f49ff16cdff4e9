package main

// What the commands of a rescue compare, and what the archive keeps for them.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// seeds founds one survivor again and again, from the same image.
func seeds(c *cluster) {
	n, present, dead := c.ranked()[0], c.program, c.id
	segments := archived("archive", c.id, 4)
	c.kill(c.everyone()...)
	sh("sync -f %s", n.disk.mount)
	seedBy := func(name string) (id string) {
		out := c.mustCommand("force-restart", "--config", n.config(), "--seed", name, "--may-lose-acknowledged-appends")
		return newClusterID.FindStringSubmatch(out)[1]
	}
	ids := map[string]string{"stale.seed": seedBy("stale.seed"), "6.seed": seedBy("6.seed")}
	founds := func(want int, what, program, seed string, flags ...string) {
		defer images(n)()
		c.program, c.id = program, ids[seed]
		c.configure(n, c.plan.settings)
		out, code := c.command(time.Minute, "", append([]string{"found", "--config", n.config(), "--seed", seed}, flags...)...)
		c.note("found %s: exit %d: %s", what, code, out)
		c.probe("P107", code == want, "found exited with %d %s: %s", code, what, out)
		sh("rm -rf %s.used-* archive/.foundings/%s", seed, c.id)
	}
	founds(1, "as ae7ce19, with version 6", earlierProgram(thirdRelease), "6.seed")
	founds(1, "with an overtaken seed", present, "stale.seed")
	founds(0, "with version 6", present, "6.seed")
	c.plan.archive = false
	founds(1, "without the archive", present, "6.seed")
	founds(1, "without the archive, on trust", present, "6.seed", "--trust-unchecked")

	// The log has the hash of a segment that the archive lacks. That vouches for a whole copy, and for no part of one.
	c.plan.archive = true
	must(os.Remove(segments[1]))
	founds(0, "beside a missing segment", present, "6.seed")
	undo := images(n)
	c.fault("damage", n)
	own := filepath.Join(n.data(), filepath.Base(segments[1]))
	content, err := os.ReadFile(own)
	must(err)
	content[64] ^= 1 // In its first frame. Other bytes may be padding, or the stamp before a frame.
	must(os.WriteFile(own, content, 0))
	sh("sync -f %s", n.disk.mount)
	founds(1, "beside a missing segment, of which it has only a part", present, "6.seed")
	undo()

	c.id = dead
	c.configure(n, c.plan.settings)
	restore := c.takeOver(n.config(), "restored.seed")
	out, code := c.command(time.Minute, "", restore...)
	_, err = os.Stat("restored.seed")
	c.probe("P108", code == 1 && err != nil && strings.Contains(out, "DAMAGE"), "beside a hole, restore exited with %d: %s", code, out)
	out = c.mustCommand(append(restore, "--despite-damage")...)
	c.probe("P108", strings.Contains(out, "UNUSED"), "restore does not list the segments behind a hole: %s", out)
}

func startWithArchive(c *cluster, has bool) {
	c.plan.archive = has
	for _, n := range c.replicas() {
		c.configure(n, c.plan.settings)
	}
	if has {
		c.mustCommand("mark-archive", "--config", c.replicas()[0].config())
	}
	c.start(c.replicas()...)
}

// lastCopy leaves a frame only in an object of which the log has no record. That frame is given up, and archiving begins again.
func lastCopy(c *cluster) {
	_, value, _ := c.lone.entry(0)
	n, lost := c.replicas(), c.lone.Calls[0].Index
	c.powerOff(c.everyone()...)
	var earlier []func()
	for _, each := range n {
		earlier = append(earlier, images(each))
	}
	startWithArchive(c, true)
	var object string
	for least := 1; object == "" || !strings.Contains(contents(object), string(value)); least++ {
		object = archived("archive", c.id, least)[least-1]
	}
	c.kill(n...)
	both(earlier...)()
	sh("rm -rf archive/.anchors")
	before := contents(object)
	for _, each := range n {
		flip(c, each, value)
	}
	startWithArchive(c, false)
	log := c.connect("", 2*time.Second)
	defer log.Close()
	for began, out := c.now(), ""; strings.Count(out, "cannot find") < len(n); c.sleep(0.5, 0.5) {
		count(len(n), len(n), func(i int) bool { // A read finds the damage.
			return c.readNative(context.Background(), log, &Read{Who: "the gap", Node: n[i-1].id, Start: "index", From: lost, Until: lost + 1}, nil).Whole
		})
		if out, _ = c.command(20*time.Second, "", "status", "--addr", c.addr()); c.now() > began+time.Minute {
			panic(unstaged("the replicas do not say that they are stuck: " + out))
		}
	}
	c.mustCommand("give-up", "--addr", c.addr(), "--lose-acknowledged-appends")
	c.settle(n...)
	c.kill(n...)
	startWithArchive(c, true)
	tried := c.await(30*time.Second, n[:1], func(*node, *status) bool {
		return count(len(n), 1, func(i int) bool { return strings.Contains(contents(n[i-1].log()), "last copy") }) > 0
	})
	c.sleep(3, 3)
	if c.probe("P109", contents(object) == before, "%s had the last copy of a frame, and was changed", object) && !tried {
		panic(unstaged("no replica said that it left the object alone"))
	}
}

// bothStates makes the newest state differ under its plain name, as another replica's upload could.
func bothStates(c *cluster) {
	n, folder := c.ranked()[0], "archive/"+c.id
	var plain string
	for tries := 0; ; tries++ {
		states, _ := filepath.Glob(folder + "/*.state")
		plain = states[len(states)-1]
		var number int
		fmt.Sscanf(strings.TrimLeft(filepath.Base(plain), "0"), "%d", &number)
		if number > len(c.archivedEarlier) && len(archived("archive", c.id, 1)) > number+5 { // So the archived log records its hash.
			break
		} else if tries > 60 {
			panic(unstaged("no state was archived"))
		}
		c.command(20*time.Second, string(plainText[:1e6]), "append", "--addr", c.addr(), "--stream", "bulk")
		c.sleep(0.3, 0.3)
	}
	c.kill(c.everyone()...)
	copies, _ := filepath.Glob(plain + "-*")
	c.probe("P115", len(copies) > 0, "%s has no copy under its hash", plain)
	content, err := os.ReadFile(plain)
	must(err)
	at := bytes.Index(content, []byte("restarting"))
	if at < 0 {
		panic(unstaged("the state has no name to change"))
	}
	for k, b := range unseen {
		content[at+4+k] ^= b
	}
	must(os.WriteFile(plain, content, 0))
	out, code := c.command(time.Minute, "", c.takeOver(n.config(), "restored.seed")...)
	c.note("restore: %s", out)
	c.probe("P115", code == 0 && !bytes.Contains([]byte(contents("restored.seed")), content[at:at+10]), "restore exited with %d, or took the other state: %s", code, out)
}
