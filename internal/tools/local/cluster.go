// Package local runs a cluster of real `tideline serve` processes on loopback, for the dev command, benchmarks and
// tests. A cluster lives in one directory:
//
//	node-N.toml   replica N's configuration
//	node-N/       its data
//	node-N.pid    its process ID
//	node-N.log    its output, over all of its runs
//	archive/      the archive that the replicas share
//
// A relay has the same files, with N from 1001.
//
// Every method may be called from any goroutine. On Linux no replica outlives the process that started it.
package local

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tideline/internal/core/wire"
	"tideline/internal/input"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

// Options describe a cluster. Only Dir is required.
type Options struct {
	Dir string
	// Binary is the tideline program. The default is the running one.
	Binary string
	// Replicas is how many found a new cluster. The default is five.
	Replicas int
	// Relays is the least number of relays to have. Those that are lacking are configured, even in an old cluster.
	Relays int
	// Port is the first of a new cluster's PortCount ports. The default is any free range.
	Port int
	// RetainMB is retain_mb for new replicas.
	// This and the next four are off as the keys that they set are: config.Config says what each gains, when to turn it on,
	// and where the journal has it.
	RetainMB int64
	// Prewarm is prewarm for new replicas.
	Prewarm bool
	// Faults gives new replicas the hooks that Isolate, SlowDisk, FailSync and FillDisk need.
	Faults bool
	// SlowNetworks gives them the hooks for SlowNetwork as well, which cost some speed even while all is healthy.
	SlowNetworks bool
	// Secure gives a new cluster an authority, certificates and the user security.Admin.
	Secure bool
	// Configure may change each new replica's configuration before it is written.
	Configure func(*config.Config)
	// Log, if set, also gets what the replicas print, a line at a time and from several goroutines.
	Log io.Writer
	// Died, if set, is told of a replica that had started and then ended unasked. The error is nil for exit code 0.
	Died func(wire.NodeID, error)
}

// Cluster is the replicas in one directory, running or not.
type Cluster struct {
	options Options
	ports   *Ports   // Not nil if the cluster chose its own.
	further []*Ports // Then, for each MaxNodes relays, a range for those of them that do not fit in that one.

	mutex  sync.Mutex
	nodes  []*Node
	relays []*Node
}

// Open returns the cluster in the directory, founding one only if no replica is configured there. It starts nothing.
func Open(options Options) (*Cluster, error) {
	var err error
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return nil, err
	}
	cluster := &Cluster{options: options}
	if err = cluster.load(); err == nil && len(cluster.nodes) == 0 {
		err = cluster.found()
	}
	for err == nil && len(cluster.relays) < options.Relays {
		_, err = cluster.AddRelay()
	}
	if err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

func configPaths(dir string) (paths []string) {
	for _, ids := range [][2]wire.NodeID{{1, MaxNodes}, {wire.FirstRelay, MaxRelays}, {wire.FirstGateway, MaxNodes}} {
		for id := ids[0]; id < ids[0]+ids[1]; id++ {
			path := filepath.Join(dir, nodeName(id)+".toml")
			if _, err := os.Stat(path); err == nil {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func nodeName(id wire.NodeID) string { return fmt.Sprintf("node-%d", id) }

func (c *Cluster) load() error {
	for _, path := range configPaths(c.options.Dir) {
		if _, err := c.adopt(path); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) adopt(path string) (*Node, error) {
	loaded, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	node := &Node{Config: loaded, ConfigPath: path, options: &c.options}
	if loaded.Security != nil {
		if node.admin, err = adminOf(c.options.Dir); err != nil {
			return nil, err
		}
	}
	if node.ID().IsRelay() {
		c.relays = append(c.relays, node)
	} else {
		c.nodes = append(c.nodes, node)
	}
	return node, nil
}

func (c *Cluster) found() (err error) {
	replicas, port := cmp.Or(c.options.Replicas, 5), c.options.Port
	if replicas < 1 || replicas > wire.MaxMembers {
		return fmt.Errorf("a cluster has from 1 to %d replicas, not %d", wire.MaxMembers, replicas)
	}
	if port == 0 {
		if c.ports, err = ReservePorts(); err != nil {
			return err
		}
		port = c.ports.First
	}
	members := make([]config.Member, replicas)
	for i := range members {
		members[i] = memberAt(port, wire.NodeID(i+1))
	}
	// Addresses become part of the log, so a busy port must be found before the cluster is.
	if err := checkFree(members...); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.options.Dir, "archive"), 0o755); err != nil {
		return err
	}
	if c.options.Secure {
		if err := security.Establish(c.options.Dir); err != nil {
			return err
		}
	}
	defer func() {
		// A configuration says that its replica was founded, so none may be left by an attempt that failed.
		for _, node := range c.nodes {
			if err != nil {
				os.Remove(node.ConfigPath)
			}
		}
	}()
	id := config.NewClusterID()
	for _, member := range members {
		if _, err := c.configure(id, port, member.ID, members); err != nil {
			return err
		}
	}
	return c.each(func(node *Node) error {
		output, err := exec.Command(c.options.Binary, "found", "--config", node.ConfigPath).CombinedOutput()
		if err != nil {
			return fmt.Errorf("founding %v: %w: %s", node, err, strings.TrimSpace(string(output)))
		}
		return nil
	})
}

func (c *Cluster) configure(cluster wire.ClusterID, port int, id wire.NodeID, seeds []config.Member) (*Node, error) {
	settings := config.Default()
	settings.Cluster, settings.Member, settings.Members = cluster, memberAt(port, id), slices.Clone(seeds)
	settings.DataDir, settings.PIDFile = nodeName(id), nodeName(id)+".pid"
	settings.AnchorFile = nodeName(id) + ".anchor" // So that all of the cluster is in its directory.
	settings.Archive.Dir, settings.RetainMB, settings.Prewarm = "archive", c.options.RetainMB, c.options.Prewarm
	if c.options.Faults {
		settings.Testing.FaultAddr = address(port, faultPorts, id)
		settings.Testing.SlowNetwork = c.options.SlowNetworks
	}
	if c.options.Configure != nil {
		c.options.Configure(&settings)
	}
	path := filepath.Join(c.options.Dir, nodeName(id)+".toml")
	save := settings.Save
	if c.options.Secure {
		save = func(string) error { return security.Enrol(c.options.Dir, nodeName(id), settings) }
	}
	if err := save(path); err != nil {
		return nil, err
	}
	return c.adopt(path)
}

// AddNode configures a replica with the next ID and an empty directory. It is for the caller to start it, and to ask
// the cluster to make it a member.
func (c *Cluster) AddNode() (*Node, error) {
	return c.add(func() wire.NodeID { return c.nodes[len(c.nodes)-1].ID() + 1 })
}

// AddRelay configures the next relay. It needs only to be started.
func (c *Cluster) AddRelay() (*Node, error) {
	return c.add(func() wire.NodeID { return wire.FirstRelay + wire.NodeID(len(c.relays)) })
}

func (c *Cluster) add(nextID func() wire.NodeID) (*Node, error) {
	port := c.Port()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.nodes[len(c.nodes)-1].Config
	if int(last.ID)+len(c.relays) >= MaxNodes {
		if !nextID().IsRelay() || c.ports == nil {
			return nil, fmt.Errorf("a local cluster's first ports have room for only %d replicas and relays", MaxNodes)
		}
		var err error
		if port, err = c.furtherPort(); err != nil {
			return nil, err
		}
	}
	var seeds []config.Member
	for _, node := range c.nodes[max(0, len(c.nodes)-wire.MaxMembers):] {
		seeds = append(seeds, node.Config.Member)
	}
	return c.configure(last.Cluster, port, nextID(), seeds)
}

// furtherPort begins the range of the next relay, for which the first has no room.
func (c *Cluster) furtherPort() (int, error) {
	if len(c.relays) >= MaxRelays {
		return 0, fmt.Errorf("a local cluster has at most %d relays", MaxRelays)
	}
	for len(c.further) <= len(c.relays)/MaxNodes {
		ports, err := ReservePorts()
		if err != nil {
			return 0, err
		}
		c.further = append(c.further, ports)
	}
	return c.further[len(c.relays)/MaxNodes].First, nil
}

// Relays lists the relays in the order of their IDs.
func (c *Cluster) Relays() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.relays)
}

// Everyone lists the replicas and then the relays. Starting, stopping and settling concern them all.
func (c *Cluster) Everyone() []*Node { return slices.Concat(c.Nodes(), c.Relays()) }

// Nodes lists the replicas in the order of their IDs.
func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// Node is the replica or relay with this ID, or nil.
func (c *Cluster) Node(id wire.NodeID) *Node {
	for _, node := range c.Everyone() {
		if node.ID() == id {
			return node
		}
	}
	return nil
}

// Addrs lists the replicas' native addresses.
func (c *Cluster) Addrs() (addrs []string) {
	for _, node := range c.Nodes() {
		addrs = append(addrs, node.Config.Listening(node.Config.Addr))
	}
	return addrs
}

// Admin is the credentials of a user who has every right. Without security they are empty.
func (c *Cluster) Admin() socket.Credentials { return c.Nodes()[0].admin }

func adminOf(dir string) (socket.Credentials, error) {
	trust, err := security.Trusting(filepath.Join(dir, security.AuthorityFile))
	password, readErr := input.ReadFile(filepath.Join(dir, security.AdminPasswordFile))
	return socket.Credentials{TLS: trust, User: security.Admin, Password: strings.TrimSpace(string(password))},
		errors.Join(err, readErr)
}

// Port is the first of the cluster's ports.
func (c *Cluster) Port() int { return firstPort(c.Nodes()[0].Config.Member) }

// Start starts every replica that is not running, as Node.Start does.
func (c *Cluster) Start() error { return c.each((*Node).Start) }

// Stop asks every replica to shut down, and waits for them.
func (c *Cluster) Stop() error { return c.each((*Node).Stop) }

// Kill kills every replica at once.
func (c *Cluster) Kill() {
	c.each(func(node *Node) error {
		node.Kill()
		return nil
	})
}

// PowerOff is Node.PowerOff for every replica at once.
func (c *Cluster) PowerOff() error { return c.each((*Node).PowerOff) }

// Close kills what still runs and gives back the ports. The directory stays.
func (c *Cluster) Close() {
	c.Kill()
	if c.ports != nil {
		c.ports.Release()
	}
	for _, ports := range c.further {
		ports.Release()
	}
}

// each acts on all replicas at the same time.
func (c *Cluster) each(act func(*Node) error) error {
	nodes := c.Everyone()
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() { failures[i] = act(node) })
	}
	group.Wait()
	return errors.Join(failures...)
}
