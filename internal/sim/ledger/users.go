package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// UsersVersion is the users that one committed frame left.
type UsersVersion struct {
	LogID  wire.LogID
	At     time.Duration
	byName map[string]*wire.User
}

// Is reports whether these are the version's users.
func (v UsersVersion) Is(users wire.Users) bool {
	return users.Version == v.LogID && len(users.All) == len(v.byName) && !slices.ContainsFunc(users.All, func(has *wire.User) bool {
		want := v.byName[has.Name]
		return want == nil || !bytes.Equal(wire.Marshal(nil, has), wire.Marshal(nil, want))
	})
}

// IsCarriedOnBy is Is for a rescued cluster, whose positions are its own.
func (v UsersVersion) IsCarriedOnBy(users wire.Users) bool {
	users.Version, users.All = v.LogID, slices.Clone(users.All)
	for i, has := range users.All {
		if was := v.byName[has.Name]; was != nil {
			users.All[i] = new(*has)
			users.All[i].AddedAfter = was.AddedAfter
		}
	}
	return v.Is(users)
}

// UsersHistory is every version, oldest first.
type UsersHistory []UsersVersion

// At is the users of the log that ends at a position.
func (h UsersHistory) At(end wire.Position) UsersVersion {
	return h.lastBefore(func(i int) bool { return h[i].LogID.End > end })
}

// AsOf is the users that had been committed by a time.
func (h UsersHistory) AsOf(at time.Duration) UsersVersion {
	return h.lastBefore(func(i int) bool { return h[i].At > at })
}

func (h UsersHistory) lastBefore(isLater func(int) bool) UsersVersion {
	if count := sort.Search(len(h), isLater); count > 0 {
		return h[count-1]
	}
	return UsersVersion{}
}

func changeUsers(l *Ledger, command *wire.ChangeUsers, frame *sealed) {
	before := l.Users.At(frame.End())
	if before.LogID == frame.LogID() || command.Imports != 0 && len(l.Users) > 0 {
		l.fail(failure.UsersHold, "the frame %v changes the users twice, or imports them again", frame.LogID())
	}
	users := map[string]*wire.User{}
	maps.Copy(users, before.byName)
	for _, name := range command.Remove {
		delete(users, name)
	}
	for _, user := range command.Put {
		if has := hasOwner(user.Owner()); !has(before) && (before.byName[user.Name] != nil || slices.ContainsFunc(l.Users, has)) {
			l.fail(failure.UsersHold, "the frame %v takes away the IDs of %q, or gives it a removed user's", frame.LogID(), user.Name)
		}
		if users[user.Name] = user; user.Scram256.Salt != "" && user.Scram256.StoredKey == "" {
			l.fail(failure.UsersHold, "the frame %v loses the keys of %q", frame.LogID(), user.Name)
		}
		// The simulated admins write here the version that they read.
		if command.Imports == 0 && user.ReadRate != RateFor(before.LogID) {
			l.fail(failure.UsersHold, "the frame %v has a change that was not made for the users of %v", frame.LogID(), before.LogID)
		}
	}
	if !slices.ContainsFunc(slices.Sorted(maps.Keys(users)), func(name string) bool { return slices.Contains(users[name].Admin, "*") }) {
		l.fail(failure.UsersHold, "the frame %v leaves no admin", frame.LogID())
	}
	l.Users = append(l.Users, UsersVersion{frame.LogID(), l.Now(), users})
}

func hasOwner(owner string) func(UsersVersion) bool {
	return func(v UsersVersion) bool {
		user := v.byName[wire.UserOfOwner(owner)]
		return user != nil && user.Owner() == owner
	}
}

// checkAuthor requires that an append of someone who has ever been a user lies where that is one.
func checkAuthor(l *Ledger, author string, frame *sealed) {
	has := hasOwner(author)
	if author != "" && !has(l.Users.At(frame.End())) && slices.ContainsFunc(l.Users, has) {
		l.fail(failure.UsersHold, "the frame %v has an append of %q, who had been removed", frame.LogID(), author)
	}
}

// RateFor is a valid rate that stands for a version.
func RateFor(version wire.LogID) uint64 { return 1<<20 + uint64(version.End) }

func (h UsersHistory) implies(users wire.Users, at wire.LogID) error {
	if want := h.At(at.End); !want.Is(users) {
		return fmt.Errorf("its checkpoint at %v has other users than those of %v", at, want.LogID)
	}
	return nil
}
