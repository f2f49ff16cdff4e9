package security

import (
	"bytes"
	"context"
	"crypto/sha512"
	"time"

	"tideline/internal/core/wire"
)

// noteLogin keeps the ClientKey that a user has just proved, so that a relay can vouch for the user. A replica has no use for it.
func (k *Keyring) noteLogin(user *User, clientKey []byte) {
	if !k.self.Node.IsRelay() {
		return
	}
	if user.clientKey.CompareAndSwap(nil, &clientKey) {
		k.logins.Add(1)
	}
}

// Logins rises whenever Vouchers has something new.
func (k *Keyring) Logins() uint64 { return k.logins.Load() }

// Vouchers has one for each user who has logged in at this relay.
func (k *Keyring) Vouchers() (vouchers []*wire.Voucher) {
	for name, user := range k.users.Load().byName {
		voucher := wire.Voucher{User: name}
		if key := user.clientKey.Load(); key != nil {
			voucher.Key = *key
		}
		if token := user.token.Load(); token != nil {
			voucher.Token = token.text
		}
		if voucher.Key != nil || voucher.Token != "" {
			vouchers = append(vouchers, new(voucher))
		}
	}
	return vouchers
}

// These bound what one relay's connection can make a replica keep.
const maxVouchers, maxTokensBytes = 1 << 14, 16 << 20

// Vouched is the users that a relay has vouched for on one connection. Only one goroutine may use it.
type Vouched struct {
	keyring    *Keyring
	claims     map[string]*claim
	tokenBytes int
}

// claim is checked when it is used, since the relay may have heard of a change before this replica.
type claim struct {
	key          []byte
	token        string
	tokenTriedAt time.Time
	user         *User // Nil until either has been found good.
}

// NewVouched makes the record for a connection.
func (k *Keyring) NewVouched() *Vouched { return &Vouched{keyring: k, claims: map[string]*claim{}} }

// Add takes note of a voucher, unless it is malformed or there are too many.
func (v *Vouched) Add(voucher *wire.Voucher) {
	wellFormed := wire.CheckUserName(voucher.User) == nil && len(voucher.Key) <= sha512.Size
	old, tokenBytes := v.claims[voucher.User], v.tokenBytes+len(voucher.Token)
	if old != nil {
		tokenBytes -= len(old.token)
	}
	hasRoom := (len(v.claims) < maxVouchers || old != nil) && tokenBytes <= maxTokensBytes
	if isNew := old == nil || old.token != voucher.Token || !bytes.Equal(old.key, voucher.Key); wellFormed && hasRoom && isNew {
		v.claims[voucher.User], v.tokenBytes = &claim{key: bytes.Clone(voucher.Key), token: voucher.Token}, tokenBytes
	}
}

// User is the account of someone who has logged in at the relay with its present password or a token that still holds, or nil.
func (v *Vouched) User(name string) *User {
	claimed := v.claims[name]
	if claimed == nil {
		return nil
	}
	if claimed.user != nil && !claimed.user.Changed() {
		return claimed.user
	}
	claimed.user = nil
	if user := v.keyring.users.Load().byName[name]; user != nil && user.hasClientKey(claimed.key) {
		claimed.user = user
	} else if claimed.token != "" && time.Since(claimed.tokenTriedAt) > leastFetchPause/10 {
		atOnce, cancel := context.WithCancel(context.Background())
		cancel() // The relay's other writes must not wait for the issuer.
		claimed.tokenTriedAt = time.Now()
		if user, err := v.keyring.AuthenticateToken(atOnce, claimed.token); err == nil && user.Name == name {
			claimed.user = user
		}
	}
	return claimed.user
}

func (a *account) hasClientKey(key []byte) bool {
	return a.verifier(Scram256).hasClientKey(Scram256, key) || a.verifier(Scram512).hasClientKey(Scram512, key)
}
