package socket

import "crypto/tls"

// mostSessions is for the replicas, and for the relays that a client has used lately.
const mostSessions = 16

// sessionsAt keeps a session for each address. crypto/tls goes by the host's name, which several nodes may share, and each
// can resume only its own.
type sessionsAt struct {
	all     tls.ClientSessionCache
	address string
}

func (s sessionsAt) Get(string) (*tls.ClientSessionState, bool) { return s.all.Get(s.address) }

func (s sessionsAt) Put(_ string, session *tls.ClientSessionState) { s.all.Put(s.address, session) }
