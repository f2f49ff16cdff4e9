package machine

import (
	"time"

	"tideline/internal/sim/chance"
	"tideline/internal/sim/network"
)

// RevertTo replaces the machine with an image of it that has its memory. A running replica cannot be copied, so the image is
// the same machine in a replay of this run, which was stopped at the snapshot and must not go on.
//
// The image loses its connections. Its steady clock goes on from the snapshot, or else leaps by the time since.
func (m *Machine) RevertTo(image *Machine, leaps, isSignalled bool) {
	m.end("reverted", (*network.Stream).Abort)
	site, snapshotAt, steady := m.site, image.site.Timeline.Now(), image.Clock.Steady()
	image.site, image.Disk.Scratch = site, site.scratch
	image.random, image.diskRandom, image.trouble = m.random, m.diskRandom, m.trouble
	image.Disk.Capacity, image.beneathMount = m.Disk.Capacity, m.beneathMount
	image.Clock = Clock{timeline: site.Timeline, since: site.Timeline.Now(), steady: steady}
	if leaps {
		image.Clock.Leap(site.Timeline.Now() - snapshotAt)
	}
	if isSignalled {
		image.vmGeneration = m.vmGeneration + 1
	}
	// Real timers never ring at the same nanosecond twice.
	image.lateness += chance.Between(m.random, time.Nanosecond, time.Microsecond)
	image.anchor.syncing, image.anchor.used = false, m.anchor.used
	site.Network.Attach(m.Place, image, site.Speeds.NetworkBytes)
	if image.process != nil {
		image.process.resumeFromImage()
	}
}

// resumeFromImage makes again the appointments that the process had in the replay.
func (p *process) resumeFromImage() {
	m := p.machine
	p.alarm, p.busyUntil = m.site.Timeline.NewAlarm(p.round), 0
	p.fanout.alarm = m.site.Timeline.NewAlarm(p.fanoutRound)
	p.helper.alarm = m.site.Timeline.NewAlarm(p.helper.ring)
	p.drafter.alarm = m.site.Timeline.NewAlarm(p.drafter.ring)
	p.scheduleFanout()
	p.frozen, p.parked = false, nil
	for len(p.clients) > 0 {
		p.clients[0].leave()
	}
	for _, t := range p.tasks {
		t.yieldThread()
	}
	if p.replica != nil {
		p.mirrorAnchor()
		p.schedule()
	}
}
