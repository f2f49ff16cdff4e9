package local

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
)

const (
	// PortCount is the size of a cluster's range of ports.
	PortCount = 100
	// MaxNodes is how many replicas and relays the range has room for. Relays take their ports from the top down.
	MaxNodes = 19
	// MaxRelays is for a cluster that chooses its own ports, and so can take further ranges.
	MaxRelays = 1000
	// DefaultPort starts the range that puts replica 1's Kafka door where Kafka clients look first.
	DefaultPort = 9092 - kafkaPorts
)

// Where each kind of port starts within the range.
const (
	nativePorts = 0
	peerPorts   = 20
	kafkaPorts  = 40
	httpPorts   = 60
	faultPorts  = 80
	claimPort   = PortCount - 1
)

// Free ranges are sought below the ports that the kernel gives to outgoing connections. Otherwise a client could be
// given the port of a replica that is down, which could then not restart.
const (
	lowestPort  = 10000
	highestPort = 32000
)

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func address(first, kind int, id wire.NodeID) string {
	if id.IsRelay() {
		id = MaxNodes - (id-wire.FirstRelay)%MaxNodes
	}
	return loopback(first + kind + int(id) - 1)
}

func memberAt(first int, id wire.NodeID) config.Member {
	return config.Member{
		ID:    id,
		Addr:  address(first, nativePorts, id),
		Peer:  address(first, peerPorts, id),
		Kafka: address(first, kafkaPorts, id),
		HTTP:  address(first, httpPorts, id),
	}
}

// firstPort undoes memberAt.
func firstPort(member config.Member) int {
	native, _ := netip.ParseAddrPort(member.Addr)
	return int(native.Port()) - nativePorts - int(member.ID) + 1
}

// Ports is a claim on a range of PortCount ports.
type Ports struct {
	First int
	claim net.Listener
}

// ReservePorts finds a free range. It listens on the range's last port, which no replica uses, so that no other
// caller in any process takes the range, even while all of its replicas are down.
func ReservePorts() (*Ports, error) {
	for _, number := range rand.Perm((highestPort - lowestPort) / PortCount) {
		first := lowestPort + number*PortCount
		claim, err := net.Listen("tcp", loopback(first+claimPort))
		if err != nil {
			continue
		}
		for port := first; port < first+claimPort && err == nil; port++ {
			err = probe(loopback(port))
		}
		if err == nil {
			return &Ports{First: first, claim: claim}, nil
		}
		claim.Close()
	}
	return nil, errors.New("found no range of free ports on loopback")
}

// Member is a node's addresses in the range.
func (p *Ports) Member(id wire.NodeID) config.Member { return memberAt(p.First, id) }

// Release gives the range back.
func (p *Ports) Release() { p.claim.Close() }

func checkFree(members ...config.Member) error {
	for _, member := range members {
		for _, address := range []string{member.Addr, member.Peer, member.Kafka, member.HTTP} {
			if err := probe(address); err != nil {
				return err
			}
		}
	}
	return nil
}

func probe(address string) error {
	listener, err := socket.TCP{}.Listen(address)
	if err != nil {
		return err
	}
	return Unlisten(listener)
}

// Unlisten closes a TCP listener so that its port is free at once. To close it is not enough: a child that was forked while
// it was open has a copy, until the child starts its own program. On Linux, shutdown(2) stops the copies listening too.
func Unlisten(listener net.Listener) error {
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) { syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return listener.Close()
}
