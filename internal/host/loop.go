package host

import (
	"context"
	"time"

	"tideline/internal/host/peer"
	"tideline/internal/prefetch"
	"tideline/internal/replica"
	"tideline/internal/transport/poll"
	"tideline/internal/transport/queue"
	"tideline/internal/transport/socket"
	"tideline/internal/wire"
)

// clientEventsPerTurn bounds how long clients can keep the replica from its peers and its disk.
const clientEventsPerTurn = 1024

// turnPeriod is the least time between turns while clients keep the replica busy.
const turnPeriod = 250 * time.Microsecond

// inbox is where events wait for the replica, most pressing first.
type inbox struct {
	bell    queue.Bell
	urgent  *queue.Queue[replica.Event] // Control envelopes, finished jobs and the like.
	data    *queue.Queue[replica.Event] // The other envelopes.
	clients *queue.Queue[replica.Event]
}

func newInbox() inbox {
	bell := queue.NewBell()
	return inbox{
		bell:    bell,
		urgent:  queue.New[replica.Event](1<<20, bell),
		data:    queue.New[replica.Event](8<<20, bell),
		clients: queue.New[replica.Event](4<<20, bell),
	}
}

func (i inbox) shut() {
	i.urgent.Shut()
	i.data.Shut()
	i.clients.Shut()
}

// loop is the goroutine that owns the replica. It waits for nothing but the next event.
type loop struct {
	replica *replica.Replica
	inbox   inbox
	devices devices
	mesh    *peer.Mesh
	courier *courier
	notices *noticeLog
	began   time.Time

	urgent, data, clients []replica.Event // What was last taken from the inbox.
	stepped               int             // How many of clients are done.
}

// run returns why the replica halted, or why the context ended.
func (l *loop) run(ctx context.Context) error {
	defer l.inbox.shut()
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	pacer := poll.Pacer{Period: turnPeriod}
	defer pacer.Close()
	for {
		fromClients := l.stepClients()
		effects := l.turn()
		// Work that was put off is done while further clients gather, but never keeps the disk or a peer waiting.
		for until := l.now().Steady + turnPeriod; effects.Halt == nil && effects.WakeAt <= l.now().Steady && l.now().Steady < until; {
			effects = l.turn()
		}
		if effects.Halt != nil {
			return effects.Halt
		}
		if effects.WakeAt <= l.now().Steady && ctx.Err() == nil {
			continue
		}
		pacer.Rest(fromClients)
		alarm.Reset(effects.WakeAt - time.Since(l.began))
		select {
		case <-l.inbox.bell:
		case <-alarm.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (l *loop) now() replica.Now {
	now := time.Now()
	return replica.Now{Steady: now.Sub(l.began), Wall: now.UnixMilli()}
}

// turn takes in what the peers and the jobs have brought, and carries out all effects.
func (l *loop) turn() *replica.Effects {
	l.urgent, l.data = l.inbox.urgent.Take(l.urgent), l.inbox.data.Take(l.data)
	l.step(l.urgent)
	l.step(l.data)
	effects := l.replica.Flush(l.now())
	l.carryOut(effects)
	return effects
}

// stepClients returns how many events it took.
func (l *loop) stepClients() int {
	leftOver := l.stepped < len(l.clients)
	if !leftOver {
		l.clients, l.stepped = l.inbox.clients.Take(l.clients), 0
	}
	clients := l.clients[l.stepped:min(len(l.clients), l.stepped+clientEventsPerTurn)]
	l.stepped += len(clients)
	if leftOver || l.stepped < len(l.clients) {
		l.inbox.bell.Ring() // There is more, or there may be: this turn did not look in the clients' queue.
	}
	l.step(clients)
	return len(clients)
}

func (l *loop) step(events []replica.Event) {
	now := l.now()
	for at, event := range events {
		foresee(events[at:])
		l.replica.Step(now, event)
	}
}

// foresee prefetches what the replica will look at in appends that are a little further on.
func foresee(events []replica.Event) {
	const foresight = 4
	if request := appendAt(events, 2*foresight); request != nil {
		prefetch.Value(request)
	}
	if request := appendAt(events, foresight); request != nil && len(request.Batches) > 0 {
		prefetch.Value(&request.Batches[0])
	}
}

func appendAt(events []replica.Event, at int) (request *wire.AppendRequest) {
	if at < len(events) {
		fromClient, _ := events[at].(replica.FromClient)
		request, _ = fromClient.Message.(*wire.AppendRequest)
	}
	return request
}

// carryOut starts with what appends are waiting for: the disk and the peers.
func (l *loop) carryOut(effects *replica.Effects) {
	for _, job := range effects.Jobs {
		go func() {
			job.Run(l.devices.forJob(job.Kind))
			l.inbox.urgent.Put(0, replica.JobDone{Job: job})
		}()
	}
	if effects.Members != nil {
		l.mesh.Learn(effects.Members)
	}
	for _, envelope := range effects.ToPeers {
		l.mesh.Send(envelope)
	}
	if len(effects.ToClients) > 0 {
		l.courier.send(effects.ToClients)
	}
	socket.Recycle(effects.Spent)
	for _, posted := range effects.Notices {
		l.notices.post(posted)
	}
}
