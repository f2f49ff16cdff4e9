package security

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"tideline/internal/server/config"
)

var issuersKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// keyServer publishes that key with some further members, and uses no network.
type keyServer struct {
	members string
	isDown  atomic.Bool
	// An answer has the key if the request came after publishedAt, and takes this long to arrive.
	publishedAt time.Time
	delay       time.Duration
}

func (s *keyServer) RoundTrip(*http.Request) (*http.Response, error) {
	if s.isDown.Load() {
		return nil, errors.New("down")
	}
	public := base64.RawURLEncoding.EncodeToString(issuersKey.Public().(ed25519.PublicKey))
	set := fmt.Sprintf(`{"keys": [{"kty": "OKP", "crv": "Ed25519", "x": %q, %s}]}`, public, s.members)
	if time.Now().Before(s.publishedAt) {
		set = `{"keys": []}`
	}
	time.Sleep(s.delay)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(set))}, nil
}

// withIssuer gives a test a way to check a token that names the key "k", and lasts a day.
func withIssuer(t *testing.T, server *keyServer, test func(t *testing.T, logIn func() error)) {
	synctest.Test(t, func(t *testing.T) {
		i, _ := newIssuer(config.Tokens{Issuer: "issuer", Audience: "log", JWKSURL: "https://localhost/keys"})
		i.web.Transport = server
		ctx, stop := context.WithCancel(t.Context())
		go i.follow(ctx, slog.New(slog.DiscardHandler))
		signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: jose.JSONWebKey{KeyID: "k", Key: issuersKey}}, nil)
		token, _ := jwt.Signed(signer).Claims(jwt.Claims{
			Issuer: "issuer", Audience: jwt.Audience{"log"}, Subject: "ann", Expiry: jwt.NewNumericDate(time.Now().Add(24 * time.Hour)),
		}).Serialize()
		test(t, func() error {
			_, _, err := i.check(ctx, token)
			return err
		})
		stop()
		time.Sleep(time.Minute)
	})
}

func TestAKeyServesOnlyItsStatedPurpose(t *testing.T) {
	for members, isGood := range map[string]bool{
		`"kid": "k", "alg": "EdDSA", "use": "sig", "key_ops": ["verify"]`: true,

		`"use": "sig"`:                         true,
		`"kid": "other"`:                       false,
		`"kid": "k", "use": "enc"`:             false,
		`"kid": "k", "alg": "ECDH-ES"`:         false,
		`"kid": "k", "key_ops": ["deriveKey"]`: false,
	} {
		withIssuer(t, &keyServer{members: members}, func(t *testing.T, logIn func() error) {
			if err := logIn(); (err == nil) != isGood {
				t.Errorf("by a key with %s, a login gave %v", members, err)
			}
		})
	}
}

func TestAFetchThatBeganBeforeATokenCameDoesNotJudgeIt(t *testing.T) {
	publishedAt := time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC) // A second into virtual time.
	withIssuer(t, &keyServer{members: `"kid": "k"`, publishedAt: publishedAt, delay: 2 * time.Second}, func(t *testing.T, logIn func() error) {
		time.Sleep(time.Until(publishedAt))
		if err := logIn(); err != nil {
			t.Errorf("with a key that was published during a fetch, a login gave %v", err)
		}
	})
}

func TestKeysThatCannotBeConfirmedLastAnHour(t *testing.T) {
	server := &keyServer{members: `"kid": "k"`}
	withIssuer(t, server, func(t *testing.T, logIn func() error) {
		time.Sleep(3 * time.Hour)
		server.isDown.Store(true)
		time.Sleep(50 * time.Minute)
		if err := logIn(); err != nil {
			t.Errorf("within the hour, %v", err)
		}
		time.Sleep(20 * time.Minute)
		if err := logIn(); err == nil || errors.Is(err, ErrStranger) {
			t.Errorf("beyond it a login gave %v, and should be put off", err)
		}
		server.isDown.Store(false)
		if err := logIn(); err != nil {
			t.Errorf("with the issuer back, %v", err)
		}
	})
}
