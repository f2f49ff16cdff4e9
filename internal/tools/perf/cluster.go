package perf

import (
	"errors"
	"fmt"
	"math"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/sim/disk"
	"tideline/internal/tools/perf/hardware"
)

const voters = 5

// mostSeededRelays is the most whose addresses the clients are given. With more they must find them.
const mostSeededRelays = 32

// startCluster founds five voters, starts them and the relays, and waits until all are serving.
func (r *run) startCluster() {
	r.nodeByID = make(map[wire.NodeID]*node)
	r.nodeByAddr = make(map[string]*node)
	r.archive = &archive{run: r, objects: map[string]archivedObject{store.MarkerName(1): {}}}
	r.entriesPerAppend = r.workload.MeanEntriesPerAppend()

	sizes := r.profile.Machines
	for i, machine := range r.network.NewMachines(voters, sizes.VoterCores) {
		r.addNode(wire.NodeID(i+1), machine)
	}
	relays := r.network.NewMachines(r.options.Relays+r.options.Gateways, sizes.RelayCores)
	for i, machine := range relays[:r.options.Relays] {
		r.addNode(wire.FirstRelay+wire.NodeID(i), machine)
	}
	for i, machine := range relays[r.options.Relays:] {
		r.addNode(wire.FirstGateway+wire.NodeID(i), machine)
	}
	for i, machine := range r.network.NewMachines(r.options.Edges, sizes.RelayCores) {
		r.addNode(wire.FirstEdge+wire.NodeID(i), machine)
	}
	for i := range r.options.Standbys {
		r.addNode(wire.FirstRelay+wire.NodeID(r.options.Relays+i), r.network.NewMachine(hardware.StandbySite, sizes.RelayCores, 0))
	}
	r.loadMachines = r.network.NewMachines(sizes.LoadMachines, sizes.LoadCores)
	for _, n := range r.nodes {
		n.start()
	}
	if !r.runUntil(patience, r.clusterReady) {
		r.fail(errors.New("the cluster did not come up on these machines"))
	}
}

// addNode configures a node as `tideline serve` would on a machine of its own.
func (r *run) addNode(id wire.NodeID, machine *hardware.Machine) {
	settings := config.Default()
	settings.Cluster, settings.Member = clusterID, memberOf(id)
	settings.Zone = r.zoneOf(machine)
	for voter := range wire.NodeID(voters) {
		settings.Members = append(settings.Members, memberOf(voter+1))
	}
	if r.profile.Archive.MBPerS > 0 {
		settings.Archive.Dir = "archive"
		settings.RetainMB = int64(math.Ceil(r.workload.RetainMB))
	}
	n := &node{run: r, id: id, machine: machine, config: settings.Replica()}
	if r.options.AlwaysProxy {
		n.config.Limits.DirectRate = 0
	}
	n.useDisk(disk.New(r.random.Uint64()))
	if !id.IsRelay() {
		if err := replica.Found(n.disk, clusterID, id, settings.WireMembers()); err != nil {
			r.fail(fmt.Errorf("founding replica %d: %w", id, err))
		}
	}
	r.nodes = append(r.nodes, n)
	r.nodeByID[id] = n
	r.nodeByAddr[settings.Addr] = n
	if !id.IsRelay() || r.options.Relays+r.options.Gateways <= mostSeededRelays && machine.Site != hardware.StandbySite && !id.IsEdge() {
		r.addrs = append(r.addrs, settings.Addr)
	}
}

func (r *run) zoneOf(machine *hardware.Machine) string {
	switch {
	case machine.Site == hardware.StandbySite:
		return "standby"
	case r.options.Zones:
		return fmt.Sprint("site-", machine.Site+1)
	case r.options.Standbys > 0:
		return "main"
	}
	return ""
}

func memberOf(id wire.NodeID) config.Member {
	return config.Member{ID: id, Addr: fmt.Sprintf("node-%d:7100", id), Peer: fmt.Sprintf("node-%d:7110", id)}
}

// clusterReady reports whether every node follows a leader, and every voter counts and knows of all the relays.
func (r *run) clusterReady() bool {
	for _, n := range r.nodes {
		p := n.serving()
		if p == nil || p.status.Leader == 0 || n.id.IsEdge() && r.options.Relays > 0 && r.now() < patience/10 && !p.status.Source.IsRelay() {
			return false
		}
		if !n.id.IsRelay() && (p.status.Standing != wire.Proven || int(p.status.Population) < len(r.nodes)-voters) {
			return false
		}
	}
	return true
}

// leader is the running voter that leads in the latest term, or nil.
func (r *run) leader() (leader *node) {
	for _, n := range r.nodes[:voters] {
		p := n.serving()
		if p != nil && p.status.Role == wire.Leader && p.status.Term >= r.watch.term {
			leader = n
		}
	}
	return leader
}
