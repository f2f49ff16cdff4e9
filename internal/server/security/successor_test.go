package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

// The IDs all end alike.
const live, unrelated, seeded wire.ClusterID = 0x1111_0000_0000_abcd, 0x2222_0000_0000_abcd, 0x5eed_0000_0000_abcd

// isHeard reports whether a replica of the cluster would ask the holder of a key if it carries on from that cluster.
func isHeard(cluster securitytest.Cluster, holder *security.Keyring) bool {
	leaf := must(holder.ForPeers().GetCertificate(nil)).Leaf
	return cluster.Keyring(1).ToOtherCluster(nil).VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}) == nil
}

func TestAKeyCanStopOnlyTheForebearsThatItsCertificateNames(t *testing.T) {
	cluster := securitytest.NewCluster(t, live)
	for who, example := range map[string]struct {
		id        wire.ClusterID
		forebears []wire.ClusterID
		heard     bool
	}{
		"a successor":                 {seeded, []wire.ClusterID{live}, true},
		"a successor's successor":     {seeded, []wire.ClusterID{live, seeded + 1}, true},
		"another cluster's successor": {seeded, []wire.ClusterID{unrelated}, false},
		"a rehearsal":                 {config.NewRehearsalID(), []wire.ClusterID{live}, false},
		"an unseeded cluster":         {unrelated, nil, false},
	} {
		other := cluster
		other.ID, other.Forebears = example.id, example.forebears
		if heard := isHeard(cluster, other.Keyring(3)); heard != example.heard {
			t.Errorf("%s: heard is %v", who, heard)
		}
	}
}

func TestASuccessorGetsNoCertificateThatNamesNoForebear(t *testing.T) {
	cluster := securitytest.NewCluster(t, live)
	settings := cluster.Enrol(1)
	settings.Cluster = seeded
	if security.Certify(cluster.Dir, settings) == nil {
		t.Error("it was certified, and its key could stop any cluster")
	}
}

// The next add-host would copy the settings from that config, and be refused in turn.
func TestAnEnrolmentThatIsRefusedLeavesNoConfig(t *testing.T) {
	cluster := securitytest.NewCluster(t, live)
	settings := cluster.Enrol(1)
	settings.Cluster = seeded
	err := security.Enrol(cluster.Dir, "refused", settings)
	if left := must(filepath.Glob(filepath.Join(cluster.Dir, "refused*"))); err == nil || left != nil {
		t.Errorf("it gave %v, and left %q", err, left)
	}
}

// Such a key may be any seeded cluster's. A true successor must not serve with it, or its predecessor would never stop.
func TestACertificateThatNamesNoPredecessorIsNeitherHeardNorUsed(t *testing.T) {
	cluster := securitytest.NewCluster(t, live)
	other := cluster
	other.ID, other.Forebears = seeded+1, []wire.ClusterID{unrelated}
	settings, certificate := other.EnrolWithoutPredecessors(3)
	shown := tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}}
	if cluster.Keyring(1).ToOtherCluster(nil).VerifyConnection(shown) == nil {
		t.Error("the thief of its key could stop the cluster")
	}
	if _, err := security.Open(settings); err == nil || !strings.Contains(err.Error(), "security.forebears") {
		t.Errorf("starting with it gave %v", err)
	}
}
