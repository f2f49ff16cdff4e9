package main

// The nodes and their network. Each node has a network namespace, routed through the recorder's own.

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tideline/client"
)

const relayID, firstGatewayID = 1001, 9001

type node struct {
	id, slot int
	ip       string
	doors    client.Member // Its addresses, if they are not the usual ports at its IP.
	disk     *disk
	system   *disk           // A second device for the mark of progress, if the round gives it one.
	archive  string          // Where it is told that the archive is.
	gone     context.Context // Ends when it is no longer a member.
	retire   func()

	program string // The one that it starts with.
	process *exec.Cmd
	exited  chan struct{}
	mayExit atomic.Bool
	voter   atomic.Bool // It has joined, if it was not a founder.
	revive  func()      // Closes the span in which it is down.
	plug    func()      // Gives it back its network after a power cut.
	status  atomic.Pointer[status]
}

type status struct {
	at          Time
	Cluster     string
	Role        string
	Standing    string
	Term        uint64
	Leader      int
	Missing     uint64 `json:"missing_bytes"`
	FirstLocal  uint64 `json:"first_local_segment"`
	DiskFull    bool   `json:"disk_full"`
	Unconfirmed uint64 `json:"unconfirmed_resumes"`
	Archive     struct {
		Lag int `json:"lag_seconds"`
	}
	Waiting struct {
		Cause     string
		Resumable bool
	}
}

func (n *node) String() string { return fmt.Sprint(n.id) }
func (n *node) native() string { return cmp.Or(n.doors.Addr, n.ip+":7100") }
func (n *node) kafka() string  { return cmp.Or(n.doors.Kafka, n.ip+":7140") }
func (n *node) http() string   { return cmp.Or(n.doors.HTTP, n.ip+":7160") }
func (n *node) data() string   { return n.disk.mount + "/data" }
func (n *node) config() string { return fmt.Sprintf("setup/node-%d.toml", n.slot) }
func (n *node) log() string    { return fmt.Sprintf("logs/node-%d.log", n.slot) }

func (n *node) running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return n.exited != nil
	}
}

type cluster struct {
	*History
	plan   *round
	random *rand.Rand
	id     string
	tls    *tls.Config
	user   string
	secret string
	// authority is the file of what tls trusts, for the command line.
	authority string

	store *disk // The archive's, if the round gives it one.

	program  string        // The one that commands and new nodes run.
	upgraded chan struct{} // If there is one, Go clients wait for it, since they cannot speak to the earlier program.

	archivedEarlier []string // The segments that the earlier program archived.
	lone            *Append  // One that has a frame to itself.

	lock    sync.Mutex
	nodes   []*node // The members, and the relay.
	lastID  int
	rules   map[*string]bool
	clients *load
}

type lockedSource struct {
	sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 { s.Lock(); defer s.Unlock(); return s.source.Uint64() }

// unstaged ends a round that could not be set up. That is no verdict on the log.
type unstaged string

func must(err error) {
	if err != nil {
		panic(unstaged(err.Error()))
	}
}

func sh(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	if out, err := exec.Command("sh", "-ec", line).CombinedOutput(); err != nil {
		panic(unstaged(fmt.Sprintf("%s: %v: %s", line, err, out)))
	}
}

// command runs the program under test, and gives its output and exit code.
func (c *cluster) command(limit Time, input string, args ...string) (string, int) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	process := exec.CommandContext(ctx, c.program, args...)
	if process.Stdin = strings.NewReader(input); c.tls != nil {
		process.Env = append(os.Environ(), "TIDELINE_CA="+c.authority, "TIDELINE_USER="+c.user, "TIDELINE_PASSWORD="+c.secret)
	}
	out, _ := process.CombinedOutput()
	return strings.TrimSpace(string(out)), process.ProcessState.ExitCode()
}

func (c *cluster) mustCommand(args ...string) string {
	out, code := c.command(30*time.Second, "", args...)
	if code != 0 {
		panic(unstaged(fmt.Sprintf("tideline %v: exit %d: %s", args, code, out)))
	}
	return out
}

func (c *cluster) everyone() []*node {
	c.lock.Lock()
	defer c.lock.Unlock()
	return slices.Clone(c.nodes)
}

func (c *cluster) replicas() []*node {
	return slices.DeleteFunc(c.everyone(), func(n *node) bool { return n.id >= relayID })
}

func (c *cluster) relay() *node { return without(c.everyone(), c.replicas()...)[0] }

func without(nodes []*node, others ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(others, n) })
}

func (c *cluster) addresses(of func(*node) string) (list []string) {
	for _, n := range c.replicas() {
		list = append(list, of(n))
	}
	return list
}

func (c *cluster) addr() string { return strings.Join(c.addresses((*node).native), ",") }

func (c *cluster) founders() int { return cmp.Or(c.plan.founders, 5) }

func (c *cluster) setUp() {
	sh("mkdir -p logs archive /run/netns; mount -t tmpfs none /run/netns; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward")
	sh("mkdir -p %s; mount -t tmpfs none %[1]s", marksDir)
	if c.plan.storeApart {
		c.store = newDisk(absolute("disks/archive"), 2048)
		sh("rmdir archive; mkdir %[1]s/archive; ln -s %[1]s/archive archive", c.store.mount)
	}
	if c.program = os.Getenv("TIDELINE"); c.plan.earlier != "" {
		beginWith(c, c.plan.earlier)
	}
	for id := 1; id <= c.founders(); id++ {
		c.newNode(id).voter.Store(true)
	}
	c.newNode(relayID)
	c.id = fmt.Sprintf("%016x", c.random.Uint64()|1)
	if c.plan.secure {
		makeCertificates(c)
	}
	must(os.MkdirAll("setup", 0o700))
	for _, n := range c.everyone() {
		if c.configure(n, c.plan.settings); n.id != relayID {
			c.mustCommand("found", "--config", n.config())
		}
	}
	for _, n := range c.everyone() {
		go c.watch(n)
	}
	c.start(c.everyone()...)
	if !c.await(20*time.Second, c.everyone(), c.fit) {
		panic(unstaged("a new cluster did not come up"))
	}
	if c.plan.attended {
		go attend(c, c.replicas())
	}
}

func (c *cluster) newNode(id int) *node {
	n := &node{id: id, slot: id, archive: "archive", program: c.program}
	if id == relayID {
		n.slot = 100
	} else {
		c.lastID = id
	}
	n.ip = fmt.Sprintf("10.77.%d.2", n.slot)
	n.gone, n.retire = context.WithCancel(context.Background())
	n.revive = c.span("unsound", id, "not started")
	c.equip(n)
	c.lock.Lock()
	c.nodes = append(c.nodes, n)
	c.lock.Unlock()
	return n
}

// wire makes a network namespace, with the address 10.77.slot.2.
func wire(slot int) {
	sh(`ip netns add n%[1]d; ip link add name v%[1]d type veth peer name eth0 netns n%[1]d
		ip addr add 10.77.%[1]d.1/24 dev v%[1]d; ip link set v%[1]d up
		ip -n n%[1]d addr add 10.77.%[1]d.2/24 dev eth0; ip -n n%[1]d link set eth0 up; ip -n n%[1]d link set lo up
		ip -n n%[1]d route add default via 10.77.%[1]d.1`, slot)
}

// equip gives a node its network and its disks.
func (c *cluster) equip(n *node) {
	wire(n.slot)
	size := 2048
	if c.plan.diskMB != 0 && n.id != relayID {
		size = c.plan.diskMB
	}
	n.disk = newDisk(absolute(fmt.Sprintf("disks/%d", n.slot)), size)
	if c.plan.markApart {
		n.system = newDisk(absolute(fmt.Sprintf("disks/%d-system", n.slot)), 64)
	}
	if options.lyingDisk {
		for _, d := range n.disks() {
			d.say("lie")
		}
	}
}

func (n *node) disks() []*disk {
	if n.system != nil {
		return []*disk{n.disk, n.system}
	}
	return []*disk{n.disk}
}

func absolute(path string) string {
	path, err := filepath.Abs(path)
	must(err)
	return path
}

func (c *cluster) configure(n *node, settings string) {
	describe := func(n *node) string {
		if n.id >= firstGatewayID { // It has no Kafka door.
			return fmt.Sprintf("id = %d\naddr = '%[2]s:7100'\npeer = '%[2]s:7120'\nhttp = '%[2]s:7160'\n", n.id, n.ip)
		}
		return fmt.Sprintf("id = %d\naddr = '%[2]s:7100'\npeer = '%[2]s:7120'\nkafka = '%[2]s:7140'\nhttp = '%[2]s:7160'\n", n.id, n.ip)
	}
	text := describe(n) + fmt.Sprintf("cluster = '%s'\ndata_dir = '%s'\n%s\n", c.id, n.data(), settings)
	if (c.Seed+uint64(n.id))%3 == 0 { // Some nodes write through the page cache.
		text += "direct_io = false\n"
	}
	if disks := n.disks(); n.id < relayID && knowsAnchors(n.program) { // The default could be a device that no fault reaches.
		text += fmt.Sprintf("anchor_file = '%s/anchor'\n", disks[len(disks)-1].mount)
	}
	if n.system == nil && knows(n.program, "one_device") {
		text += "one_device = true\n"
	}
	if c.plan.archive {
		text += fmt.Sprintf("archive.dir = '%s'\n", absolute(n.archive))
	}
	if c.plan.secure {
		text += fmt.Sprintf("[security]\nca = 'ca.crt'\ncert = 'node-%d.crt'\nkey = 'node-%[1]d.key'\nusers = 'users.toml'\n", n.id)
	} else {
		text += "insecure = true\n"
	}
	text += c.plan.tables
	for _, member := range c.replicas() {
		if member != n || n.id <= c.founders() {
			text += "[[members]]\n" + describe(member)
		}
	}
	must(os.WriteFile(n.config(), []byte(text), 0o600))
}

// knowsAnchors is false for a program from before the mark of progress, which would refuse the key.
func knowsAnchors(program string) bool { return knows(program, "anchor_file") }

func knows(program, setting string) bool {
	return exec.Command("grep", "-qF", `toml:"`+setting, program).Run() == nil
}

// watch keeps a node's status fresh, and notes each new leader.
func (c *cluster) watch(n *node) {
	every := 50 * time.Millisecond
	if c.plan.outside {
		every = time.Second // No fault waits for it, and one recorder may watch hundreds.
	}
	for web := c.web(); n.gone.Err() == nil; time.Sleep(every) {
		s := &status{at: c.now()}
		if code, _ := web.json(n, 500*time.Millisecond, "GET", "/v1/status", nil, s); code != 200 {
			continue
		}
		n.status.Store(s)
		c.mu.Lock()
		if last := len(c.Terms) - 1; s.Role == "leader" && (last < 0 || c.Terms[last].Term < s.Term) {
			c.Terms = append(c.Terms, Term{c.now(), s.Term, n.id})
		}
		c.mu.Unlock()
	}
}

func (c *cluster) fit(n *node, s *status) bool {
	return s.Leader != 0 && s.Missing == 0 && (n.id == relayID || s.Standing == "proven")
}

// await waits until each node has given a good status, asked for after this call began.
func (c *cluster) await(limit Time, nodes []*node, good func(*node, *status) bool) bool {
	for began := c.now(); c.now() < began+limit; time.Sleep(20 * time.Millisecond) {
		if !slices.ContainsFunc(nodes, func(n *node) bool { s := n.status.Load(); return s == nil || s.at < began || !good(n, s) }) {
			return true
		}
	}
	return false
}

// settle waits for nodes to be whole again, and ends the round if they will not.
func (c *cluster) settle(nodes ...*node) {
	if len(nodes) == 0 {
		nodes = c.everyone()
	}
	held := c.await(45*time.Second, nodes, c.fit)
	if !c.probe("P18", held, "45 s after the faults ended, the nodes say: %s", c.describe(nodes)) {
		panic(unstaged(""))
	}
}

func (c *cluster) describe(nodes []*node) (text string) {
	for _, n := range nodes {
		if s := n.status.Load(); s == nil || c.now()-s.at > time.Second {
			text += fmt.Sprintf("%v: nothing. ", n)
		} else {
			text += fmt.Sprintf("%v: %s, %s, leader %d, missing %d, full %v. ", n, s.Role, s.Standing, s.Leader, s.Missing, s.DiskFull)
		}
	}
	return text
}

// ranked gives the leader, if one shows within 3 s, and then the other replicas in a random order.
func (c *cluster) ranked() []*node {
	nodes := c.shuffled()
	for began := c.now(); c.now() < began+3*time.Second; time.Sleep(20 * time.Millisecond) {
		for _, n := range nodes {
			if s := n.status.Load(); s != nil && s.at > began && s.Role == "leader" {
				return append([]*node{n}, without(nodes, n)...)
			}
		}
	}
	return nodes
}

func (c *cluster) shuffled() []*node {
	nodes := c.replicas()
	c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (c *cluster) unsound(why string, nodes ...*node) func() {
	var closers []func()
	for _, n := range nodes {
		closers = append(closers, c.span("unsound", n.id, why))
	}
	return both(closers...)
}

func both(steps ...func()) func() {
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		if n.running() {
			continue
		}
		if n.plug != nil {
			n.plug()
			if c.plan.reboots && !c.plan.isLax() && n.id != relayID {
				admitted := c.unsound("rebooted", n)
				go func() { c.await(45*time.Second, []*node{n}, c.fit); admitted() }()
			}
		}
		log, err := os.OpenFile(n.log(), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
		must(err)
		fmt.Fprintf(log, "== started at %.3f\n", c.now().Seconds())
		process := exec.Command("nsenter", fmt.Sprintf("--net=/run/netns/n%d", n.slot), n.program, "serve", "--config", n.config())
		process.Stdout, process.Stderr = log, log
		exited, die := make(chan struct{}), c.span("life", n.id, "")
		n.process, n.exited, n.plug = process, exited, nil
		n.mayExit.Store(false)
		must(process.Start())
		log.Close()
		n.revive()
		go c.capMemory(n, process.Process, exited)
		go func() {
			process.Wait()
			die()
			c.probe("P18", n.mayExit.Load(), "node %v exited unasked (%v): %s", n, process.ProcessState, lastWords(n.log()))
			close(exited)
		}()
	}
	c.note("started %v", nodes)
}

// capMemory stands in for a container's limit. A node needs about a fifth of it for this load.
func (c *cluster) capMemory(n *node, process *os.Process, exited chan struct{}) {
	for {
		select {
		case <-exited:
			return
		case <-time.After(200 * time.Millisecond):
		}
		var size, resident int
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", process.Pid))
		if fmt.Sscan(string(text), &size, &resident); resident*os.Getpagesize() > 3<<30 {
			c.probe("P38", false, "node %v took over 3 GB of memory, and was killed", n)
			process.Kill()
			return
		}
	}
}

func lastWords(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text[max(0, strings.LastIndex(string(text), "== started")):])), "\n")
	for _, line := range lines {
		if strings.HasPrefix(line, "panic") || strings.HasPrefix(line, "fatal") || strings.HasPrefix(line, "tideline") {
			return line
		}
	}
	return lines[len(lines)-1]
}

func (c *cluster) signal(signal syscall.Signal, nodes []*node) {
	for _, n := range nodes {
		n.revive()
		n.revive = c.unsound("down", n)
		n.mayExit.Store(true)
		n.process.Process.Signal(signal)
	}
}

func (c *cluster) kill(nodes ...*node) {
	c.fault("kill", nodes...)
	c.signal(syscall.SIGKILL, nodes)
	for _, n := range nodes {
		<-n.exited
	}
}

func (c *cluster) stop(n *node) {
	c.fault("SIGTERM", n)
	c.signal(syscall.SIGTERM, []*node{n})
	select {
	case <-n.exited:
		c.probe("P25", true, "")
	case <-time.After(7 * time.Second):
		c.probe("P25", false, "node %v was still running 7 s after SIGTERM", n)
		c.kill(n)
	}
}

func (c *cluster) freeze(nodes ...*node) (thaw func()) {
	c.fault("pause", nodes...)
	mend := c.unsound("paused", nodes...)
	send := func(signal syscall.Signal) {
		for _, n := range nodes {
			n.process.Process.Signal(signal)
		}
	}
	send(syscall.SIGSTOP)
	return func() { send(syscall.SIGCONT); mend(); c.note("thawed %v", nodes) }
}
