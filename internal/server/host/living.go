package host

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

const (
	// answerTime is how long a rescue waits to hear from the replicas that it takes for dead.
	answerTime = 2 * time.Second
	// noticeTime is how long a replica is given to notice that its cluster has died.
	noticeTime = 2 * time.Second
)

// pulse is what a replica tells without a login. It is zero if none of the clusters in question answers.
type pulse struct {
	cluster   wire.ClusterID
	node      wire.NodeID
	hasLeader bool
	isLost    bool // Its own disk. With security, one that has only just started looks the same.
	hasEnded  bool // It knows that most disks are lost.
}

// checkDead refuses to take the place of a cluster that runs. The successor would stop it, and purge its log from the archive.
// The rosters say where the predecessors have been known to run.
func checkDead(settings config.Config, predecessors []wire.ClusterID, rosters []wire.Membership) error {
	if findRunning(settings, predecessors, rosters) == nil {
		return nil
	}
	time.Sleep(noticeTime)
	running := findRunning(settings, predecessors, rosters)
	if running == nil {
		return nil
	}
	var nodes []wire.NodeID
	for _, p := range running {
		nodes = append(nodes, p.node)
	}
	return fmt.Errorf("cluster %v is running: its replicas %v answer, and the new cluster would stop them. If this is a trial, "+
		"make the seed with --rehearsal. Otherwise stop them first", running[0].cluster, nodes)
}

// findRunning gives the answers of a cluster that runs, or nil.
func findRunning(settings config.Config, clusters []wire.ClusterID, rosters []wire.Membership) []pulse {
	ctx, cancel := context.WithTimeout(context.Background(), answerTime)
	defer cancel()
	answers := make([][]pulse, len(rosters))
	together(len(rosters), func(r int) {
		voters := rosters[r].Voters()
		answers[r] = make([]pulse, len(voters))
		together(len(voters), func(i int) {
			if member, _ := rosters[r].Find(voters[i]); settings.Security == nil {
				answers[r][i] = plainPulse(ctx, member)
			} else {
				answers[r][i] = securePulse(ctx, member, settings.Security.CA, clusters)
			}
		})
	})
	for _, all := range answers {
		for _, cluster := range clusters {
			own := slices.DeleteFunc(slices.Clone(all), func(p pulse) bool { return p.cluster != cluster || p.node.IsRelay() })
			if isRunning(own, len(all)) {
				return own
			}
		}
	}
	return nil
}

// isRunning takes one replica's word for a leader, since the other voters may have been replaced since the roster.
func isRunning(answers []pulse, voters int) bool {
	intact, hasEnded := 0, false
	for _, p := range answers {
		if p.hasLeader {
			return true
		}
		if hasEnded = hasEnded || p.hasEnded; !p.isLost {
			intact++
		}
	}
	return intact > voters/2 && !hasEnded
}

func plainPulse(ctx context.Context, member wire.Member) pulse {
	connection, err := socket.DialTCP(ctx, member.Addr)
	if err != nil {
		return pulse{}
	}
	defer connection.Close()
	context.AfterFunc(ctx, func() { connection.Close() })
	if socket.Write[wire.Message](connection, &wire.Hello{Version: wire.ProtocolVersion}, &wire.StatusRequest{ID: 1}) != nil {
		return pulse{}
	}
	for reader := socket.NewReader(connection, nil); ; {
		answer, err := reader.Next()
		if err != nil {
			return pulse{}
		}
		if s, isStatus := answer.(*wire.Status); isStatus {
			return pulse{
				cluster: s.Cluster, node: s.Node, hasLeader: s.Leader != 0 && s.Wait.Cause == wire.NotWaiting,
				isLost: s.Standing == wire.Lost, hasEnded: s.Wait.Cause == wire.MajorityLost,
			}
		}
	}
}

// securePulse goes by the certificate at a replica's door, which says whose it is, and by /readyz, which anyone may ask.
func securePulse(ctx context.Context, member wire.Member, authority string, clusters []wire.ClusterID) (p pulse) {
	trust, err := security.Trusting(authority)
	if err != nil {
		return p
	}
	trust.ServerName, _, _ = net.SplitHostPort(member.Addr)
	connection, err := (&tls.Dialer{Config: trust}).DialContext(ctx, "tcp", member.Addr)
	if err != nil {
		return p
	}
	certificate := connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
	connection.Close()
	for _, cluster := range clusters {
		if (security.Identity{Cluster: cluster, Node: member.ID}).IsNamedBy(certificate) == nil {
			p.cluster, p.node = cluster, member.ID
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+member.HTTP+"/readyz", nil)
	if err != nil || p.cluster == 0 || member.HTTP == "" {
		return p
	}
	response, err := (&http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return p
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 4<<10))
	p.hasLeader, p.hasEnded = response.StatusCode == http.StatusOK, strings.Contains(string(reason), wire.HasStopped)
	p.isLost = strings.Contains(string(reason), wire.NotCaughtUp)
	return p
}
