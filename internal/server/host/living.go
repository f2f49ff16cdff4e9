package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/storage/rescue"
	"tideline/internal/core/storage/store"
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

// lifeSign is what a replica tells without a login. It is zero if none of the clusters in question answers.
type lifeSign struct {
	cluster   wire.ClusterID
	node      wire.NodeID
	hasLeader bool
	isLost    bool // Its own disk. With security, one that has only just started looks the same.
	hasEnded  bool // It knows that most disks are lost.
	// isUnchecked says that it could not be asked, since its certificate did not verify or its protocol is another. It may well have a leader.
	isUnchecked bool
}

// checkDead refuses to take the place of a cluster that runs. The successor would stop it, and purge its log from the archive.
// It adds to the watch what it learns. The archive may be nil.
func checkDead(settings config.Config, archive store.Archive, predecessors []wire.ClusterID, watch *rescue.Watch) error {
	pulses, err := readPulses(archive, predecessors)
	if err != nil {
		return err
	}
	isQuiet := watch.HasWaited && watch.HasSeen(pulses)
	watch.HasWaited = archive != nil
	watch.Note(pulses)
	if err := checkSilent(settings, predecessors, watch.Rosters); err != nil || archive == nil || isQuiet || watch.MayBeRunning {
		return err
	}
	// One more beat may have been on its way when the leader died.
	for range 2 {
		time.Sleep(beatWait)
		if pulses, err = readPulses(archive, predecessors); err != nil || watch.HasSeen(pulses) {
			return err
		}
		watch.Note(pulses)
	}
	return fmt.Errorf("a cluster of %v is running: none of its replicas answers here, but its leader still writes to the archive, and the "+
		"new cluster would stop it. If this is a trial, make the seed with --rehearsal. Otherwise stop it first, or, if you cannot "+
		"reach it, make the seed with --replace-running", predecessors)
}

func readPulses(archive store.Archive, clusters []wire.ClusterID) (pulses []store.Pulse, _ error) {
	for i := 0; archive != nil && i < len(clusters); i++ {
		pulse, err := store.ReadPulse(archive, clusters[i])
		if err != nil {
			return nil, fmt.Errorf("could not tell from the archive whether cluster %v is running: %w. A forced restart can do without, "+
				"if its config has no [archive]", clusters[i], err)
		}
		if pulse.Beat != 0 {
			pulses = append(pulses, pulse)
		}
	}
	return pulses, nil
}

// checkSilent calls on the predecessors wherever they have been known to run.
func checkSilent(settings config.Config, predecessors []wire.ClusterID, rosters []wire.Membership) error {
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	if settings.Security != nil {
		var err error
		if trust, err = security.Trusting(settings.Security.CA); err != nil {
			return err
		}
	}
	if findRunning(trust, predecessors, rosters) == nil {
		return nil
	}
	time.Sleep(noticeTime)
	running := findRunning(trust, predecessors, rosters)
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
func findRunning(trust *tls.Config, clusters []wire.ClusterID, rosters []wire.Membership) []lifeSign {
	ctx, cancel := context.WithTimeout(context.Background(), answerTime)
	defer cancel()
	answers := make([][]lifeSign, len(rosters))
	together(len(rosters), func(r int) {
		voters := rosters[r].Voters()
		answers[r] = make([]lifeSign, len(voters))
		together(len(voters), func(i int) {
			// The config is the new cluster's, so it does not say whether the old one has security.
			member, _ := rosters[r].Find(voters[i])
			plain := make(chan lifeSign, 1)
			go func() { plain <- plainAnswer(ctx, member, clusters) }()
			answers[r][i] = cmp.Or(secureAnswer(ctx, member, trust.Clone(), clusters), <-plain)
		})
	})
	for _, all := range answers {
		for _, cluster := range clusters {
			own := slices.DeleteFunc(slices.Clone(all), func(p lifeSign) bool { return p.cluster != cluster || p.node.IsRelay() })
			if isRunning(own, len(all)) {
				return own
			}
		}
	}
	return nil
}

// isRunning takes one replica's word for a leader, since the other voters may have been replaced since the roster.
func isRunning(answers []lifeSign, voters int) bool {
	intact, hasEnded := 0, false
	for _, p := range answers {
		if p.hasLeader || p.isUnchecked {
			return true
		}
		if hasEnded = hasEnded || p.hasEnded; !p.isLost {
			intact++
		}
	}
	return intact > voters/2 && !hasEnded
}

func plainAnswer(ctx context.Context, member wire.Member, clusters []wire.ClusterID) lifeSign {
	connection, err := socket.DialTCP(ctx, member.Addr)
	if err != nil {
		return lifeSign{}
	}
	defer connection.Close()
	context.AfterFunc(ctx, func() { connection.Close() })
	if socket.Write[wire.Message](connection, &wire.Hello{Version: wire.ProtocolVersion}, &wire.StatusRequest{ID: 1}) != nil {
		return lifeSign{}
	}
	for reader := socket.NewReader(connection, nil); ; {
		message, err := reader.Next()
		if err != nil {
			return lifeSign{}
		}
		if refusal, isResult := message.(*wire.Result); isResult && refusal.Code == wire.WrongVersion && len(clusters) > 0 {
			return lifeSign{cluster: clusters[0], node: member.ID, isUnchecked: true} // It does not say whose it is.
		}
		if s, isStatus := message.(*wire.Status); isStatus {
			return lifeSign{
				cluster: s.Cluster, node: s.Node, hasLeader: s.Leader != 0 && s.Wait.Cause == wire.NotWaiting,
				isLost: s.Standing == wire.Lost, hasEnded: s.Wait.Cause == wire.MajorityLost,
			}
		}
	}
}

// secureAnswer goes by the certificate at a replica's door, which says whose it is, and by /readyz, which anyone may ask.
func secureAnswer(ctx context.Context, member wire.Member, trust *tls.Config, clusters []wire.ClusterID) (p lifeSign) {
	trust.ServerName, _, _ = net.SplitHostPort(member.Addr)
	connection, err := (&tls.Dialer{Config: trust}).DialContext(ctx, "tcp", member.Addr)
	var certificate *x509.Certificate
	if failure, isUnchecked := errors.AsType[*tls.CertificateVerificationError](err); isUnchecked {
		certificate, p.isUnchecked = failure.UnverifiedCertificates[0], true
	} else if err != nil {
		return p
	} else {
		certificate = connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
		connection.Close()
	}
	for _, cluster := range clusters {
		if (security.Identity{Cluster: cluster, Node: member.ID}).IsNamedBy(certificate) == nil {
			p.cluster, p.node = cluster, member.ID
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+member.HTTP+"/readyz", nil)
	if err != nil || p.cluster == 0 || p.isUnchecked || member.HTTP == "" {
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
