package replica

import (
	"time"

	"tideline/internal/core/access"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// userChanges is the leader's part. Each change names the version before it, so at most one is ever uncommitted.
type userChanges struct {
	// roll is the users at the end of all that has been planned, which is where the next write would go.
	roll access.Roll

	plannedIn    wire.Term
	plannedAfter wire.LogID
	importAt     time.Duration
	held         []heldAnswer
}

// importUsers has the leader put the users of its file in the log, once for each generation. After an upgrade it logs a change of no user,
// from which all replicas record who writes the log.
func importUsers(r *router) {
	w, wanted := &r.writes, uint64(r.config.UsersGeneration)+1
	isImported := r.state.Users.Imported >= wanted
	if !r.users.isSecure() || w.planner == nil || isImported && !state.LacksAuthors(r.state) || r.now < w.users.importAt {
		return
	}
	w.users.importAt = r.now + r.overloadWait()
	request := &wire.UsersRequest{Version: r.state.Users.Version, Change: wire.ChangeUsers{Put: r.config.FirstUsers, Imports: wanted}}
	if isImported {
		request.Change.Put = nil
	}
	w.queue.push(r.arrive(wire.BundleOf(uint64(ownConnection), request), proxy.Run{}))
}

func decideUsers(r *router, request *wire.UsersRequest, hasRoom bool) state.Decision {
	planned, users := &r.writes.users, r.state.Users
	switch {
	case !r.users.isSecure():
		return refuse(wire.Invalid, "this cluster has no [security], and so no users: 'tideline init' makes one that has")
	case planned.plannedIn == r.writes.term && planned.plannedAfter == users.Version:
		return state.Decision{Result: access.Outdated}
	case users.Imported == 0 && request.Change.Imports == 0:
		return refuse(wire.Busy, "the leader has yet to put the users of its file in the log")
	}
	change, refusal := access.Decide(users, request)
	switch {
	case change == nil:
		return state.Decision{Result: refusal}
	case !hasRoom:
		return state.RefuseFull()
	}
	planned.plannedIn, planned.plannedAfter = r.writes.term, users.Version
	planned.roll = access.NewRoll(users.With(change, wire.LogID{}), nil)
	return state.Decision{Command: change}
}

// heldAnswer is that to a change which may take access away. It waits for the archive's note of the users, so that a rescue
// undoes no revocation that was answered. An archive that fails or is slower than longestNoteWait holds up nothing.
type heldAnswer struct {
	write  stretch
	result wire.Result
	after  wire.Position
	until  time.Duration
}

const longestNoteWait = 2 * time.Second

// holdsAnswer reports whether it has taken over the answer to a write that is no plain append, and whose round has committed.
func holdsAnswer(r *router, d *decided, result *wire.Result, committed wire.Position) bool {
	request, isUsers := d.whole(0).(*wire.UsersRequest)
	if !isUsers || result.Code != wire.OK || request.Change.Imports != 0 || request.Aspect == wire.Grants || request.Aspect == wire.UserQuotas {
		return false
	}
	r.writes.users.held = append(r.writes.users.held, heldAnswer{d.stretch, *result, committed, r.now + longestNoteWait})
	return true
}

func releaseAnswers(r *router) {
	for held := &r.writes.users.held; len(*held) > 0; *held = (*held)[1:] {
		first := (*held)[0]
		if r.now < first.until && (r.state.IsLent() || r.state.LogID.End < first.after || r.upkeep.IsNotingUsers()) {
			return
		}
		r.answer(first.write, first.result)
	}
}
