package state

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestTheStateShowsARetirementOnlyOnceItIsApplied(t *testing.T) {
	l := newLeader(t, New(wire.Membership{}), roomyLimits())
	issued := l.decide(&wire.ClientRequest{Action: wire.OpenID}).Client
	for _, id := range []string{issued, "named"} {
		retirement := &wire.ClientRequest{Action: wire.RetireID, Client: id}
		_, atFirst := HoldsErrand(l.state, retirement)
		l.commit()
		l.expect(wire.OK, retirement)
		_, whenPlanned := HoldsErrand(l.state, retirement)
		l.commit()
		if _, whenApplied := HoldsErrand(l.state, retirement); atFirst || whenPlanned || !whenApplied {
			t.Errorf("%q is retired at first: %t, when planned: %t, when applied: %t", id, atFirst, whenPlanned, whenApplied)
		}
	}
}
