package access

import "tideline/internal/core/wire"

// AccountChanged refuses a request whose admission no longer holds. It is no final word: the client logs in again, and is then judged afresh.
var AccountChanged = wire.Result{Code: wire.Unavailable, Detail: "the user's account has changed, or its token has expired: connect again"}

// Roll tells whether admissions hold for one version of the users.
type Roll struct {
	users wire.Users
	known map[string]wire.Admission // Those that have been worked out. A user's rights can take a megabyte.
}

// NewRoll goes by the users of the node's file until the log has some.
func NewRoll(users wire.Users, first []*wire.User) Roll {
	if len(users.All) == 0 {
		users.All = first
	}
	return Roll{users: users, known: map[string]wire.Admission{}}
}

// Honours reports whether a door that had these users would allow all that the one did which gave the admission.
func (r *Roll) Honours(admission wire.Admission) bool {
	if admission == (wire.Admission{}) {
		return true
	}
	present, isKnown := r.known[admission.User]
	if !isKnown {
		user := r.users.Find(admission.User)
		if user == nil {
			return false
		}
		present = user.Admission()
		r.known[user.Name] = present
	}
	return admission == present
}
