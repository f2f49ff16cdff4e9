package security

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// TakesTokens reports whether the node has an issuer.
func (k *Keyring) TakesTokens() bool { return k.issuer != nil }

// AuthenticateToken checks a bearer token. That only names a user, whose rights are in the log as any other's are.
func (k *Keyring) AuthenticateToken(ctx context.Context, token string) (*User, error) {
	if k.issuer == nil {
		return nil, badToken("cannot be checked, since this node has no [security.tokens]")
	}
	name, expires, err := k.issuer.check(ctx, token)
	if err != nil {
		return nil, err
	}
	users := k.users.Load()
	switch user := users.byTokenName[name]; {
	case user != nil:
		k.noteToken(user, &shownToken{token, expires})
		return &User{account: user.account, expires: expires}, nil
	case k.isFresh(users):
		return nil, badToken(fmt.Sprintf("is for %.64q, who is no user's name or subject: see 'tideline user add --help'", name))
	}
	return nil, errUnsure
}

// shownToken is one with which a user has logged in at a relay.
type shownToken struct {
	text    string
	expires time.Time
}

// noteToken is noteLogin for a token. It keeps the one that lasts longest, of those that the issuer still stands by.
func (k *Keyring) noteToken(user *User, token *shownToken) {
	for k.self.Node.IsRelay() {
		old := user.token.Load()
		if old != nil && (old.text == token.text || !token.expires.After(old.expires) && k.issuer.holds(old.text)) {
			return
		}
		if user.token.CompareAndSwap(old, token) {
			k.logins.Add(1)
			return
		}
	}
}

// bearer takes RFC 7628's one message. Nobody may ask to act as someone else.
func (k *Keyring) bearer(ctx context.Context, message []byte) ([]byte, *User, error) {
	header, _, _ := strings.Cut(string(message), "\x01")
	_, credentials, _ := strings.Cut(string(message), "\x01auth=")
	credentials, _, _ = strings.Cut(credentials, "\x01")
	token, _ := BearerToken(credentials)
	user, err := k.AuthenticateToken(ctx, token)
	if err == nil && header != "n,," && header != "n,a="+user.Name+"," {
		return nil, nil, badToken("is not that of the user whom the client names")
	}
	return nil, user, err
}

// BearerToken takes the token out of the value of an Authorization header, if it has that scheme.
func BearerToken(credentials string) (token string, found bool) {
	scheme, token, _ := strings.Cut(credentials, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return "", false
	}
	return strings.TrimSpace(token), true
}
