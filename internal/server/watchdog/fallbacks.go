package watchdog

import (
	"encoding/json"
	"sync/atomic"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// Fallbacks tells the watchdog where it may forward connections. Any goroutine may use it.
type Fallbacks struct {
	self    identity
	encoded atomic.Pointer[[]byte] // A fallbackList.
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
}

// NewFallbacks starts from the members in the configuration.
func NewFallbacks(settings config.Config) *Fallbacks {
	f := &Fallbacks{self: identity{settings.Cluster, settings.ID, settings.Security}}
	f.Learn(settings.WireMembers())
	return f
}

// Learn replaces the list. It leaves out relays, since a client's password must not reach one that it did not choose.
func (f *Fallbacks) Learn(nodes []wire.Member) {
	list := fallbackList{Self: f.self}
	for _, node := range nodes {
		isUsable := node.Kafka != "" && node.HTTP != "" // The watchdog asks the HTTP door whether the node is ready.
		if isUsable && node.ID != f.self.Node && !node.ID.IsRelay() {
			list.Members = append(list.Members, node)
		}
	}
	encoded, _ := json.Marshal(list) // It has only numbers and strings.
	f.encoded.Store(&encoded)
}
