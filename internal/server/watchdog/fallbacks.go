package watchdog

import (
	"cmp"
	"encoding/json"
	"sync/atomic"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// Fallbacks tells each watchdog where it may forward connections. Any goroutine may use it.
type Fallbacks struct {
	self      identity
	own       port
	listeners map[string]*port // By where they bind.
}

// port is one of the replica's Kafka ports. Its clients go only to the same listener elsewhere, or they would be told addresses
// that they cannot reach.
type port struct {
	listener *config.Listener       // Nil for the node's own.
	encoded  atomic.Pointer[[]byte] // A fallbackList.
}

// identity is what the watchdog needs to open its replica's keyring.
type identity struct {
	Cluster  wire.ClusterID
	Node     wire.NodeID
	Security *config.Security
}

type fallbackList struct {
	Self    identity
	Members []wire.Member
	// TakesCertificates rules out forwarding, since such a login ends with the TLS that carried it.
	TakesCertificates bool
}

// NewFallbacks starts from the members in the configuration.
func NewFallbacks(settings config.Config) *Fallbacks {
	f := &Fallbacks{self: identity{settings.Cluster, settings.ID, settings.Security}, listeners: map[string]*port{}}
	for _, listener := range settings.Listeners {
		f.listeners[settings.Binding(listener.Kafka)] = &port{listener: &listener}
	}
	f.Learn(settings.WireMembers())
	return f
}

func (f *Fallbacks) portAt(address string) *port { return cmp.Or(f.listeners[address], &f.own) }

// Learn replaces the lists. It leaves out relays, since a client's password must not reach one that it did not choose.
func (f *Fallbacks) Learn(nodes []wire.Member) {
	f.own.learn(f.self, nodes)
	for _, port := range f.listeners {
		port.learn(f.self, nodes)
	}
}

func (p *port) learn(self identity, nodes []wire.Member) {
	list := fallbackList{Self: self, TakesCertificates: p.listener.TakesCertificates()}
	for _, node := range nodes {
		if p.listener != nil {
			node.Kafka = p.listener.Kafka.Of(node.ID)
		}
		isUsable := node.Kafka != "" && node.HTTP != "" // The watchdog asks the HTTP door whether the node is ready.
		if isUsable && node.ID != self.Node && !node.ID.IsRelay() {
			list.Members = append(list.Members, node)
		}
	}
	encoded, _ := json.Marshal(list) // It has only numbers and strings.
	p.encoded.Store(&encoded)
}
