package gate

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/check/knownbug"
)

// street is a listener whose next connection comes from the address that the test chooses.
type street struct {
	net.Listener
	next net.Conn
}

type pipeFrom struct {
	net.Conn
	address netip.Addr
}

func (p pipeFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.address, 1))
}

func (s *street) Accept() (net.Conn, error) {
	next := s.next
	if s.next = nil; next == nil {
		return nil, net.ErrClosed
	}
	return next, nil
}

// startStreet returns a way to arrive and perhaps say a byte. That gives nil if the gate turns the newcomer away.
func startStreet(options Options) (arrive func(address netip.Addr, speaks bool) net.Conn) {
	source := new(street)
	listener := Guard(source, options)
	return func(address netip.Addr, speaks bool) net.Conn {
		server, client := net.Pipe()
		source.next = pipeFrom{server, address}
		accepted, _ := listener.Accept()
		if accepted != nil && speaks {
			go client.Write([]byte{0})
			accepted.Read(make([]byte, 1))
		}
		return accepted
	}
}

func TestAFloodOfStrangersKeepsNobodyWaitingAndTakesNoHonestPlace(t *testing.T) {
	const places = 64
	honest, other := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("192.0.2.1")
	for name, flood := range map[string]struct {
		from   func(n int) netip.Addr
		speaks bool
		member bool
	}{
		"silent, from the same address": {from: func(int) netip.Addr { return honest }},
		"speaking, from one address":    {from: func(int) netip.Addr { return other }, speaks: true},
		"speaking, from one IPv6 network": {speaks: true, from: func(n int) netip.Addr {
			return netip.AddrFrom16([16]byte{0: 0x20, 14: byte(n >> 8), 15: byte(n)})
		}},
		"speaking, each from its own address": {speaks: true, member: true, from: func(n int) netip.Addr {
			return netip.AddrFrom4([4]byte{172, 16, byte(n >> 8), byte(n)})
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			options := Options{Connections: 10, Strangers: places}
			if flood.member {
				options.Members = []string{honest.String()}
			}
			arrive, began, arrivals := startStreet(options), time.Now(), 0
			surge := func() {
				for range 20 * places {
					arrivals++
					arrive(flood.from(arrivals), flood.speaks)
				}
			}
			surge()
			lanes := []net.Conn{arrive(honest, true), arrive(honest, true), arrive(honest, true)}
			surge()
			expect(t, time.Since(began) <= fairTime, name+": the kernel's queue moves")
			for _, lane := range lanes {
				expect(t, lane != nil && Admit(lane) == nil, name+": an honest connection has time to log in")
			}
		})
	}
}

func TestACrowdThatIsLoggingInWaitsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arrive := startStreet(Options{Connections: 1000, Strangers: 8})
		for range 1000 {
			client := arrive(netip.MustParseAddr("10.0.0.1"), true)
			expect(t, client != nil, "nobody is turned away")
			time.AfterFunc(fairTime/2, func() {
				if err := Admit(client); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(fairTime)
	})
}

// Until it has logged in, nothing tells the honest connection from the others.
func TestALoginHasAPlaceInAFloodFromItsOwnAddress(t *testing.T) {
	bug := knownbug.Expect(t, "K39")
	synctest.Test(t, func(t *testing.T) {
		const places = 64
		arrive, balancer := startStreet(Options{Connections: 10, Strangers: places}), netip.MustParseAddr("10.0.0.1")
		for range 20 * places {
			arrive(balancer, true)
		}
		if arrive(balancer, true) == nil {
			bug.Errorf("the honest connection was turned away")
		}
	})
}
