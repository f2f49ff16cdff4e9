package machine

import (
	"time"

	"tideline/internal/core/feed/fanout"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/timeline"
)

// fanoutThread runs a replica's fan-out stage. Orders and reports each take a random time, and now and then a long one, so
// either side may be many rounds ahead of what the other has heard.
type fanoutThread struct {
	stage   *fanout.Stage
	alarm   *timeline.Alarm
	wakeAt  time.Duration // On the machine's clock.
	orders  []inTransit[*fanout.Orders]
	reports []inTransit[*fanout.Report]
	applied wire.Position
	replies []replica.ToClient
}

type inTransit[T any] struct {
	item  T
	at    time.Duration
	round int // The replica's.
}

// Fanned is one round of a fan-out stage.
type Fanned struct {
	Replies []replica.ToClient
	// The stage has had the orders of the replica's rounds up to Heard, and the frames up to Applied.
	Heard   int
	Applied wire.Position
}

// Rounds is how many the running replica has had.
func (m *Machine) Rounds() int { return m.process.rounds }

func (p *process) handOverAt() time.Duration {
	m := p.machine
	return m.site.Timeline.Now() + m.random.Latency(4*m.site.Speeds.Step)
}

func (p *process) giveOrders(orders *fanout.Orders) {
	p.fanout.orders = append(p.fanout.orders, inTransit[*fanout.Orders]{orders, p.handOverAt(), p.rounds})
	p.scheduleFanout()
}

func (p *process) scheduleFanout() {
	f, m := &p.fanout, p.machine
	at := fanout.Never
	if f.wakeAt != fanout.Never {
		at = max(m.Clock.when(f.wakeAt)+m.lateness, m.site.Timeline.Now()+m.site.Speeds.Step)
	}
	if len(f.orders) > 0 {
		at = min(at, f.orders[0].at)
	}
	if len(f.reports) > 0 {
		at = min(at, f.reports[0].at)
	}
	if at != fanout.Never {
		f.alarm.Set(at)
	}
}

func (p *process) fanoutRound() {
	if p.dead || p.frozen {
		return
	}
	f, m := &p.fanout, p.machine
	now, steady := m.site.Timeline.Now(), m.Clock.Steady()
	m.site.Recorder.Acting = m.Place
	for ; len(f.orders) > 0 && f.orders[0].at <= now; f.orders = f.orders[1:] {
		f.stage.Step(steady, f.orders[0].item)
		for _, order := range f.orders[0].item.List {
			if committed, isFrame := order.(fanout.Committed); isFrame {
				f.applied = committed.Frame.End()
			}
		}
	}
	effects := f.stage.Flush(steady)
	f.wakeAt, f.replies = effects.WakeAt, replica.AppendFanned(f.replies[:0], effects.Messages)
	round := Fanned{Replies: f.replies, Heard: p.rounds, Applied: f.applied}
	if len(f.orders) > 0 {
		round.Heard = f.orders[0].round - 1
	}
	m.site.Watcher.Fanned(m, round)
	p.reply(f.replies)
	if effects.Report != nil {
		f.reports = append(f.reports, inTransit[*fanout.Report]{item: effects.Report, at: p.handOverAt()})
	}
	for ; len(f.reports) > 0 && f.reports[0].at <= now; f.reports = f.reports[1:] {
		p.inbox = append(p.inbox, replica.FromFanout{Report: f.reports[0].item})
		p.schedule()
	}
	p.scheduleFanout()
}
