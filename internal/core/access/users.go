package access

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tideline/internal/core/wire"
)

const (
	// MinIterations is SCRAM's usual count, and the least that Kafka's clients accept.
	MinIterations = 4096
	// MaxIterations is Kafka's limit. A stranger can make a node run so many for each try.
	MaxIterations = 16384
	// MinRate lets the longest wait for one entry be minutes, and not days.
	MinRate = 1 << 10
	// maxPrefixes bounds what judging one request can cost.
	maxPrefixes  = 4096
	maxSaltBytes = 256
)

// RightsOf shares the user's lists.
func RightsOf(user *wire.User) Rights {
	return Rights{Read: user.Read, Append: user.Append, Admin: user.Admin, Groups: user.Groups}
}

// Decide returns the command for a request to change the users, or else its refusal.
func Decide(users wire.Users, request *wire.UsersRequest) (*wire.ChangeUsers, wire.Result) {
	if request.Version != users.Version {
		return nil, Outdated
	}
	change := request.Change
	if len(change.Put)+len(change.Remove) == 0 && change.Imports == 0 {
		return nil, wire.Result{}
	}
	change.Put = slices.Clone(change.Put)
	for i, asked := range change.Put {
		user, old := *asked, users.Find(asked.Name)
		if old == nil {
			old = &wire.User{AddedAfter: users.Version.End}
		}
		user.AddedAfter = old.AddedAfter
		keepKeys(&user.Scram256, old.Scram256)
		keepKeys(&user.Scram512, old.Scram512)
		if err := CheckUser(&user); err != nil {
			return nil, wire.Result{Code: wire.Invalid, Detail: err.Error()}
		}
		user.Account = accountAfter(users, &user)
		change.Put[i] = &user
	}
	after := users.With(&change, wire.LogID{})
	if err := CheckSize(after); err != nil {
		return nil, wire.Result{Code: wire.TooLarge, Detail: err.Error()}
	}
	if err := checkTokenNames(after); err != nil && change.Imports == 0 { // An import may be the only way back in.
		return nil, wire.Result{Code: wire.Invalid, Detail: err.Error()}
	}
	if slices.ContainsFunc(users.All, holdsTheKeys) && !slices.ContainsFunc(after.All, holdsTheKeys) && change.Imports == 0 {
		return nil, wire.Result{Code: wire.Invalid, Detail: `that would leave no user with a password and the admin right to "*": add another first`}
	}
	return &change, wire.Result{}
}

// accountAfter lets a user's logins outlast a change that only gives. Any other gets an account that the user has never had, or a
// door that missed the loss of a right would be believed again once the rest was as before.
func accountAfter(users wire.Users, user *wire.User) uint64 {
	old := users.Find(user.Name)
	if old == nil {
		return 0
	}
	logsInAlike := old.Scram256 == user.Scram256 && old.Scram512 == user.Scram512 && old.Subject == user.Subject
	if logsInAlike && RightsOf(user).include(RightsOf(old)) {
		return old.Admission().Account
	}
	return uint64(users.Version.End)
}

// NoChange is for a call that finds the users as it wants them. It must still reach the leader, to void the ticket of any earlier
// call that ended as unknown.
func NoChange(users wire.Users) *wire.UsersRequest { return &wire.UsersRequest{Version: users.Version} }

// Outdated refuses a request that was made for other users than there now are.
var Outdated = wire.Result{Code: wire.ConditionFailed, Detail: "the users have changed since they were read"}

func holdsTheKeys(user *wire.User) bool {
	return Prefixes(user.Admin).CoverEverything() && user.Scram256.Iterations+user.Scram512.Iterations > 0
}

func keepKeys(asked *wire.Verifier, old wire.Verifier) {
	if *asked == (wire.Verifier{Iterations: old.Iterations, Salt: old.Salt, SetAt: old.SetAt}) {
		*asked = old
	}
}

// CheckSize says why a cluster cannot have all of these users, if it cannot.
func CheckSize(users wire.Users) error {
	if len(users.All) > wire.MaxUsers || users.Size() > wire.MaxUsersBytes {
		return fmt.Errorf("a cluster has at most %d users, who take at most %d MiB with their rights", wire.MaxUsers, wire.MaxUsersBytes>>20)
	}
	return nil
}

func checkTokenNames(users wire.Users) error {
	named := make(map[string]string, len(users.All))
	for _, user := range users.All {
		if other, isTaken := named[user.TokenName()]; isTaken {
			return fmt.Errorf("a token for %q would name both user %q and user %q", user.TokenName(), other, user.Name)
		}
		named[user.TokenName()] = user.Name
	}
	return nil
}

// CheckUser says what is wrong with a user, if anything.
func CheckUser(user *wire.User) error {
	const sha256Bytes, sha512Bytes = 32, 64
	if err := wire.CheckUserName(user.Name); err != nil {
		return err
	}
	if err := wire.CheckName(user.TokenName()); err != nil {
		return fmt.Errorf("user %q: its subject: %w", user.Name, err)
	}
	rights := RightsOf(user)
	err := cmp.Or(rights.Check(), CheckVerifier(user.Scram256, sha256Bytes), CheckVerifier(user.Scram512, sha512Bytes),
		checkRate(user.AppendRate), checkRate(user.ReadRate))
	if err != nil {
		return fmt.Errorf("user %q: %w", user.Name, err)
	}
	return nil
}

// CheckVerifier says what is wrong with a verifier whose hash has so many bytes, if anything.
func CheckVerifier(v wire.Verifier, keyBytes int) error {
	switch {
	case v == wire.Verifier{}:
	case v.Iterations < MinIterations || v.Iterations > MaxIterations:
		return fmt.Errorf("a password is hashed from %d to %d times, not %d", MinIterations, MaxIterations, v.Iterations)
	case v.Salt == "" || len(v.Salt) > maxSaltBytes || len(v.StoredKey) != keyBytes || len(v.ServerKey) != keyBytes:
		return errors.New("that is not a salted and hashed password")
	}
	return nil
}

func checkRate(rate uint64) error {
	if rate != 0 && rate < MinRate {
		return fmt.Errorf("a limit on rate is at least %d bytes a second, not %d", MinRate, rate)
	}
	return nil
}

// Draft gathers changes to the users that a client has read.
type Draft struct {
	Users  wire.Users
	change wire.ChangeUsers
	edited map[string]*wire.User
}

// Edit returns a user to be changed in place. One that does not exist begins with no password and no rights.
func (d *Draft) Edit(name string) *wire.User {
	if d.edited[name] == nil {
		user := *d.Peek(name)
		for _, names := range []*[]string{&user.Read, &user.Append, &user.Admin, &user.Groups} {
			*names = slices.Clone(*names)
		}
		user.ACLs, user.ACLOrigins = slices.Clone(user.ACLs), slices.Clone(user.ACLOrigins)
		if d.edited == nil {
			d.edited = make(map[string]*wire.User)
		}
		d.edited[name], d.change.Put = &user, append(d.change.Put, &user)
	}
	return d.edited[name]
}

// Peek is Edit for a caller that changes nothing.
func (d *Draft) Peek(name string) *wire.User {
	return cmp.Or(d.edited[name], d.Users.Find(name), &wire.User{Name: name})
}

// Remove is for a user that has not been edited.
func (d *Draft) Remove(name string) { d.change.Remove = append(d.change.Remove, name) }

// Request is nil if nothing has been changed.
func (d *Draft) Request() *wire.UsersRequest {
	if len(d.change.Put)+len(d.change.Remove) == 0 {
		return nil
	}
	return &wire.UsersRequest{Version: d.Users.Version, Change: d.change}
}
