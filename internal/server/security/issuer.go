package security

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"tideline/internal/server/config"
)

const (
	// The issuer's keys are fetched this often, so that one which it withdraws stops working.
	keysLast = 5 * time.Minute
	// While they cannot be fetched, the last ones serve for this long. By then the issuer may have withdrawn any of them.
	keysLastUnconfirmed = time.Hour
	// A token with an unknown key has them fetched again, but strangers can cause only one fetch in each leastFetchPause.
	leastFetchPause = time.Second
	fetchTimeout    = 5 * time.Second
	maxKeysBytes    = 1 << 20
)

// None of these has a shared secret, with which whoever can check a token could make one.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// badToken is a verdict, as ErrStranger is. It repeats nothing of the token.
type badToken string

func (b badToken) Error() string      { return "the token " + string(b) }
func (badToken) Is(target error) bool { return target == ErrStranger }

const errUnknownKey = badToken("is not signed with any of the issuer's keys")

// issuer checks the tokens of one OAuth 2 or OpenID Connect provider.
type issuer struct {
	config.Tokens
	web    *http.Client
	latest atomic.Pointer[keySet]
	// next is filled in by the first fetch that has yet to begin. One that is on its way may predate a token's key.
	next   atomic.Pointer[keySet]
	wanted chan struct{}
}

// keySet is what came of one fetch.
type keySet struct {
	keys    []jose.JSONWebKey // After a failure, those from before, for a while.
	failed  bool
	fetched chan struct{} // Closed once the others are set.
}

func newIssuer(settings config.Tokens) (_ *issuer, err error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if settings.CA != "" {
		if transport.TLSClientConfig, err = Trusting(settings.CA); err != nil {
			return nil, err
		}
	}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	i := &issuer{Tokens: settings, web: &http.Client{Transport: transport, Timeout: fetchTimeout, CheckRedirect: stay}, wanted: make(chan struct{}, 1)}
	i.latest.Store(&keySet{})
	i.next.Store(&keySet{fetched: make(chan struct{})})
	return i, nil
}

// follow keeps the keys up to date until the context ends.
func (i *issuer) follow(ctx context.Context, log *slog.Logger) {
	var fetchedAt time.Time
	for {
		old, pause := i.latest.Load(), keysLast
		set := i.next.Swap(&keySet{fetched: make(chan struct{})})
		keys, err := i.fetch(ctx)
		if err == nil {
			fetchedAt = time.Now()
		} else if pause = fetchTimeout; time.Since(fetchedAt) < keysLastUnconfirmed {
			keys = old.keys
		} else if len(old.keys) > 0 {
			log.Error("no token is accepted until the keys of the tokens' issuer can be fetched again", "error", err)
		}
		if err != nil && !old.failed {
			log.Error("cannot fetch the keys of the tokens' issuer, so any earlier ones stay in use for an hour", "error", err)
		} else if err == nil && (old.failed || len(keys) != len(old.keys)) {
			log.Info("fetched the keys of the tokens' issuer", "keys", len(keys))
		}
		set.keys, set.failed = keys, err != nil
		i.latest.Store(set)
		close(set.fetched)
		time.Sleep(leastFetchPause)
		select {
		case <-i.wanted:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
	}
}

func (i *issuer) fetch(ctx context.Context) (keys []jose.JSONWebKey, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, i.JWKSURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := i.web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeysBytes)).Decode(&set); err != nil || set.Keys == nil || response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("jwks_url answered %q, and not with a set of keys", response.Status)
	}
	for _, text := range set.Keys {
		if key, err := parseKey(text); err == nil && key.IsPublic() { // RFC 7517 has unknown kinds of key ignored.
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// parseKey leaves out a key's certificates. It is trusted for where it came from, so a flaw in them must not cost us the key.
func parseKey(text []byte) (key jose.JSONWebKey, err error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(text, &members); err != nil {
		return key, err
	}
	var purpose struct {
		Use        string   `json:"use"`
		Operations []string `json:"key_ops"`
	}
	forSignatures := func(operation string) bool { return operation == "verify" || operation == "sign" }
	if json.Unmarshal(text, &purpose) != nil || purpose.Use == "enc" || len(purpose.Operations) > 0 && !slices.ContainsFunc(purpose.Operations, forSignatures) {
		return key, errors.New("the key is not for signatures")
	}
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "x5") })
	if text, err = json.Marshal(members); err == nil {
		err = key.UnmarshalJSON(text)
	}
	return key, err
}

// check returns whom a token is for, and until when. If it may be signed with a new key, it waits for that until the context ends.
func (i *issuer) check(ctx context.Context, token string) (name string, expires time.Time, err error) {
	next := i.next.Load()
	if name, expires, err = i.verify(token, i.latest.Load().keys); err != errUnknownKey {
		return name, expires, err
	}
	select {
	case i.wanted <- struct{}{}:
	default:
	}
	select {
	case <-next.fetched:
	case <-ctx.Done():
		return "", expires, ctx.Err()
	}
	if next.failed {
		return "", expires, errors.New("this node cannot fetch the keys of the tokens' issuer")
	}
	return i.verify(token, next.keys)
}

// holds reports whether a token is good by the keys that are known now.
func (i *issuer) holds(token string) bool {
	_, _, err := i.verify(token, i.latest.Load().keys)
	return err == nil
}

// fits reports whether a key may be tried on a token. One that names its algorithm is for that alone, as RFC 8725 has it.
func fits(key jose.JSONWebKey, token jose.Header) bool {
	agree := func(a, b string) bool { return a == "" || b == "" || a == b }
	return agree(key.KeyID, token.KeyID) && agree(key.Algorithm, token.Algorithm)
}

func (i *issuer) verify(token string, keys []jose.JSONWebKey) (name string, expires time.Time, err error) {
	parsed, err := jwt.ParseSigned(token, algorithms)
	if err != nil {
		return "", expires, badToken("is no JWT that is signed by RSA, ECDSA or EdDSA")
	}
	for _, key := range keys {
		var claims jwt.Claims
		var all map[string]any
		if !fits(key, parsed.Headers[0]) || parsed.Claims(key, &claims, &all) != nil {
			continue
		}
		claim := cmp.Or(i.UserClaim, "sub")
		name, _ = all[claim].(string)
		claims.IssuedAt = nil // It is no condition of use (RFC 7519, 4.1.6), but Validate would refuse it from a clock that is ahead.
		switch err := claims.Validate(jwt.Expected{Issuer: i.Issuer, AnyAudience: jwt.Audience{i.Audience}}); {
		case claims.Expiry == nil:
			return "", expires, badToken("has no expiry")
		case !time.Now().Before(claims.Expiry.Time()):
			return "", expires, badToken("has expired")
		case err != nil:
			return "", expires, badToken("is not for this cluster, or not yet valid: " + err.Error())
		case name == "":
			return "", expires, badToken(fmt.Sprintf("has no claim %q", claim))
		}
		return name, claims.Expiry.Time(), nil
	}
	return "", expires, errUnknownKey
}
