package socket

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// arrival is a message of busyBytes that a reader is waiting for.
type arrival struct {
	client  net.Conn
	outcome chan error
}

// beginArrival sends so many of its bytes, as soon as the reader takes them.
func beginArrival(t *testing.T, allowance *Allowance, bytes int) arrival {
	client, server := net.Pipe()
	t.Cleanup(func() { client.Close() })
	reader := NewReader(server, nil)
	reader.ChargeTo(allowance, func() { server.Close() })
	a := arrival{client, make(chan error, 1)}
	go func() {
		defer reader.Close()
		a.outcome <- reader.Await(busyBytes)
	}()
	go client.Write(make([]byte, bytes))
	synctest.Wait()
	return a
}

func TestStalledConnectionsGiveWayOnlyWhenTheirAllowanceRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := NewAllowance(100 * busyBytes)
		alice, bob := node.Share(4*busyBytes), node.Share(4*busyBytes)
		bobs, slow := beginArrival(t, bob, 1), beginArrival(t, alice, 1)
		go func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = slow.client.Write([]byte{0})
			}
		}()
		for range 4 { // The last one overdraws.
			beginArrival(t, alice, 1)
		}
		live := beginArrival(t, alice, busyBytes)
		time.Sleep(stallLimit + time.Second)
		if len(live.outcome) == 0 || <-live.outcome != nil {
			t.Error("a whole message is still waiting behind stalled ones")
		}
		if len(slow.outcome) > 0 || len(bobs.outcome) > 0 {
			t.Error("a slow connection was evicted, or that of a user with memory to spare")
		}
		slow.client.Close()
		time.Sleep(3 * time.Second) // For its writer to notice.
	})
}

func TestAConnectionThatTricklesCannotKeepTheOverdraft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		alice := NewAllowance(100 * busyBytes).Share(4 * busyBytes)
		var tricklers []arrival
		for range 5 { // The last one overdraws.
			trickler := beginArrival(t, alice, 1)
			tricklers = append(tricklers, trickler)
			go func() {
				for err := error(nil); err == nil; time.Sleep(time.Second) {
					_, err = trickler.client.Write([]byte{0})
				}
			}()
		}
		live := beginArrival(t, alice, busyBytes)
		time.Sleep(stallLimit + time.Second)
		if len(live.outcome) == 0 || <-live.outcome != nil {
			t.Error("a whole message is still waiting behind one that trickles")
		}
		for _, trickler := range tricklers {
			trickler.client.Close()
		}
		time.Sleep(3 * time.Second) // For their writers to notice.
	})
}
