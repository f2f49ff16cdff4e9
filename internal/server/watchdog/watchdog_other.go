//go:build !linux

package watchdog

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"

	"tideline/internal/net/socket"
)

// Network has no watchdog on this system.
type Network struct {
	socket.TCP
	Log       *slog.Logger
	Fallbacks *Fallbacks
	Running   *sync.WaitGroup
}

// Listen is the plain network's.
func (n Network) Listen(address string) (net.Listener, error) { return n.TCP.Listen(address) }

// Run is not supported on this system.
func Run(context.Context, *slog.Logger) error { return errors.ErrUnsupported }
