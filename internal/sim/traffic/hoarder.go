package traffic

import (
	"strconv"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Hoarder is the one simulated user who has a name, and the only one who has a quota.
const Hoarder = "hoarder"

// startHoarder starts a writer that is for ever making streams and client IDs. The ledger holds the log to its quota, and
// the audit holds its refused appends to being absent.
func (t *Traffic) startHoarder() {
	c := t.newClient(Hoarder, 0)
	c.user = Hoarder
	w := t.newWriter(c, issued)
	var hoard func()
	hoard = func() {
		const pausesBetween, mostOpen = 3, 8
		t.Timeline.After(w.random.Latency(pausesBetween*t.mix.Pause), hoard)
		switch {
		case t.paused:
		case w.open > mostOpen || w.random.OneIn(8):
			w.crash() // It leaves an issued ID behind.
		case w.random.OneIn(12):
			request := &wire.ClientRequest{Action: wire.RetireID, Client: w.hoardedName()}
			w.submit(&caller.Call{Request: request, Timeout: w.timeout()}, handlers{done: func(*caller.Outcome) {}})
		default:
			for range 1 + w.random.Below(4) {
				w.send(w.compose(), w.timeout(), nil)
			}
		}
	}
	hoard()
}

// hoardedName draws from more names as time goes by, so that some are old and some new.
func (w *writer) hoardedName() string {
	const namesPerSecond = 4
	return "hoard-" + strconv.Itoa(w.random.Below(2+int(w.now().Seconds())*namesPerSecond))
}
