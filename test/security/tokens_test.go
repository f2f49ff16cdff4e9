package security

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/sasl/oauth"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/config"
	"tideline/internal/server/security"
	"tideline/internal/tools/local/localtest"
)

// issuer has one key at a time, which it publishes on loopback.
type issuer struct {
	t   *testing.T
	key atomic.Pointer[jose.JSONWebKey]
}

func startWithIssuer(t *testing.T) (*cluster, *issuer, *httptest.Server) {
	i := &issuer{t: t}
	i.rotate()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{i.key.Load().Public()}})
	}))
	t.Cleanup(server.Close)
	return startCluster(t, func(settings *config.Config) {
		settings.Security = &config.Security{Tokens: &config.Tokens{Issuer: "test", Audience: "log", JWKSURL: server.URL}}
	}), i, server
}

func (i *issuer) rotate() {
	i.key.Store(&jose.JSONWebKey{Key: localtest.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(i.t), KeyID: rand.Text()})
}

func (i *issuer) token(user string, changes ...func(*jwt.Claims)) string {
	claims := jwt.Claims{Issuer: "test", Audience: jwt.Audience{"other", "log"}, Subject: user, Expiry: after(time.Hour)}
	for _, change := range changes {
		change(&claims)
	}
	signer := localtest.Get(jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: i.key.Load()}, nil))(i.t)
	return localtest.Get(jwt.Signed(signer).Claims(claims).Serialize())(i.t)
}

func after(length time.Duration) *jwt.NumericDate { return jwt.NewNumericDate(time.Now().Add(length)) }

func always(token string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return token, nil }
}

func (c *cluster) getWith(token, path string) *http.Response {
	request := localtest.Get(http.NewRequestWithContext(c.ctx, "GET", "https://"+c.Node(1).Config.HTTP+path, nil))(c.t)
	request.Header.Set("Authorization", "Bearer "+token)
	response := localtest.Get(c.browser(c.Admin().TLS).Do(request))(c.t)
	c.t.Cleanup(func() { response.Body.Close() })
	return response
}

func TestATokenHasItsUsersRightsAtEveryDoor(t *testing.T) {
	c, issuer, server := startWithIssuer(t)
	c.user("add", "robot", "--no-password", "--append", "r.", "--read", "r.")
	issuer.rotate() // The nodes have only the key before.
	token := issuer.token("robot")
	native, kafka := c.connect(client.Config{TLS: c.Admin().TLS, Token: always(token)}), c.franz(c.Admin().TLS, oauth.Auth{Token: token}.AsMechanism())
	c.expect("its append", errorOf(native.Append(c.ctx, record("r.1", "native"))), nil)
	c.expect("elsewhere", errorOf(native.Append(c.ctx, record("a.1", "v"))), client.ErrDenied)
	c.expect("its produce", c.produce(kafka, "r.1", "kafka"), nil)
	c.expect("elsewhere", c.produce(kafka, "a.1", "v"), kerr.TopicAuthorizationFailed)
	if got := succeed(t, append(c.environmentOf("")[:2], "TIDELINE_TOKEN="+token), "read", "--stream", "r.1", "--linearizable"); got != "native\nkafka" {
		t.Errorf("the command read %q", got)
	}

	relay := localtest.Get(c.AddRelay())(t)
	localtest.Must(t, relay.Start())
	c.eventually("a relay vouches for it", func() bool {
		request := &wire.AppendRequest{Route: wire.Route{ID: 1}}
		request.Batches = []wire.StreamBatch{{Stream: "r.1", Batch: wire.NewBatch(wire.Record{})}}
		return c.dial(relay.Config.Addr, socket.Credentials{TLS: c.Admin().TLS, Token: always(token)}, hello(), request).result().Code == wire.OK
	})

	for range 2 {
		if own, other := c.getWith(token, "/v1/read?stream=r.1"), c.getWith(token, "/v1/read?stream=a.1"); own.StatusCode != 200 || other.StatusCode != 403 {
			t.Errorf("HTTP gave %s and %s", own.Status, other.Status)
		}
		server.Close()
	}
	if issuer.rotate(); c.getWith(issuer.token("robot"), "/v1/status").StatusCode != 503 {
		t.Error("a token that cannot be checked now got a verdict")
	}
	following := c.getWith(token, "/v1/follow?stream=r.1")
	c.user("remove", "robot")
	c.expect("the end of its read", errorOf(io.ReadAll(following.Body)), nil)
}

func TestAUserCanHaveAServiceAccountsSubject(t *testing.T) {
	const subject = "system:serviceaccount:shop:billing@clients"
	c, issuer, _ := startWithIssuer(t)
	c.user("add", "billing", "--no-password", "--subject", subject, "--read", "b.")
	c.refusesUser("admin", "would name both", "change", "alice", "--subject", subject)
	c.refusesUser("admin", "would name both", "change", "alice", "--subject", "admin")
	for name, want := range map[string]int{subject: http.StatusOK, "billing": http.StatusUnauthorized} {
		c.eventually("a token for "+name+" is judged", func() bool { return c.getWith(issuer.token(name), "/v1/read?stream=b.1").StatusCode == want })
	}
	following := c.getWith(issuer.token(subject), "/v1/follow?stream=b.1")
	c.user("change", "billing", "--subject", "another")
	c.expect("the end of the former subject's read", errorOf(io.ReadAll(following.Body)), nil)
}

func TestATokenFromAClockThatIsAheadLogsIn(t *testing.T) {
	c, issuer, _ := startWithIssuer(t)
	token := issuer.token("alice", func(c *jwt.Claims) { c.IssuedAt = after(30 * time.Minute) })
	c.expect("its login", errorOf(c.connect(client.Config{TLS: c.Admin().TLS, Token: always(token)}).End(c.ctx, "a.1")), nil)
}

func TestABadTokenOpensNothing(t *testing.T) {
	c, own, _ := startWithIssuer(t)
	impostor := &issuer{t: t}
	impostor.rotate()
	impostor.key.Load().KeyID = own.key.Load().KeyID
	for what, token := range map[string]string{
		"another key":      impostor.token("admin"),
		"no signature":     base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + strings.Split(own.token("admin"), ".")[1] + ".",
		"another issuer":   own.token("admin", func(c *jwt.Claims) { c.Issuer = "other" }),
		"another audience": own.token("admin", func(c *jwt.Claims) { c.Audience = jwt.Audience{"other"} }),
		"expired":          own.token("admin", func(c *jwt.Claims) { c.Expiry = after(-time.Second) }),
		"no expiry":        own.token("admin", func(c *jwt.Claims) { c.Expiry = nil }),
		"early":            own.token("admin", func(c *jwt.Claims) { c.NotBefore = after(30 * time.Minute) }),
		"no user":          own.token("nobody"),
		"a password":       c.passwords["admin"],
	} {
		c.passwords[what] = token // So that no log may have it.
		c.expect(what, errorOf(c.connect(client.Config{TLS: c.Admin().TLS, Token: always(token)}).End(c.ctx)), client.ErrUnauthenticated)
		c.expect(what, c.franz(c.Admin().TLS, oauth.Auth{Token: token}.AsMechanism()).Ping(c.ctx), kerr.SaslAuthenticationFailed)
		if response := c.getWith(token, "/v1/status"); response.StatusCode != 401 {
			t.Errorf("%s: HTTP gave %s", what, response.Status)
		}
	}
	c.expect("acting as another", c.franz(c.Admin().TLS, oauth.Auth{Zid: "admin", Token: own.token("bob")}.AsMechanism()).Ping(c.ctx), kerr.SaslAuthenticationFailed)
}

func TestASessionEndsWithItsTokenAndClientsGoOnWithTheNext(t *testing.T) {
	c, issuer, _ := startWithIssuer(t)
	brief := func(context.Context) (string, error) {
		return issuer.token("alice", func(c *jwt.Claims) { c.Expiry = after(3 * time.Second) }), nil
	}
	log := c.connect(client.Config{TLS: c.Admin().TLS, Token: brief})
	reader := localtest.Get(log.Open(c.ctx, client.Query{Streams: []string{"a.1"}, Follow: true}))(t)
	kafka := c.franz(c.Admin().TLS, oauth.Oauth(func(ctx context.Context) (oauth.Auth, error) {
		token, err := brief(ctx)
		return oauth.Auth{Token: token}, err
	}))
	for round := range 2 {
		if round == 1 {
			following := c.getWith(localtest.Get(brief(c.ctx))(t), "/v1/follow?stream=a.1")
			if _, err := io.ReadAll(following.Body); err != nil || following.StatusCode != 200 {
				t.Errorf("a read began with %s, and ended with %v", following.Status, err)
			}
		}
		c.expect("a produce", c.produce(kafka, "a.1", "v"), nil)
		c.expect("the read", errorOf(reader.Next(c.ctx)), nil)
	}
}

func TestATokenVouchesOnlyForItsOwnUser(t *testing.T) {
	c, issuer, _ := startWithIssuer(t)
	keyring := localtest.Get(security.Open(localtest.Get(config.Load(c.Node(1).ConfigPath))(t)))(t)
	go keyring.Watch(t.Context(), slog.New(slog.DiscardHandler))
	token := issuer.token("admin")
	c.eventually("it has the issuer's keys", func() bool { return errorOf(keyring.AuthenticateToken(c.ctx, token)) == nil })
	for _, name := range []string{"admin", "alice"} {
		vouched := keyring.NewVouched()
		if vouched.Add(&wire.Voucher{User: name, Token: token}); (vouched.User(name) != nil) != (name == "admin") {
			t.Errorf("the admin's token, shown for %s, vouches for %+v", name, vouched.User(name))
		}
	}
}

// lateReader gives nothing until a moment has passed.
type lateReader struct {
	io.Reader
	until time.Time
}

func (r lateReader) Read(p []byte) (int, error) {
	time.Sleep(time.Until(r.until))
	return r.Reader.Read(p)
}

func TestATokenThatExpiresDuringAnUploadIsNamedAsTheCause(t *testing.T) {
	c, issuer, _ := startWithIssuer(t)
	c.getWith(issuer.token("admin"), "/v1/status") // The node then has the issuer's keys.
	expiry := after(3 * time.Second)
	body := io.MultiReader(strings.NewReader(strings.Repeat("v", 64<<10)), lateReader{strings.NewReader("v"), expiry.Time().Add(100 * time.Millisecond)})
	request := localtest.Get(http.NewRequestWithContext(c.ctx, "POST", "https://"+c.Node(1).Config.HTTP+"/v1/append/s", body))(t)
	request.Header.Set("Authorization", "Bearer "+issuer.token("admin", func(c *jwt.Claims) { c.Expiry = expiry }))
	response := localtest.Get(c.browser(c.Admin().TLS).Do(request))(t)
	defer response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("%s: %s", response.Status, localtest.Get(io.ReadAll(response.Body))(t))
	}
}
