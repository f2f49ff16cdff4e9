package sim

import (
	"fmt"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/place"
)

func firstRelays(count int) place.Set { return (1<<count - 1) << place.FirstRelay }

// zoneOf deals nodes out over zones. The first two relays are in one that has no replica.
func zoneOf(id wire.NodeID, zones int) string {
	switch {
	case zones == 0:
		return ""
	case id.IsRelay():
		return fmt.Sprint("zone-", int(id-wire.FirstRelay)/2%(zones+1))
	}
	return fmt.Sprint("zone-", 1+int(id)%zones)
}

func (w *world) firstSource() (source place.Set) {
	w.each(w.relays.Nth(0), func(n *node) {
		if n.Status != nil && n.Status.Source != 0 {
			source = place.SetOf(place.Of(n.Status.Source))
		}
	})
	return source
}

// relayRun is what is known of a relay's present process.
type relayRun struct {
	boot     wire.Incarnation
	owed     wire.Position // Where the log ended when it started.
	beaconAt time.Duration // When it last heard one, by its own clock.
	beaconed place.Set     // Those who have sent this run one.
	// When it last had a read confirmed, by an answer that was meant for this run.
	confirmed   bool
	confirmedAt conduct.Moment
}

// checkRelay judges a relay's round. A relay promises the replicas nothing, so only what it tells readers matters. The
// clients judge that as they do a replica's, and the ledger sees that no commit or vote rests on a relay.
func (w *world) checkRelay(n *node, before *wire.Status, events []replica.Event, effects *replica.Effects) {
	if before == nil {
		n.relayRun, n.promises = relayRun{owed: w.ledger.End()}, promises{scarred: n.scarred}
	}
	w.followRelay(n, events, effects)
	w.ledger.Believes(n.Place, n.Status.Commit, 0, false)
	if n.Status.Standing == wire.Proven && (n.Status.Commit < n.owed || !n.confirmed) && !w.ledger.Forked() {
		failure.Raise(failure.Admitted, "relay %v answers readers at %v, and the log ended at %v when it started; confirmed: %t",
			n.Place, n.Status.Commit, n.owed, n.confirmed)
	}
	// Readers stay with a relay for as long as it names a leader.
	if silence := n.Clock.Steady() - n.beaconAt; n.Status.Leader != 0 && silence > w.timers.Patience {
		failure.Raise(failure.Candid, "relay %v has had no beacon for %v", n.Place, silence)
	}
	for _, out := range effects.ToClients {
		switch out.Message.(type) {
		case *wire.Entries, *wire.End:
			if n.Place == place.Edge { // Its source has confirmed the read, and the clients judge what it says.
				delete(n.asked, request{out.Connection, wire.ReplyID(out.Message)})
				continue
			}
		}
		if q, asked := n.asked[request{out.Connection, wire.ReplyID(out.Message)}]; asked && q.at > n.confirmedAt {
			switch out.Message.(type) {
			case *wire.Entries, *wire.End:
				failure.Raise(failure.Confirmed, "relay %v gave a %T, and no source has answered it since", n.Place, out.Message)
			}
		}
		w.checkReply(n, out)
	}
}

func (w *world) followRelay(n *node, events []replica.Event, effects *replica.Effects) {
	for _, event := range events {
		if from, isPeer := event.(replica.FromPeer); isPeer && from.Envelope.ToIncarnation == n.boot {
			switch from.Envelope.Body.(type) {
			case *wire.Beacon:
				n.beaconAt = n.Clock.Steady()
				n.beaconed |= place.SetOf(place.Of(from.Envelope.From))
			case *wire.ReadIndexResponse:
				n.confirmed, n.confirmedAt = true, w.conduct.Now()
			}
		}
	}
	for _, sent := range effects.ToPeers {
		n.boot = sent.FromIncarnation
		if _, isVisit := sent.Body.(*wire.Visit); isVisit && sent.ToIncarnation != 0 && !n.beaconed.Has(place.Of(sent.To)) {
			failure.Raise(failure.Candid, "relay %v takes %d to have answered it, and only an earlier run was answered", n.Place, sent.To)
		}
	}
}
