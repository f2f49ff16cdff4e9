package security_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/server/security/securitytest"
)

// provider publishes one key at a time, to a relay that trusts it.
type provider struct {
	published atomic.Pointer[jose.JSONWebKey]
	relay     *security.Keyring
}

func newProvider(t *testing.T, first jose.JSONWebKey) *provider {
	p := new(provider)
	p.published.Store(&first)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{p.published.Load().Public()}})
	}))
	t.Cleanup(server.Close)
	settings := securitytest.NewCluster(t, 7).Enrol(wire.FirstRelay)
	settings.Security.Tokens = &config.Tokens{Issuer: "issuer", Audience: "log", JWKSURL: server.URL}
	p.relay = must(security.Open(settings))
	p.relay.SetUsers(wire.Users{Version: wire.LogID{Term: 1, End: 1}, All: []*wire.User{{Name: "ann"}}}, access.Fresh)
	go p.relay.Watch(t.Context(), slog.New(slog.DiscardHandler))
	return p
}

// logIn waits for a verdict, since on a busy machine a fetch of the keys can time out.
func (p *provider) logIn(ctx context.Context, token string) (err error) {
	for range 20 {
		if _, err = p.relay.AuthenticateToken(ctx, token); err == nil || errors.Is(err, security.ErrStranger) {
			break
		}
	}
	return err
}

func signingKey(id string) jose.JSONWebKey {
	return jose.JSONWebKey{KeyID: id, Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte(id[:1]), ed25519.SeedSize))}
}

func tokenBy(key jose.JSONWebKey, lasts time.Duration) string {
	claims := jwt.Claims{Issuer: "issuer", Audience: jwt.Audience{"log"}, Subject: "ann", Expiry: jwt.NewNumericDate(time.Now().Add(lasts))}
	return must(jwt.Signed(must(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: key}, nil))).Claims(claims).Serialize())
}

func TestARelayVouchesWithNoTokenWhoseKeyWasWithdrawn(t *testing.T) {
	oldKey, newKey := signingKey("old"), signingKey("new")
	p := newProvider(t, oldKey)
	must(0, p.logIn(t.Context(), tokenBy(oldKey, 48*time.Hour)))
	p.published.Store(&newKey)
	must(0, p.logIn(t.Context(), tokenBy(newKey, 24*time.Hour)))
	if err := p.logIn(t.Context(), p.relay.Vouchers()[0].Token); err != nil {
		t.Errorf("the relay's voucher is no good: %v", err)
	}
}

func TestAKeyIsTakenWhateverItsCertificatesSerialNumber(t *testing.T) {
	key := signingKey("key")
	private, serial := key.Key.(ed25519.PrivateKey), []byte("serial")
	template := &x509.Certificate{SerialNumber: new(big.Int).SetBytes(serial)}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))
	logInBeside := func(certificate []byte) error {
		key.Certificates = []*x509.Certificate{{Raw: certificate}}
		return newProvider(t, key).logIn(t.Context(), tokenBy(key, 24*time.Hour))
	}
	must(0, logInBeside(certificate))
	if err := logInBeside(bytes.Replace(certificate, serial, []byte("\x80erial"), 1)); err != nil {
		t.Errorf("with a negative serial number, %v", err)
	}
}
