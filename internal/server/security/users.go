package security

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"reflect"
	"sync/atomic"

	"github.com/xdg-go/scram"

	"tideline/internal/core/access"
)

// ErrStranger is all that is said of a failed login, so that it does not show which users exist.
var ErrStranger = errors.New("the user or the password is wrong")

// User is an account as it was when someone logged in to it.
type User struct {
	Name string
	Account

	// lifetime ends when the account is changed or removed, and with it every session of this User.
	lifetime context.Context
	end      context.CancelFunc
	// proven is a keyed hash of the password, once that has been checked the slow way. Thousands of clients log in
	// together when a leader dies, and every HTTP request is a login.
	proven atomic.Pointer[[]byte]
	// clientKey is set on a relay once the user has logged in there. See wire.Voucher.
	clientKey atomic.Pointer[[]byte]
}

// Anyone is whoever comes to a door of a replica without security, and the replica's own parts. It has no name, and
// is not judged.
var Anyone = &User{Account: Account{Rights: access.All()}, lifetime: context.Background()}

// Nobody has no right to anything. It is who asks after a replica's health without logging in.
var Nobody = &User{lifetime: context.Background()}

// Peer has no right to anything either. It is another replica or a relay that asks for this one's status. No user can
// have its name.
var Peer = &User{Name: "(peer)", lifetime: context.Background()}

// OnChange arranges a call for when the account is changed or removed, which may be at once.
func (u *User) OnChange(call func()) (stop func() bool) { return context.AfterFunc(u.lifetime, call) }

// Changed reports whether that has happened.
func (u *User) Changed() bool { return u.lifetime.Err() != nil }

// succeed makes the users of a new file. Those whose accounts are the same as before keep their sessions.
func succeed(old map[string]*User, accounts Accounts) map[string]*User {
	users := make(map[string]*User, len(accounts))
	for name, account := range accounts {
		user := old[name]
		if user == nil || !reflect.DeepEqual(user.Account, account) {
			user = &User{Name: name, Account: account}
			user.lifetime, user.end = context.WithCancel(context.Background())
		}
		users[name] = user
	}
	return users
}

// Authenticate checks a password. It waits its turn to do so until the context ends.
func (k *Keyring) Authenticate(ctx context.Context, name, password string) (*User, error) {
	user, digest := k.current.Load().users[name], k.digest("password", password)
	if user.hasProven(digest) {
		return user, nil
	}
	select {
	case k.hashing <- struct{}{}:
		defer func() { <-k.hashing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if user.hasProven(digest) {
		return user, nil // One of those that were ahead had the same password.
	}
	clientKey, accepted := k.verifier(user, name, Scram256).accepts(password)
	if !accepted || user == nil {
		return nil, ErrStranger
	}
	k.noteLogin(user, clientKey)
	user.proven.Store(&digest)
	return user, nil
}

func (u *User) hasProven(digest []byte) bool {
	if u == nil {
		return false
	}
	proven := u.proven.Load()
	return proven != nil && hmac.Equal(*proven, digest)
}

func (k *Keyring) digest(purpose, text string) []byte {
	hash := hmac.New(sha256.New, k.pepper)
	hash.Write([]byte(purpose + ":" + text))
	return hash.Sum(nil)
}

// verifier makes one up for a user who does not exist, so that the refusal takes the same steps and the same time.
func (k *Keyring) verifier(user *User, name string, mechanism Mechanism) Verifier {
	if user != nil {
		return user.verifier(mechanism)
	}
	salt, size := k.digest(string(mechanism), name)[:saltBytes], mechanism.hash()().Size()
	return Verifier{
		KeyFactors: scram.KeyFactors{Salt: string(salt), Iters: iterations},
		StoredKey:  randomBytes(size), ServerKey: randomBytes(size),
	}
}
