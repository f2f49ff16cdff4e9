package perf

import (
	"maps"
	"slices"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	hostsession "tideline/internal/server/session"
	"tideline/internal/tools/perf/hardware"
)

// limits are the real sessions'. One is not read while it has too many bytes of writes unanswered, or too many of
// replies unsent, and its reads are held back while it is clogged. All of a run's clients are one user.
var limits = hostsession.DefaultLimits()

// sessions is the client connections of one process.
type sessions struct {
	open       map[replica.Connection]*session
	last       replica.Connection
	unanswered int
	// held are those that wait to be read until answers have gone out.
	held     []*session
	answered bool // Some have, in this turn.
}

// session is the server's end of a client's connection.
type session struct {
	process    *process
	connection replica.Connection
	in, out    *hardware.Stream

	writes     map[wire.RequestID]int // The sizes of those that are unanswered.
	unanswered int
	held       bool
	backlogged bool
	clogged    bool
	ended      bool
}

// accept opens a session, and returns the stream on which the client writes to it.
func (p *process) accept(from *hardware.Machine, client hardware.Receiver) (in, out *hardware.Stream) {
	all, network := &p.sessions, p.run.network
	if all.open == nil {
		all.open = make(map[replica.Connection]*session)
	}
	all.last++
	s := &session{process: p, connection: all.last, writes: make(map[wire.RequestID]int)}
	s.in = network.NewStream(from, p.machine, s, network.RoundTrip(from, p.machine))
	s.out = network.NewStream(p.machine, from, client, 0)
	s.out.OnSent = s.checkUnsent
	all.open[s.connection] = s
	return s.in, s.out
}

func (p *process) dropSessions() {
	for _, connection := range slices.Sorted(maps.Keys(p.sessions.open)) {
		s := p.sessions.open[connection]
		s.ended = true
		s.in.Break()
		s.out.Abort()
	}
}

func (p *process) sendToClient(outgoing replica.ToClient) {
	s := p.sessions.open[outgoing.Connection]
	if s == nil {
		return
	}
	if result, ok := outgoing.Message.(*wire.Result); ok {
		s.charge(-s.writes[result.ID])
		delete(s.writes, result.ID)
	}
	if outgoing.Message != nil {
		s.out.Write(outgoing.Message)
		p.dirty = append(p.dirty, s.out)
		s.checkUnsent()
	}
	if outgoing.Close {
		s.Closed()
	}
}

// resumeSessions reads again from the sessions that were waiting for answers, oldest first.
func (p *process) resumeSessions() {
	all := &p.sessions
	if !all.answered || all.unanswered > limits.UserUnanswered {
		return
	}
	all.answered = false
	held := all.held
	all.held = nil
	for _, s := range held {
		s.resume()
	}
}

func (s *session) resume() {
	s.held = false
	s.in.Resume()
}

func (s *session) charge(bytes int) {
	all := &s.process.sessions
	s.unanswered += bytes
	all.unanswered += bytes
	if bytes < 0 {
		all.answered = true
	}
}

// checkUnsent reacts to how much the client has yet to be sent.
func (s *session) checkUnsent() {
	if s.ended {
		return
	}
	unsent := s.out.Unsent()
	if s.backlogged && unsent <= limits.Backlog {
		s.backlogged = false
		s.process.run.clock.After(0, s.in.Resume)
	}
	clogs := !s.clogged && unsent > limits.Unsent/4
	clears := s.clogged && unsent < limits.Unsent/8
	if clogs || clears {
		s.clogged = clogs
		s.process.post(replica.ClientClogged{Connection: s.connection, Clogged: s.clogged}, 0)
	}
}

func (s *session) Admits(bytes int) bool {
	p := s.process
	wanted := s.unanswered + bytes
	overOwnLimit := s.unanswered > 0 && wanted > limits.Unanswered
	overSharedLimit := wanted > limits.FairShare && p.sessions.unanswered > limits.UserUnanswered
	switch {
	case p.paused:
		s.hold(func() { p.waiting = append(p.waiting, s.resume) })
	case overOwnLimit || overSharedLimit:
		s.hold(func() { p.sessions.held = append(p.sessions.held, s) })
	case s.out.Unsent() > limits.Backlog:
		s.backlogged = true
	default:
		return true
	}
	return false
}

// hold puts the session on a waiting list, unless it is on one.
func (s *session) hold(enlist func()) {
	if !s.held {
		s.held = true
		enlist()
	}
}

func (s *session) Receive(message wire.Message, bytes int) {
	if write, ok := message.(wire.Write); ok {
		s.writes[write.Routing().ID] += bytes
		s.charge(bytes)
		s.process.counts.writes++
	}
	s.process.clients.Push(queuedEvent{replica.FromClient{Connection: s.connection, Message: message}, bytes})
	s.process.wake()
}

func (s *session) SegmentDone() {}

func (s *session) Closed() {
	p := s.process
	s.ended = true
	s.in.Break()
	s.out.Close()
	s.charge(-s.unanswered)
	delete(p.sessions.open, s.connection)
	p.clients.Push(queuedEvent{event: replica.ClientGone{Connection: s.connection}})
	p.wake()
}
