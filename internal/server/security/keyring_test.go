package security_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// watch returns a keyring that follows its files, and a way to renew its certificate with some change. That returns the new expiry.
func watch(t *testing.T) (*security.Keyring, func(change func(*x509.Certificate)) time.Time) {
	cluster := securitytest.NewCluster(t, 7)
	settings := cluster.Enrol(1)
	keyring := must(security.Open(settings))
	go keyring.Watch(t.Context(), slog.New(slog.DiscardHandler))
	return keyring, func(change func(*x509.Certificate)) time.Time {
		authority := must(tls.LoadX509KeyPair(filepath.Join(cluster.Dir, security.AuthorityFile), filepath.Join(cluster.Dir, security.AuthorityKeyFile)))
		leaf := must(tls.LoadX509KeyPair(settings.Security.Cert, settings.Security.Key)).Leaf
		leaf.NotAfter = leaf.NotAfter.Add(time.Hour)
		change(leaf)
		renewed := must(x509.CreateCertificate(rand.Reader, leaf, authority.Leaf, leaf.PublicKey, authority.PrivateKey))
		must(0, os.WriteFile(settings.Security.Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed}), 0o644))
		return leaf.NotAfter
	}
}

func TestACertificateThatCannotDialPeersIsNotTakenIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring, renew := watch(t)
		expiry := renew(func(leaf *x509.Certificate) { leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} })
		if time.Sleep(time.Minute); keyring.Expiry().Equal(expiry) {
			t.Error("it was taken in")
		}
	})
}

func TestACertificateThatComesEarlyIsTakenInOnceItIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring, renew := watch(t)
		expiry := renew(func(leaf *x509.Certificate) { leaf.NotBefore = time.Now().Add(time.Minute) })
		if time.Sleep(50 * time.Second); keyring.Expiry().Equal(expiry) {
			t.Error("it was taken in early")
		}
		if time.Sleep(15 * time.Second); !keyring.Expiry().Equal(expiry) {
			t.Error("it was never taken in")
		}
	})
}

func TestACertificateEndsWithItsAuthority(t *testing.T) {
	cluster := securitytest.NewCluster(t, 7)
	settings := cluster.Enrol(1)
	authority := must(tls.LoadX509KeyPair(settings.Security.CA, filepath.Join(cluster.Dir, security.AuthorityKeyFile)))
	var trusted []byte
	for _, days := range []int{1, 9} { // The second is a renewal of the first, and stands beside it.
		ends := time.Now().AddDate(0, 0, days).Truncate(time.Second)
		authority.Leaf.NotAfter = ends
		signed := must(x509.CreateCertificate(rand.Reader, authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey))
		trusted = append(trusted, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})...)
		must(0, os.WriteFile(settings.Security.CA, trusted, 0o644))
		if expiry := must(security.Open(settings)).Expiry(); !expiry.Equal(ends) {
			t.Errorf("it is said to end at %v, and its authority ends at %v", expiry, ends)
		}
	}
}
