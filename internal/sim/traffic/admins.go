package traffic

import (
	"fmt"

	"tideline/internal/core/access"
	"tideline/internal/core/caller"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/machine"
)

// FirstUsers is every node's file of users.
func FirstUsers() []*wire.User {
	return []*wire.User{{Name: machine.EmployeePrefix + "0", Admin: []string{access.Everything}, Scram256: verifier(0)}}
}

func verifier(number int) wire.Verifier {
	key := fmt.Sprintf("%032d", number)
	return wire.Verifier{Iterations: access.MinIterations, Salt: fmt.Sprint(number), StoredKey: key, ServerKey: key}
}

// StartAdmins sets two rivals going, who read the users and then add, change or remove one of a few. An employee appends as
// one of those, and goes on for a while after that user has been removed.
func (t *Traffic) StartAdmins() {
	employee := t.startEmployee()
	t.startAuditor()
	for number := range 2 {
		admin := t.newClient("admin", number)
		admin.restart("")
		repeat(admin, 15, func(then func()) {
			listing := &caller.Call{Request: &wire.CatalogRequest{ListUsers: true, Linearizable: true}, Timeout: admin.timeout()}
			admin.submit(listing, handlers{done: func(outcome *caller.Outcome) {
				if outcome.Verdict != caller.Succeeded || t.stopped {
					then()
					return
				}
				users := outcome.Reply.(*wire.Catalog).Users
				if len(users.All) > 0 && (employee.user == "" || admin.random.OneIn(4)) {
					employee.user = chance.Pick(admin.random, users.All...).Owner()
					employee.beginLife()
				}
				change := drawChange(admin.random, users)
				admin.submit(&caller.Call{Request: change, Timeout: admin.timeout()}, handlers{done: func(*caller.Outcome) { then() }})
			}})
		})
	}
}

// startAuditor reports a failed login as a node would, or reads the audit trail by its name.
func (t *Traffic) startAuditor() {
	auditor := t.newClient("auditor", 0)
	auditor.restart("")
	repeat(auditor, 30, func(then func()) {
		call, done := &caller.Call{Timeout: auditor.timeout()}, func(*caller.Outcome) { then() }
		if auditor.random.OneIn(2) {
			call.Request = &wire.ReadRequest{Streams: []string{wire.AuditStream}, Origin: wire.FromIndex, From: uint64(auditor.end) / 2}
			auditor.read(call, 0, done)
		} else {
			call.Request = &wire.AuditRequest{Rejections: []wire.Rejection{{Action: trail.LogIn, Count: 1}}}
			auditor.submit(call, handlers{done: done})
		}
	})
}

func (t *Traffic) startEmployee() *writer {
	w := t.newWriter(t.newClient("employee", 0), named)
	var work func()
	work = func() {
		const pausesBetween, mostOpen = 2, 4
		t.Timeline.After(w.random.Latency(pausesBetween*t.mix.Pause), work)
		if !t.paused && w.user != "" && w.open < mostOpen {
			w.send(w.compose(), w.timeout(), nil)
		}
	}
	work()
	return w
}

func drawChange(random *chance.Stream, users wire.Users) *wire.UsersRequest {
	for _, user := range users.All {
		if user.Scram256.StoredKey+user.Scram256.ServerKey != "" {
			failure.Raise(failure.UsersHold, "a client was sent the keys of %q", user.Name)
		}
	}
	draft, name := access.Draft{Users: users}, fmt.Sprint(machine.EmployeePrefix, random.Below(4))
	if random.OneIn(4) {
		draft.Remove(name)
		return draft.Request()
	}
	user := draft.Edit(name)
	user.ReadRate, user.Admin = ledger.RateFor(users.Version), chance.Pick(random, nil, []string{"s"}, []string{access.Everything})
	if user.Scram256.Salt == "" || random.OneIn(3) {
		user.Scram256 = verifier(random.Below(1 << 30))
	}
	return draft.Request()
}
