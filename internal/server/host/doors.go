package host

import (
	"fmt"
	"net"

	"tideline/internal/net/gate"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
)

// doorPlan says where one protocol is served.
type doorPlan struct {
	address string // The node's own, or "".
	portOf  func(*config.Listener) *config.Port
	network socket.Network
	alerts  bool // See security.Keyring.ForListener.
}

// openDoor returns nil if the node has no port for the door. Its ports divide the places for strangers, which the open files allow for.
func (m *machine) openDoor(settings config.Config, plan doorPlan, options gate.Options) (net.Listener, error) {
	var listeners []*config.Listener
	if plan.address != "" {
		listeners = append(listeners, nil)
	}
	for i := range settings.Listeners {
		if listener := &settings.Listeners[i]; settings.Binding(plan.portOf(listener)) != "" {
			listeners = append(listeners, listener)
		}
	}
	var gates []net.Listener
	strangers := options.Strangers
	for _, listener := range listeners {
		address := settings.Listening(plan.address)
		if listener != nil {
			address = settings.Binding(plan.portOf(listener))
		}
		options.Label, options.TLS = listener, m.keyring.ForListener(listener, plan.alerts)
		options.Strangers = max(strangers/len(listeners), 1)
		guarded, err := m.guard(plan.network, address, options)
		if err != nil && listener != nil {
			return nil, fmt.Errorf("listener %q: %w", listener.Name, err)
		} else if err != nil {
			return nil, err
		}
		gates = append(gates, guarded)
	}
	return gate.Join(gates), nil
}
