package perf

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/perf/hardware"
)

const (
	surveyEvery = 50 * time.Millisecond
	// A node is level once it has all that the log had this long ago.
	levelWithin = 250 * time.Millisecond
)

// watch is what the run sees of its nodes.
type watch struct {
	term      wire.Term       // The latest that had a leader.
	elections []time.Duration // When each leader after the warm-up began was elected.
	ends      []wire.Index    // The end of the log at each survey.
	replicas  []report.Replica
	usage     []report.Usage // Of each node, and then of each load machine.

	acrossSites, toStandby float64 // MB a second.
	standbyLag             time.Duration
}

func (r *run) noteStatus(status *wire.Status) {
	w := &r.watch
	if status.Role != wire.Leader || status.Term <= w.term {
		return
	}
	w.term = status.Term
	if r.measuring() {
		w.elections = append(w.elections, r.now())
	}
}

func (r *run) startWatching() {
	for _, n := range r.nodes {
		r.watch.replicas = append(r.watch.replicas, report.Replica{ID: n.id})
	}
	var before []meter
	r.clock.At(r.measured.From, func() {
		before = r.readMeters()
		r.survey()
	})
	r.clock.At(r.measured.Until, func() {
		meters := r.readMeters()
		var writes int64
		for i, after := range meters {
			r.watch.usage = append(r.watch.usage, after.since(before[i], r.measured.Until-r.measured.From))
			crossed := float64(after.fromAfar-before[i].fromAfar) / 1e6 / (r.measured.Until - r.measured.From).Seconds()
			if after.isStandby {
				r.watch.toStandby += crossed
			} else {
				r.watch.acrossSites += crossed
			}
			writes += after.writes - before[i].writes
		}
		for i := range r.watch.replicas {
			r.watch.replicas[i].Took = float64(meters[i].writes-before[i].writes) / float64(max(writes, 1))
		}
	})
}

// survey notes how far each node has come, and plans the next survey.
func (r *run) survey() {
	w := &r.watch
	var end wire.Index
	for _, n := range r.nodes {
		if p := n.serving(); p != nil {
			end = max(end, p.status.Entries)
		}
	}
	w.ends = append(w.ends, end)
	if r.now() < r.measured.Until {
		r.noteLags(end)
	}
	recentEnd := w.ends[max(len(w.ends)-1-int(levelWithin/surveyEvery), 0)]
	isBehind := func(id wire.NodeID) bool {
		p := r.nodeByID[id].serving()
		if p == nil {
			return true
		}
		trusted := id.IsRelay() || p.status.Standing == wire.Proven
		lags := p.status.Entries < recentEnd && !id.IsGateway()
		return !trusted || lags || p.status.MissingBytes > 0
	}
	for _, f := range r.faults {
		if f.undone != 0 && f.levelAt == 0 && !slices.ContainsFunc(f.targets, isBehind) {
			f.levelAt = r.now()
		}
	}
	r.clock.After(surveyEvery, r.survey)
}

func (r *run) noteLags(end wire.Index) {
	w := &r.watch
	leader := r.leader()
	for i, n := range r.nodes {
		p := n.serving()
		if p == nil || n.id.IsGateway() {
			continue
		}
		if n.machine.Site == hardware.StandbySite {
			w.standbyLag = max(w.standbyLag, p.status.Lag)
		}
		figures := &w.replicas[i]
		figures.GreatestLag = max(figures.GreatestLag, uint64(end-p.status.Entries))
		figures.MissingBytes = max(figures.MissingBytes, p.status.MissingBytes)
		if n == leader {
			figures.Led += float64(surveyEvery) / float64(r.measured.Until-r.measured.From)
		}
	}
}

// meter is one machine's running totals at one moment.
type meter struct {
	name                   string
	sent, received         hardware.Traffic
	linkOut, linkIn, stack time.Duration
	thread, workers, disk  time.Duration
	stolen                 time.Duration
	clients                int
	fromAfar               int64
	isStandby              bool
	nodeCounts
}

func (r *run) readMeters() (meters []meter) {
	for _, n := range r.nodes {
		reading := r.readMeter(fmt.Sprint("voter ", n.id), n.machine)
		if n.id.IsRelay() {
			reading.name = fmt.Sprint("relay ", n.id)
		}
		if n.id.IsGateway() {
			reading.name = fmt.Sprint("gateway ", n.id)
		}
		if n.id.IsEdge() {
			reading.name = fmt.Sprint("edge ", n.id)
		}
		reading.nodeCounts = n.counts
		if p := n.serving(); p != nil {
			reading.clients = len(p.sessions.open)
		}
		meters = append(meters, reading)
	}
	for i, machine := range r.loadMachines {
		meters = append(meters, r.readMeter(fmt.Sprint("load ", i+1), machine))
	}
	return meters
}

func (r *run) readMeter(name string, m *hardware.Machine) meter {
	now := r.now()
	return meter{
		name: name, sent: m.Sent, received: m.Received, stolen: m.Stolen, fromAfar: m.FromAfar, isStandby: m.Site == hardware.StandbySite,
		linkOut: m.LinkOut.Worked(now), linkIn: m.LinkIn.Worked(now), stack: m.Stack.Worked(now),
		thread: m.Thread.Worked(now), workers: m.Workers.Worked(now), disk: m.Disk.Worked(now),
	}
}

// since is the machine's mean use between two readings.
func (m meter) since(before meter, elapsed time.Duration) report.Usage {
	perSecond := func(count int64) float64 { return float64(count) / elapsed.Seconds() }
	share := func(busy time.Duration) float64 { return min(max(float64(busy)/float64(elapsed), 0), 1) }
	return report.Usage{
		Machine:         m.name,
		Clients:         m.clients,
		InMBPerS:        perSecond(m.received.Bytes-before.received.Bytes) / 1e6,
		OutMBPerS:       perSecond(m.sent.Bytes-before.sent.Bytes) / 1e6,
		ToPeersMBPerS:   perSecond(m.peerBytesOut-before.peerBytesOut) / 1e6,
		PacketsPerS:     perSecond(m.sent.Packets + m.received.Packets - before.sent.Packets - before.received.Packets),
		LinkBusy:        share(max(m.linkOut-before.linkOut, m.linkIn-before.linkIn)),
		StackBusy:       share(m.stack - before.stack),
		ThreadBusy:      share(m.thread - before.thread),
		TurnsPerS:       perSecond(m.turns - before.turns),
		WorkersBusy:     share(m.workers - before.workers),
		DiskMBPerS:      perSecond(m.diskBytes-before.diskBytes) / 1e6,
		DiskBusy:        share(m.disk - before.disk),
		SyncsPerS:       perSecond(m.syncs - before.syncs),
		Stolen:          share(m.stolen - before.stolen),
		DroppedMessages: m.dropped - before.dropped,
	}
}
