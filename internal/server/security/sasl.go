package security

import (
	"context"
	"strings"
)

// Exchange takes a SASL client's next token and returns the answer. The last step also returns the user.
type Exchange func(ctx context.Context, token []byte) (answer []byte, user *User, err error)

// Mechanisms lists what Begin knows.
func (k *Keyring) Mechanisms() []string {
	known := []string{string(Scram512), string(Scram256), string(Plain)}
	if k.issuer != nil {
		known = append(known, string(OAuthBearer))
	}
	return known
}

// Begin starts a SASL exchange, or returns nil for a mechanism that it does not know.
func (k *Keyring) Begin(mechanism Mechanism) Exchange {
	switch mechanism {
	case Plain:
		return k.plain
	case OAuthBearer:
		if k.issuer != nil {
			return k.bearer
		}
	case Scram256, Scram512:
		return k.beginScram(mechanism)
	}
	return nil
}

// plain takes RFC 4616's one token. Nobody may ask to act as someone else.
func (k *Keyring) plain(ctx context.Context, token []byte) ([]byte, *User, error) {
	parts := strings.Split(string(token), "\x00")
	if len(parts) != 3 || parts[0] != "" && parts[0] != parts[1] {
		return nil, nil, ErrStranger
	}
	user, err := k.Authenticate(ctx, parts[1], parts[2])
	return nil, user, err
}
