package machine

import (
	"time"

	"tideline/internal/sim/chance"
	"tideline/internal/sim/timeline"
)

// helperThread is a replica's helper. Its work is done at once, or a few rounds later, or so late that the replica takes it back.
type helperThread struct {
	process *process
	alarm   *timeline.Alarm
	work    func() // Nil once it is done.
}

func (h *helperThread) Start(work func()) {
	m := h.process.machine
	h.work = work
	rounds := chance.Pick[time.Duration](m.random, 0, 2, 16, 64, 1024)
	if h.alarm.Set(m.site.Timeline.Now() + rounds*m.site.Speeds.Step); rounds == 0 {
		h.Finish()
	}
}

func (h *helperThread) IsDone() bool { return h.work == nil }

func (h *helperThread) Finish() {
	if work := h.work; work != nil {
		h.work = nil
		work()
	}
}

func (h *helperThread) ring() {
	if p := h.process; !p.dead && !p.frozen {
		p.machine.site.Recorder.Acting = p.machine.Place
		h.Finish()
		p.schedule()
	}
}
