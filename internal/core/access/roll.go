package access

import "tideline/internal/core/wire"

// AccountChanged refuses a request whose admission no longer holds. It is no final word: the client logs in again, and is then judged afresh.
var AccountChanged = wire.Result{Code: wire.Unavailable, Detail: "the user's account has changed, or its token has expired: connect again"}

// Currency is how lately a node has heard who the users are.
type Currency uint8

const (
	// Unknown is until the node has heard in this run, and once it has long been cut off. It then serves no read.
	Unknown Currency = iota
	// Aging users are good enough to allow by. But a login or a right may be too new for them, and clients take a denial as final.
	Aging
	// Fresh users are those that a leader had a moment ago, as far as the node can tell.
	Fresh
)

// Unsure is in the place of a denial, at a node whose users are not Fresh.
var Unsure = wire.Result{Code: wire.Unavailable, Detail: "this node cannot check that right until it has heard from the cluster"}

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
