package machine

import (
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// Session is a connection from inside the replica's own process, as a door has. It ends only when the process does.
type Session struct {
	process *process
	number  replica.Connection
	receive func(wire.Message)
}

// Open starts a session with a replica that is listening.
func (m *Machine) Open(receive func(wire.Message)) *Session {
	m.lastConnection++
	s := &Session{process: m.process, number: m.lastConnection, receive: receive}
	m.process.sessions = append(m.process.sessions, s)
	return s
}

// Ended reports whether the process has gone.
func (s *Session) Ended() bool { return s.process.dead }

// Submit gives the replica a message.
func (s *Session) Submit(message wire.Message) {
	s.process.post(replica.FromClient{Connection: s.number, Message: message})
}

func (p *process) deliverWithin(out replica.ToClient) {
	for _, s := range p.sessions {
		if s.number == out.Connection {
			p.machine.site.Timeline.After(0, func() {
				if !p.dead {
					s.receive(out.Message)
				}
			})
		}
	}
}
