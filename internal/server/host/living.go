package host

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

// answerTime is how long a rescue waits to hear from the replicas that it takes for dead.
const answerTime = 2 * time.Second

// checkDead refuses to take the place of a cluster while most of its voters answer. The successor would stop them, and its log is shorter.
func checkDead(settings config.Config, membership wire.Membership) error {
	ctx, cancel := context.WithTimeout(context.Background(), answerTime)
	defer cancel()
	voters := membership.Voters()
	running := make([]wire.NodeID, len(voters))
	together(len(voters), func(i int) {
		if member, _ := membership.Find(voters[i]); isRunning(ctx, settings, member) {
			running[i] = member.ID
		}
	})
	if running = slices.DeleteFunc(running, func(id wire.NodeID) bool { return id == 0 }); len(running) <= len(voters)/2 {
		return nil
	}
	return fmt.Errorf("cluster %v is running: its replicas %v answer, and the new cluster would stop them. If this is a trial, "+
		"add --rehearsal. Otherwise stop them first", settings.Cluster, running)
}

// isRunning needs no login. With security, the certificate at a replica's door says whose it is.
func isRunning(ctx context.Context, settings config.Config, member wire.Member) bool {
	connection, err := socket.DialTCP(ctx, member.Addr)
	if err != nil {
		return false
	}
	defer connection.Close()
	context.AfterFunc(ctx, func() { connection.Close() })
	if settings.Security != nil {
		trust, err := security.Trusting(settings.Security.CA)
		if err != nil {
			return false
		}
		trust.ServerName, _, _ = net.SplitHostPort(member.Addr)
		secured := tls.Client(connection, trust)
		identity := security.Identity{Cluster: settings.Cluster, Node: member.ID}
		return secured.HandshakeContext(ctx) == nil && identity.IsNamedBy(secured.ConnectionState().PeerCertificates[0]) == nil
	}
	if socket.Write[wire.Message](connection, &wire.Hello{Version: wire.ProtocolVersion, Cluster: settings.Cluster}) != nil {
		return false
	}
	answer, _ := socket.NewReader(connection, nil).Next()
	_, isWelcome := answer.(*wire.Welcome)
	return isWelcome
}
