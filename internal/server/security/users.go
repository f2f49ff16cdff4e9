package security

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"sync/atomic"
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// ErrStranger is all that is said of a failed login, so that it does not show which users exist.
var ErrStranger = errors.New("the user or the password is wrong")

// errUnsure is in the place of ErrStranger while the user may only be too new for this node.
var errUnsure = errors.New("this node cannot check that login until it has heard from the cluster")

// User is someone who has logged in.
type User struct {
	*account
	expires time.Time // When the token or certificate with which they did runs out, or zero.
}

// account is what all of a user's logins share, until it gets a new password or loses a right.
type account struct {
	Name  string
	Owner string // See wire.User.Owner.
	// Admission is zero for one who is not in the log.
	Admission            wire.Admission
	rights               atomic.Pointer[access.Rights]
	scram256, scram512   wire.Verifier
	appendRate, readRate atomic.Uint64

	// lifetime ends when the account is changed or removed, and with it every session of this User.
	lifetime context.Context
	end      context.CancelFunc
	// proven is a keyed hash of the password, once that has been checked the slow way. Thousands of clients log in
	// together when a leader dies, and every HTTP request is a login.
	proven atomic.Pointer[[]byte]
	// clientKey is set on a relay once the user has logged in there. See wire.Voucher.
	clientKey atomic.Pointer[[]byte]
	token     atomic.Pointer[shownToken]
}

// NewUser makes a user who is not in the log, and never changes.
func NewUser(name string, rights access.Rights) *User {
	fixed := &account{Name: name, Owner: name, lifetime: context.Background()}
	fixed.rights.Store(&rights)
	return &User{account: fixed}
}

// Anyone is whoever comes to a door of a replica without security, and the replica's own parts. It has no name, and
// is not judged.
var Anyone = NewUser("", access.All())

// Nobody has no right to anything. It is who asks after a replica's health without logging in.
var Nobody = NewUser("", access.Rights{})

// Peer has no right to anything either. It is another replica or a relay that asks for this one's status. No user can
// have its name.
var Peer = NewUser("(peer)", access.Rights{})

// OnAccountChange arranges a call for when the account is changed or removed, which may be at once.
func (a *account) OnAccountChange(call func()) (stop func() bool) {
	return context.AfterFunc(a.lifetime, call)
}

// OnChange is the same, but also calls when the user's token runs out.
func (u *User) OnChange(call func()) (stop func() bool) {
	unwatch := u.OnAccountChange(call)
	if u.expires.IsZero() {
		return unwatch
	}
	expiry := time.AfterFunc(time.Until(u.expires), call)
	return func() bool {
		expiry.Stop()
		return unwatch()
	}
}

// Changed reports whether either has happened.
func (u *User) Changed() bool { return u.AccountHasChanged() || u.HasExpired() }

// AccountHasChanged is Changed, but for the token.
func (a *account) AccountHasChanged() bool { return a.lifetime.Err() != nil }

// Renews reports whether this login is for the same account as an earlier one.
func (u *User) Renews(earlier *User) bool { return u.account == earlier.account }

// Expiry is when the user's token runs out, or zero after a login by password.
func (u *User) Expiry() time.Time { return u.expires }

// Rights may grow during a session, and never shrink. The result itself is not changed.
func (a *account) Rights() *access.Rights { return a.rights.Load() }

// HasExpired reports whether the user came with a token that has since run out.
func (u *User) HasExpired() bool { return !u.expires.IsZero() && !time.Now().Before(u.expires) }

// AppendRate is the user's limit in bytes a second, or 0. It may change during a session.
func (a *account) AppendRate() uint64 { return a.appendRate.Load() }

// ReadRate is the same for reads.
func (a *account) ReadRate() uint64 { return a.readRate.Load() }

// after is the same User unless the account has changed. The receiver is nil for a new one.
func (u *User) after(stored *wire.User) *User {
	if admission := stored.Admission(); u == nil || u.Admission != admission {
		u = &User{account: &account{
			Name: stored.Name, Owner: stored.Owner(), Admission: admission, scram256: stored.Scram256, scram512: stored.Scram512,
		}}
		u.lifetime, u.end = context.WithCancel(context.Background())
	}
	u.rights.Store(new(access.RightsOf(stored)))
	return u
}

// roll is the users that a node goes by. It is never changed in place.
type roll struct {
	byName      map[string]*User
	byTokenName map[string]*User
	stored      wire.Users
	currency    access.Currency
}

// isFresh reports whether a login or a right that these users lack can be called wrong.
func (k *Keyring) isFresh(users *roll) bool {
	until := k.freshUntil.Load()
	return users.currency == access.Fresh && (until == nil || time.Now().Before(*until)) && users == k.users.Load()
}

// refusal is told whom the client claimed to be, or nil if that is nobody.
func (k *Keyring) refusal(users *roll, claimed *User) error {
	switch {
	case !k.isFresh(users):
		return errUnsure
	case claimed == nil:
		return ErrStranger
	}
	return wrongPassword{claimed.Name}
}

// wrongPassword reads as ErrStranger does.
type wrongPassword struct{ user string }

func (wrongPassword) Error() string { return ErrStranger.Error() }
func (wrongPassword) Unwrap() error { return ErrStranger }

// Verdict says what the audit trail may tell of a failed login. That is never a name which is no user's, since it may be a
// password in the wrong place, and never a part of a token.
func Verdict(err error) (user, reason string, isVerdict bool) {
	if wrong, is := errors.AsType[wrongPassword](err); is {
		return wrong.user, "wrong password", true
	}
	if _, is := errors.AsType[badToken](err); is {
		return "", "bad token", true
	}
	if bad, is := errors.AsType[badCertificate](err); is {
		return "", bad.Error(), true
	}
	return "", "no such user", errors.Is(err, ErrStranger)
}

// LimitFreshness has Fresh users count as Aging after a time, unless it is called again.
func (k *Keyring) LimitFreshness(to time.Duration) { k.freshUntil.Store(new(time.Now().Add(to))) }

// FirstUsers is the users of the node's file, and that file's generation. Without security there are none.
func (k *Keyring) FirstUsers() ([]*wire.User, uint32) {
	if k == nil {
		return nil, 0
	}
	return k.first, k.files.UsersGeneration
}

// SetUsers takes in the log's users, and ends the sessions of those who have changed, or everyone's once that is no longer known.
// Only one goroutine at a time may call it.
func (k *Keyring) SetUsers(users wire.Users, currency access.Currency) {
	if old := k.users.Load(); old.byName != nil && old.stored.Version == users.Version && old.currency == currency {
		return
	}
	if users.Version == (wire.LogID{}) {
		users.All = k.first
	}
	old, next := k.users.Load(), &roll{stored: users, currency: currency}
	next.byName, next.byTokenName = make(map[string]*User, len(users.All)), make(map[string]*User, len(users.All))
	kept := old
	if old.currency != access.Unknown && currency == access.Unknown {
		kept = new(roll)
	}
	for _, stored := range users.All {
		user := kept.byName[stored.Name]
		if kept.stored.Find(stored.Name) != stored { // Most are the very ones of the last version, and need no new digest.
			user = user.after(stored)
		}
		user.appendRate.Store(stored.AppendRate)
		user.readRate.Store(stored.ReadRate)
		next.byName[stored.Name] = user
		// Only an import can make two alike. Its user, who may be an admin, must not get the tokens of the one with the subject.
		if stored.Subject != "" || next.byTokenName[stored.Name] == nil {
			next.byTokenName[stored.TokenName()] = user
		}
	}
	k.users.Store(next)
	for name, user := range old.byName {
		if next.byName[name] != user {
			user.end()
		}
	}
}

// Currency is what SetUsers was last told.
func (k *Keyring) Currency() access.Currency { return k.users.Load().currency }

// MayDeny reports whether this node can tell a user that it has no more than the rights by which it was judged.
func (k *Keyring) MayDeny(user *User, judgedBy *access.Rights) bool {
	return k == nil || k.isFresh(k.users.Load()) && !user.AccountHasChanged() && user.Rights() == judgedBy
}

// UserCount is 0 without security.
func (k *Keyring) UserCount() int {
	if k == nil {
		return 0
	}
	return len(k.users.Load().byName)
}

// UsersDigest identifies the users that are in use, so that nodes can be compared. Without security it is 0.
func (k *Keyring) UsersDigest() uint32 {
	if k == nil {
		return 0
	}
	return wire.Checksum(wire.Marshal(nil, new(k.users.Load().stored.Version)))
}

// Authenticate checks a password. It waits its turn to do so until the context ends.
func (k *Keyring) Authenticate(ctx context.Context, name, password string) (*User, error) {
	users := k.users.Load()
	user, digest := users.byName[name], k.digest("password", password)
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
	for _, mechanism := range []Mechanism{Scram256, Scram512} { // Kafka's tools set one at a time.
		if clientKey, accepted := k.verifier(user, name, mechanism).accepts(mechanism, password); accepted && user != nil {
			k.noteLogin(user, clientKey)
			user.proven.Store(&digest)
			return user, nil
		}
	}
	return nil, k.refusal(users, user)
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

func (a *account) verifier(mechanism Mechanism) Verifier {
	if mechanism == Scram512 {
		return Verifier(a.scram512)
	}
	return Verifier(a.scram256)
}

// verifier makes one up for a user who does not exist or has none, so that the refusal takes the same steps and the same time.
func (k *Keyring) verifier(user *User, name string, mechanism Mechanism) Verifier {
	if user != nil && user.verifier(mechanism).Iterations != 0 {
		return user.verifier(mechanism)
	}
	const saltLength = 26 // As package password draws them.
	salt, size := base32.StdEncoding.EncodeToString(k.digest(string(mechanism), name))[:saltLength], mechanism.hash()().Size()
	return Verifier{Iterations: access.MinIterations, Salt: salt, StoredKey: string(randomBytes(size)), ServerKey: string(randomBytes(size))}
}
