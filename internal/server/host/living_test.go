package host

import (
	"crypto/tls"
	"net"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// The program is often installed ahead of the stop, while the release before still serves.
func TestAReplicaThatSpeaksAnotherProtocolIsNotTakenForDead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			defer connection.Close()
			socket.Write(connection, &wire.Result{Code: wire.WrongVersion})
		}
	}()
	roster := wire.Membership{Members: []wire.Member{{ID: 1, Addr: listener.Addr().String()}}}
	if findRunning(new(tls.Config), []wire.ClusterID{7}, []wire.Membership{roster}) == nil {
		t.Error("a seed could be made beside it")
	}
}
