package main

// The faults of power, links and disks, and the changes of members.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// powerOff stops the disks, the network and the processes, and loses what the disks had not flushed.
func (c *cluster) powerOff(nodes ...*node) {
	c.fault("power loss", nodes...)
	var rules []string
	for _, n := range nodes {
		rules = append(rules, "prerouting ip saddr "+n.ip, "prerouting ip daddr "+n.ip)
	}
	mend := c.unsound("power", nodes...)
	for _, n := range nodes {
		for _, d := range n.disks() {
			d.say("hold", 1)
		}
	}
	for i, n := range nodes {
		n.plug = c.rule(false, rules[2*i:2*i+2]...)
	}
	c.applyRules()
	c.signal(syscall.SIGKILL, nodes)
	mend()
	images := map[*disk]uint64{}
	for _, n := range nodes {
		for _, d := range n.disks() {
			images[d] = d.name()
			c.note("node %v lost %d unflushed blocks", n, d.say("cut", d.current, images[d], c.random.Uint64()))
			d.say("hold", 0)
			d.say("fail", 0)
		}
	}
	for _, n := range nodes {
		<-n.exited
		n.loseMemory()
		for _, d := range n.disks() {
			d.check(images[d])
			d.use(images[d])
		}
	}
}

// marksDir is where the replicas keep their memory marks. Each round mounts its own.
const marksDir = "/run/tideline"

// loseMemory makes a stopped node's next start a reboot.
func (n *node) loseMemory() {
	sh("rm -f %s/tideline-mark-????????????????-%d-*", marksDir, n.id)
}

// rule drops the packets that match. Each is a chain's name and a match.
func (c *cluster) rule(apply bool, matches ...string) (undo func()) {
	var text string
	for _, match := range matches {
		text += "add rule inet faults " + match + " drop\n"
	}
	c.lock.Lock()
	c.rules[&text] = true
	if c.lock.Unlock(); apply {
		c.applyRules()
	}
	return func() {
		c.lock.Lock()
		delete(c.rules, &text)
		c.lock.Unlock()
		c.applyRules()
	}
}

var applying sync.Mutex

func (c *cluster) applyRules() {
	applying.Lock()
	defer applying.Unlock()
	script := "add table inet faults\nflush table inet faults\n"
	for _, chain := range []string{"prerouting", "forward", "input", "output"} {
		script += fmt.Sprintf("add chain inet faults %[1]s { type filter hook %[1]s priority 0; }\n", chain)
	}
	c.lock.Lock()
	for text := range c.rules {
		script += *text
	}
	c.lock.Unlock()
	sh("nft -f - <<'END'\n%sEND", script)
}

func ips(nodes []*node) string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.ip)
	}
	return "{ " + strings.Join(list, ", ") + " }"
}

func between(from, to []*node) string {
	return "forward ip saddr " + ips(from) + " ip daddr " + ips(to)
}

// cut applies rules that leave the victims unsound.
func (c *cluster) cut(kind string, victims []*node, matches ...string) (heal func()) {
	c.fault(kind, victims...)
	mend := c.unsound(kind, victims...)
	return both(c.rule(true, matches...), mend, func() { c.note("healed %v", victims) })
}

// isolate parts some nodes from the others. Clients still reach both sides.
func (c *cluster) isolate(nodes ...*node) func() {
	rest := without(c.everyone(), nodes...)
	return c.cut("two-way cut", nodes, between(nodes, rest), between(rest, nodes))
}

func (c *cluster) mute(nodes ...*node) func() {
	return c.cut("one-way cut", nodes, between(nodes, without(c.everyone(), nodes...)))
}

func (c *cluster) deafen(nodes ...*node) func() {
	return c.cut("one-way cut", nodes, between(without(c.everyone(), nodes...), nodes))
}

// blackHole drops the large packets that a node sends to its peers, as a wrong MTU does.
func (c *cluster) blackHole(n *node) func() {
	return c.cut("broken outgoing link", []*node{n}, "forward ip saddr "+n.ip+" meta length gt 1200")
}

// hide lets clients' requests reach a node, and drops its answers.
func (c *cluster) hide(n *node) func() {
	return c.cut("cut from clients", []*node{n}, "input ip saddr "+n.ip)
}

func (c *cluster) lossy(n *node) func() {
	return c.cut("packet loss", []*node{n}, "forward ip saddr "+n.ip+" numgen random mod 100 lt 20", "forward ip daddr "+n.ip+" numgen random mod 100 lt 20")
}

// throttle slows what a node sends, and if asked what it receives too.
func (c *cluster) throttle(n *node, rate string, inbound bool) func() {
	c.fault("slow link", n)
	mend := c.unsound("slow link", n)
	devices := []string{fmt.Sprintf("-n n%d qdisc %%s dev eth0 root", n.slot)}
	if inbound {
		devices = append(devices, fmt.Sprintf("qdisc %%s dev v%d root", n.slot))
	}
	for _, device := range devices {
		sh("tc "+device+" tbf rate %s burst 32k latency 30ms", "add", rate)
	}
	return func() {
		for _, device := range devices {
			sh("tc "+device, "del")
		}
		mend()
		c.note("link of %v mended", n)
	}
}

func (c *cluster) slowDisk(n *node, flush Time) func() {
	c.fault("slow disk", n)
	mend := c.unsound("slow disk", n)
	n.disk.say("latency", int64(flush))
	return func() { n.disk.say("latency", int64(2*time.Millisecond)); mend(); c.note("disk of %v mended", n) }
}

func (c *cluster) hangDisk(n *node) func() {
	c.fault("hung disk", n)
	mend := c.unsound("hung disk", n)
	n.disk.say("hold", 1)
	return func() { n.disk.say("hold", 0); mend(); c.note("disk of %v mended", n) }
}

// failFlushes has a disk report errors for a moment. The node may stop, and its machine is then restarted.
func (c *cluster) failFlushes(n *node) {
	c.fault("failed flushes", n)
	defer c.unsound("failed flushes", n)()
	n.mayExit.Store(true)
	n.disk.say("fail", 1)
	c.sleep(0.05, 1)
	c.powerOff(n)
	c.start(n)
}

func (d *disk) fill() {
	sh(`cd %s; for size in 256M 16M 1M 64K 4K; do while fallocate -l $size $(mktemp ballast.XXXXXXXX) 2>/dev/null; do :; done; done`, d.mount)
}

// fill takes all the free room of some disks.
func (c *cluster) fill(nodes ...*node) func() {
	c.fault("full disk", nodes...)
	mend := c.unsound("full disk", nodes...)
	for _, n := range nodes {
		n.disk.fill()
	}
	return func() {
		for _, n := range nodes {
			sh("rm %s/ballast.*; sync -f %[1]s", n.disk.mount)
		}
		mend()
		c.note("room made on %v", nodes)
	}
}

// A harm is prepared while its node runs, and done while it is down. It leaves a disk that is not intact.
type harm func(c *cluster, n *node) (do func())

func wipe(c *cluster, n *node) func() {
	return func() { c.fault("wipe", n); n.disk.use(n.disk.blank()) }
}

// rollback puts back an image of the data disk. That is the whole machine, unless the round has a second device.
func rollback(c *cluster, n *node) func() {
	old := n.disk.snapshot()
	return func() { c.fault("block rollback", n); n.loseMemory(); n.disk.use(old) }
}

// oldCopy puts back a backup that was made file by file, from a snapshot.
func oldCopy(c *cluster, n *node) func() {
	old := n.disk.snapshot()
	return func() {
		c.fault("old copy of the files", n)
		sh("mkdir -p %[1]s.old; mount -o loop %[2]s/%[3]d %[1]s.old; rm -rf %[4]s; cp -a --sparse=always %[1]s.old/data %[4]s; umount %[1]s.old; sync -f %[4]s",
			n.disk.mount, n.disk.device, old, n.data())
		time.AfterFunc(2*time.Second, func() { n.disk.say("drop", old) })
	}
}

// damage changes a few bytes that hold something, in any of the node's files.
func damage(c *cluster, n *node) func() {
	return func() {
		c.fault("damage", n)
		paths, _ := filepath.Glob(n.data() + "/*")
		for done, tries := 0, 0; done < 4 && tries < 2000 && len(paths) > 0; tries++ {
			file, err := os.OpenFile(paths[c.random.IntN(len(paths))], os.O_RDWR, 0)
			if err != nil {
				continue
			}
			info, _ := file.Stat()
			at, b := c.random.Int64N(info.Size()+1), []byte{0}
			if file.ReadAt(b, at); b[0] != 0 {
				file.WriteAt([]byte{b[0] ^ 0x10}, at)
				file.Sync()
				c.note("changed byte %d of %s", at, info.Name())
				done++
			}
			file.Close()
		}
	}
}

// ruin kills some nodes, harms their disks, and waits until they have rebuilt themselves.
func (c *cluster) ruin(how harm, meanwhile func(), nodes ...*node) {
	var harms []func()
	for _, n := range nodes {
		harms = append(harms, how(c, n))
	}
	c.sleep(1.5, 2.5)
	defer c.unsound("disk not intact", nodes...)()
	c.kill(nodes...)
	both(harms...)()
	c.start(nodes...)
	meanwhile()
	c.settle(nodes...)
}

func (c *cluster) handover(to *node) {
	c.fault("handover", to)
	if out, code := c.command(20*time.Second, "", "handover", "--addr", c.addr(), "--to", to.String(), "--timeout", "4s"); code != 0 {
		c.note("handover: exit %d: %s", code, out)
	}
}

// change runs "tideline member", and repeats it as the documents allow.
func (c *cluster) change(meanwhile func(), args ...string) {
	var out string
	code, done := -1, make(chan struct{})
	args = slices.Concat([]string{"member"}, args, []string{"--addr", c.addr()})
	go func() {
		defer close(done)
		for deadline := c.now() + time.Minute; code != 0 && c.now() < deadline; time.Sleep(100 * time.Millisecond) {
			out, code = c.command(deadline-c.now(), "", args...)
		}
	}()
	meanwhile()
	if <-done; !c.probe("P26", code == 0, "%v did not finish in a minute: %s", args, out) {
		panic(unstaged(""))
	}
}

// recruit starts a new machine, and gives what to call once it is a voter.
func (c *cluster) recruit() (n *node, joined func()) {
	sound := c.span("unsound", c.lastID+1, "joining")
	n = c.newNode(c.lastID + 1)
	c.configure(n, c.plan.settings)
	c.start(n)
	go c.watch(n)
	c.clients.readAt(n)
	return n, func() { c.settle(n); sound(); n.voter.Store(true) }
}

func (c *cluster) add() {
	c.fault("member changed")
	n, joined := c.recruit()
	c.change(nothing, "add", "--config", n.config())
	joined()
}

func (c *cluster) remove(old *node) {
	c.dismiss(old, func() { c.change(nothing, "remove", old.String()) })
}

func (c *cluster) replace(old *node, meanwhile func()) {
	c.dismiss(old, func() {
		n, joined := c.recruit()
		c.change(meanwhile, "replace", old.String(), "--config", n.config())
		joined()
	})
}

func (c *cluster) dismiss(old *node, how func()) {
	c.fault("member changed", old)
	c.unsound("leaving", old)
	old.mayExit.Store(true)
	how()
	c.lock.Lock()
	c.nodes = without(c.nodes, old)
	c.lock.Unlock()
	c.sleep(1, 2) // It may still be running, and its readers go on asking.
	old.retire()
	c.signal(syscall.SIGKILL, []*node{old})
	<-old.exited
	old.disk.use(old.disk.blank())
}

// sleep waits for between so many seconds.
func (c *cluster) sleep(least, most float64) {
	time.Sleep(Time((least + c.random.Float64()*(most-least)) * float64(time.Second)))
}
