package local

import (
	"net"
	"runtime"
	"testing"
)

// The copy stands for that of a child which has been forked, and has not yet started its own program.
func TestUnlistenFreesAPortThatAChildStillHolds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("NOT RUN: only Linux can shut a listener down")
	}
	ports, err := ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	listener, err := net.Listen("tcp", loopback(ports.First))
	if err != nil {
		t.Fatal(err)
	}
	copied, err := listener.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	Unlisten(listener)
	if err := probe(loopback(ports.First)); err != nil {
		t.Error(err)
	}
}

func TestAHundredRelaysEachGetPortsOfTheirOwn(t *testing.T) {
	const relays = 100
	// Founding is not what is tested, so the program is one that does nothing.
	cluster, err := Open(Options{Dir: t.TempDir(), Binary: "true", Relays: relays, Faults: true})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	taken := map[string]bool{}
	for _, node := range cluster.Everyone() {
		c := node.Config
		for _, address := range []string{c.Addr, c.Peer, c.Kafka, c.HTTP, c.Testing.FaultAddr} {
			taken[address] = true
		}
	}
	if len(taken) != 5*(5+relays) || len(configPaths(cluster.options.Dir)) != 5+relays {
		t.Errorf("%d addresses in %d configs", len(taken), len(configPaths(cluster.options.Dir)))
	}
}
