package security_test

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

func TestASignatureOutlivesItsCertificateAndItsAuthoritysTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former, statement := securitytest.NewCluster(t, 7), []byte("statement")
		signature := must(former.Keyring(1).Sign(statement))
		time.Sleep(3 * 365 * 24 * time.Hour)
		path := filepath.Join(securitytest.NewCluster(t, 7).Dir, security.AuthorityFile)
		if must(security.ReadAuthorities(path)).Verify(statement, signature, []wire.ClusterID{7}) == nil {
			t.Error("it passed without its authority")
		}
		both := append(must(os.ReadFile(path)), must(os.ReadFile(filepath.Join(former.Dir, security.AuthorityFile)))...)
		must(0, os.WriteFile(path, both, 0o644))
		if err := must(security.ReadAuthorities(path)).Verify(statement, signature, []wire.ClusterID{7}); err != nil {
			t.Error(err)
		}
	})
}

// The certificate's last valid day comes after its authority's.
func TestASignatureOutlivesAnAuthorityThatExpiresFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		cluster, statement := securitytest.NewCluster(t, 7), []byte("statement")
		time.Sleep(19 * year)
		signature := must(cluster.Keyring(1).Sign(statement))
		authorities := must(security.ReadAuthorities(filepath.Join(cluster.Dir, security.AuthorityFile)))
		for range 3 {
			time.Sleep(year * 3 / 4)
			if err := authorities.Verify(statement, signature, []wire.ClusterID{7}); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestOnlyASuccessorThatNamesAClusterSignsForIt(t *testing.T) {
	cluster, statement := securitytest.NewCluster(t, live), []byte("statement")
	authorities := must(security.ReadAuthorities(filepath.Join(cluster.Dir, security.AuthorityFile)))
	passes := func(id, forebear wire.ClusterID, node wire.NodeID) bool {
		cluster.ID, cluster.Forebears = id, []wire.ClusterID{forebear}
		return authorities.Verify(statement, must(cluster.Keyring(node).Sign(statement)), []wire.ClusterID{live}) == nil
	}
	if !passes(seeded, live, 1) {
		t.Error("a successor's signature is refused")
	}
	if passes(seeded, unrelated, 1) || passes(seeded, live, wire.FirstRelay) || passes(wire.RehearsalPrefix|1, live, 1) {
		t.Error("that of another cluster's successor, a relay or a rehearsal passes")
	}
}

// An operator's own authority may certify any key that TLS can use. One that could not sign would stop all archiving.
func TestEveryKindOfKeySigns(t *testing.T) {
	cluster := securitytest.NewCluster(t, 7)
	settings, path := cluster.Enrol(1), filepath.Join(cluster.Dir, security.AuthorityFile)
	authority := must(tls.LoadX509KeyPair(path, filepath.Join(cluster.Dir, security.AuthorityKeyFile)))
	own, authorities := must(tls.LoadX509KeyPair(settings.Security.Cert, settings.Security.Key)), must(security.ReadAuthorities(path))
	keys := []crypto.Signer{own.PrivateKey.(crypto.Signer), must(rsa.GenerateKey(rand.Reader, 2048)), ed25519.NewKeyFromSeed(make([]byte, 32))}
	for _, key := range keys {
		certificate := must(x509.CreateCertificate(rand.Reader, own.Leaf, authority.Leaf, key.Public(), authority.PrivateKey))
		must(0, os.WriteFile(settings.Security.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644))
		must(0, os.WriteFile(settings.Security.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
		signature := must(must(security.Open(settings)).Sign([]byte("true")))
		if err := authorities.Verify([]byte("true"), signature, []wire.ClusterID{7}); err != nil {
			t.Errorf("%T: %v", key, err)
		}
		if authorities.Verify([]byte("false"), signature, []wire.ClusterID{7}) == nil {
			t.Errorf("%T: another statement passed", key)
		}
		for _, length := range []int{0, len(signature) / 4, len(signature) - 40} {
			if authorities.Verify([]byte("true"), signature[:length], []wire.ClusterID{7}) == nil {
				t.Errorf("%T: the first %d bytes passed", key, length)
			}
		}
	}
}
