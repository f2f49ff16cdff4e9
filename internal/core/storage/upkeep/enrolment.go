package upkeep

import (
	"time"

	"tideline/internal/core/wire"
)

// enrolment has the log record each relay that a replica hears of, so that one which falls silent does not pass for retired.
// See journal/bugs/removal/t-secure-5-relays-that-are-not-asked.md.
type enrolment struct {
	unrecorded wire.RelaySet // They are kept until the state has them, since there may be no leader now.
	lookAt     time.Duration
	told       wire.RelaySet // What a leader has yet to propose.
}

func (e *enrolment) advance(u *Upkeep) {
	if u.config.Node.IsRelay() || u.now < e.lookAt {
		return
	}
	e.lookAt = u.now + u.config.Retry
	e.unrecorded = e.unrecorded.With(u.Node.Tree().Disks().Relays).Without(u.State.RelayRoll)
	if leader := u.Node.Leader(); e.unrecorded != "" && leader != 0 {
		u.tell(leader, &wire.RelaysSeen{Relays: e.unrecorded})
	}
	if u.Node.Role() != wire.Leader {
		e.told = ""
	}
}

func (e *enrolment) receive(from wire.NodeID, relays wire.RelaySet) {
	if !from.IsRelay() {
		e.told = e.told.With(relays)
	}
}

// record is what the leader should propose. If that is lost, it is told again.
func (e *enrolment) record(u *Upkeep) []wire.Command {
	if e.told == "" {
		return nil
	}
	enrolled := e.told.Without(u.State.RelayRoll)
	if e.told = ""; enrolled == "" {
		return nil
	}
	return []wire.Command{&wire.RelayRoll{Enrolled: enrolled}}
}
