// Package securitytest gives tests the files of a cluster that has security, without any running replica.
package securitytest

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
)

// Cluster is a directory with an authority and the user security.Admin.
type Cluster struct {
	T   testing.TB
	Dir string
	ID  wire.ClusterID
	// Forebears are the dead clusters that it carries on from.
	Forebears []wire.ClusterID
}

// NewCluster makes one that lasts as long as the test.
func NewCluster(t testing.TB, id wire.ClusterID) Cluster {
	c := Cluster{T: t, Dir: t.TempDir(), ID: id}
	c.must(security.Establish(c.Dir))
	return c
}

func (c Cluster) must(err error) {
	c.T.Helper()
	if err != nil {
		c.T.Fatal(err)
	}
}

// Enrol gives a replica on loopback a certificate, under a name that no real replica in the directory has.
func (c Cluster) Enrol(id wire.NodeID) config.Config {
	settings, name := config.Default(), fmt.Sprintf("enrolled-%v-%d", c.ID, id)
	settings.Cluster, settings.DataDir = c.ID, name
	settings.Member = config.Member{ID: id, Addr: "127.0.0.1:1", Peer: "127.0.0.1:2"}
	settings.Members = []config.Member{settings.Member}
	if id.IsRelay() {
		settings.Members = []config.Member{{ID: 1, Addr: "127.0.0.1:3", Peer: "127.0.0.1:4"}}
	}
	settings.Security = &config.Security{Forebears: c.Forebears}
	c.must(security.Enrol(c.Dir, name, settings))
	settings, err := config.Load(filepath.Join(c.Dir, name+".toml"))
	c.must(err)
	return settings
}

// Keyring is that of a newly enrolled replica.
func (c Cluster) Keyring(id wire.NodeID) *security.Keyring {
	keyring, err := security.Open(c.Enrol(id))
	c.must(err)
	keyring.SetUsers(wire.Users{}, access.Fresh)
	return keyring
}

// EnrolWithoutPredecessors gives a replica a certificate that names only itself.
func (c Cluster) EnrolWithoutPredecessors(id wire.NodeID) (config.Config, tls.Certificate) {
	settings := c.Enrol(id)
	authority, err := tls.LoadX509KeyPair(settings.Security.CA, filepath.Join(c.Dir, security.AuthorityKeyFile))
	c.must(err)
	own, err := tls.LoadX509KeyPair(settings.Security.Cert, settings.Security.Key)
	c.must(err)
	own.Leaf.URIs = []*url.URL{security.Identity{Cluster: c.ID, Node: id}.URI()}
	certificate, err := x509.CreateCertificate(rand.Reader, own.Leaf, authority.Leaf, own.Leaf.PublicKey, authority.PrivateKey)
	c.must(err)
	c.must(os.WriteFile(settings.Security.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644))
	own, err = tls.LoadX509KeyPair(settings.Security.Cert, settings.Security.Key)
	c.must(err)
	return settings, own
}

// Password is the admin's.
func (c Cluster) Password() string {
	text, err := os.ReadFile(filepath.Join(c.Dir, security.AdminPasswordFile))
	c.must(err)
	return strings.TrimSpace(string(text))
}
