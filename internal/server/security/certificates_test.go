package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

func openWith(t *testing.T, c securitytest.Cluster, rule config.Certificates) *security.Keyring {
	settings := c.Enrol(1)
	settings.Security.Certificates = &rule
	keyring, err := security.Open(settings)
	if err != nil {
		t.Fatal(err)
	}
	keyring.SetUsers(wire.Users{}, access.Fresh)
	return keyring
}

func showing(t *testing.T, c securitytest.Cluster, name string, changes ...func(*x509.Certificate)) *tls.ConnectionState {
	pair, err := tls.LoadX509KeyPair(c.Client(name, changes...))
	if err != nil {
		t.Fatal(err)
	}
	return &tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}}
}

func TestARuleFindsTheUserInACertificate(t *testing.T) {
	c := securitytest.NewCluster(t, 1)
	shown := showing(t, c, "admin", func(certificate *x509.Certificate) {
		certificate.Subject.OrganizationalUnit = []string{"ops"}
		certificate.URIs = []*url.URL{{Scheme: "spiffe", Host: "shop", Path: "/sa/admin"}, {Scheme: "https", Host: "admin"}}
	})
	for rule, isAdmin := range map[config.Certificates]bool{
		{}:                     true,
		{Pattern: "adm"}:       false,
		{Pattern: "x|dmin"}:    false,
		{UserFrom: config.URI}: false,
		{UserFrom: config.URI, Pattern: "spiffe://shop/sa/(.*)"}: true,
		{UserFrom: config.Subject, Pattern: "CN=([^,]*),OU=ops"}: true,
		{UserFrom: config.Subject, Pattern: "CN=([^,]*),OU=dev"}: false,
	} {
		rule.CA = filepath.Join(c.Dir, security.AuthorityFile)
		user, err := openWith(t, c, rule).AuthenticateCertificate(shown)
		if isAdmin && (err != nil || user.Name != security.Admin || user.Expiry().IsZero()) || !isAdmin && !errors.Is(err, security.ErrStranger) {
			t.Errorf("%+v gave %+v, %v", rule, user, err)
		}
	}
}

func TestTheClientsAuthorityIsReloadedUnlessItIsWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, next := securitytest.NewCluster(t, 1), securitytest.NewCluster(t, 1)
		path := filepath.Join(c.Dir, "clients.crt")
		install := func(from string) {
			text, err := os.ReadFile(from)
			if err = errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
		}
		install(filepath.Join(c.Dir, security.AuthorityFile))
		keyring, old, fresh := openWith(t, c, config.Certificates{CA: path}), showing(t, c, "admin"), showing(t, next, "admin")
		go keyring.Watch(t.Context(), slog.New(slog.DiscardHandler))
		expect := func(taken, refused *tls.ConnectionState) {
			t.Helper()
			_, err := keyring.AuthenticateCertificate(taken)
			if _, refusal := keyring.AuthenticateCertificate(refused); err != nil || refusal == nil {
				t.Errorf("the one got %v, and the other %v", err, refusal)
			}
		}
		install(filepath.Join(c.Dir, security.UsersFile))
		expect(old, fresh)
		first, _ := os.ReadFile(filepath.Join(next.Dir, security.AuthorityFile))
		second, _ := os.ReadFile(filepath.Join(c.Dir, security.AuthorityFile))
		if err := os.WriteFile(path+".cut", append(first, second[:len(second)/2]...), 0o600); err != nil {
			t.Fatal(err)
		}
		install(path + ".cut")
		expect(old, fresh)
		install(filepath.Join(next.Dir, security.AuthorityFile))
		expect(fresh, old)
	})
}

func TestANodeDoesNotStartWithFilesThatItsListenersCannotUse(t *testing.T) {
	c := securitytest.NewCluster(t, 1)
	settings := c.Enrol(1)
	settings.Security.Certificates = &config.Certificates{CA: settings.Security.Users}
	settings.Listeners = []config.Listener{{Name: "outside", HTTP: &config.Port{Advertise: "log-{id}.example:443"}}}
	_, err := security.Open(settings)
	for _, want := range []string{security.UsersFile + " holds no certificate", "does not name log-1.example"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
