package sim

import (
	"errors"
	"slices"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/ledger"
	"tideline/internal/sim/machine"
	"tideline/internal/sim/plan"
)

// The reasons for which a replica stops for good.
const (
	removed = "removed"
	forked  = "forked"
	refused = "refused"
	retired = "retired"
)

// request names a client's request at one machine.
type request struct {
	connection replica.Connection
	id         wire.RequestID
}

// question is what is remembered of a request until it is answered.
type question struct {
	at        conduct.Moment
	appends   bool
	toTopic   bool
	content   ledger.Content
	client    string
	sequence  wire.Sequence
	user      string
	batches   int
	retires   bool
	committed bool // The append's number had been committed when it was asked.
}

// Asked implements machine.Watcher.
func (w *world) Asked(m *machine.Machine, connection replica.Connection, message wire.Message) {
	asked, q := w.nodes[m.Place].asked, question{at: w.conduct.Now()}
	if write, isWrite := message.(wire.Write); isWrite {
		w.nodes[m.Place].answers.take(request{connection, write.Routing().ID}, w.now(), m.Clock.Steady())
	}
	switch message := message.(type) {
	case *wire.AppendRequest:
		q.appends, q.content = !message.Stages(), ledger.ContentOf(&message.Append)
		q.toTopic = message.ToTopic
		q.user, q.batches = message.Owner, len(message.Batches)
		q.client, q.sequence = message.Client, message.Sequence
		last, _ := w.ledger.Clients.ByID(q.client)
		q.committed = q.client != "" && q.sequence <= last
		asked[request{connection, message.ID}] = q
	case *wire.ClientRequest:
		q.user = message.Owner
		q.client, q.retires = message.Client, message.Action == wire.RetireID
		if asked[request{connection, message.ID}] = q; q.retires {
			w.ledger.Retiring = append(w.ledger.Retiring, message.Client)
		}
	case *wire.CursorRequest, *wire.TxnRequest:
		asked[request{connection, message.(wire.Write).Routing().ID}] = q
	case *wire.ReadRequest:
		if message.Linearizable {
			asked[request{connection, message.ID}] = q
		}
	case *wire.EndRequest:
		if message.Linearizable {
			asked[request{connection, message.ID}] = q
		}
	}
}

// Flushed implements machine.Watcher.
func (w *world) Flushed(m *machine.Machine, before *wire.Status, events []replica.Event, effects *replica.Effects) {
	checkRound(w, m, before, events, effects)
	// These need the ledger to have heard of this round's commits.
	checkUsers(w, w.nodes[m.Place], before, effects)
	checkRows(w, w.nodes[m.Place])
	w.upgrader.check(w.nodes[m.Place], effects)
}

func checkRound(w *world, m *machine.Machine, before *wire.Status, events []replica.Event, effects *replica.Effects) {
	n, status := w.nodes[m.Place], m.Status
	events = handled(events, effects)
	readNotices(w, n, effects)
	w.expect.noteLeadership(n, effects.Notices)
	w.checkReads(n, before, events, effects.ToClients)
	if before == nil {
		n.answers = answers{flushedAt: m.Clock.Steady()}
	}
	w.checkAnswers(n, effects)
	w.checkBacklog(n)
	w.checkFetches(n, before, events, effects)
	if w.relays.Has(m.Place) {
		w.checkRelay(n, before, events, effects)
		return
	}
	if w.noteTrouble(n); before == nil {
		n.troubledAt = w.now()
	}
	w.noteEvidence(n, before, events)
	w.noteLogEnds(n, effects)
	acknowledges := false
	for _, envelope := range effects.ToPeers {
		switch body := envelope.Body.(type) {
		case *wire.Replicate:
			for _, frame := range body.Frames {
				w.ledger.Saw(frame)
			}
			for _, compact := range body.Compact {
				w.ledger.Saw(compact.Whole)
			}
		case *wire.Loan:
			for _, frame := range body.Frames {
				w.ledger.Saw(frame)
			}
		case *wire.Ack:
			acknowledges = true
		}
	}
	leading := status.Role == wire.Leader
	if leading && (before == nil || before.Role != wire.Leader || before.Term != status.Term) {
		n.led = status.Term
		w.ledger.Leads(m.Place, status.Term)
	}
	if before == nil || status.Commit != before.Commit {
		// A leader can commit and step down in one round.
		hasJustLed := before != nil && before.Role == wire.Leader && before.Term == status.Term
		w.ledger.Believes(m.Place, status.Commit, n.led, leading || hasJustLed)
	}
	w.heard = w.heard[:0]
	for _, event := range events {
		if from, isPeer := event.(replica.FromPeer); isPeer && !from.Envelope.From.IsRelay() {
			w.heard = append(w.heard, from.Envelope)
		} else if event == (replica.Shutdown{}) && n.parting == nil {
			n.parting = append([]wire.Sighting{}, n.told...)
		}
	}
	round := conduct.Round{Clock: m.Clock.Steady(), Before: before, After: status, Heard: w.heard, Sent: effects.ToPeers}
	round.Halted, round.Rebooted = effects.Halt != nil, m.HasRebooted()
	round.Admitted = slices.ContainsFunc(effects.Notices, func(n notice.Notice) bool { return n.Name == notice.Admitted })
	round.HasArchive, round.Damaged = w.plan.Replica.HasArchive, len(n.damage)+len(n.scattered) > 0
	w.checkElections(n, round)
	w.conduct.Check(round)
	w.checkPromises(n, round)
	n.checkInheritance(round, effects.Halt)
	w.checkAnchor(n, effects)
	w.checkRetained(n, before)
	w.archivist.checkObjects(n, before)
	w.archivist.checkDisposal(n)
	for _, out := range effects.ToClients {
		w.checkReply(n, out)
	}
	w.checkStanding(n, acknowledges, leading)
}

func readNotices(w *world, n *node, effects *replica.Effects) {
	for _, posted := range effects.Notices {
		w.outcome.Notices[posted.Name]++
		unexpandable := posted.Name == notice.CompactFrameDropped && posted.Level == notice.Warning
		if unexpandable && w.outcome.Faults[plan.Forge] == 0 {
			failure.Raise(failure.Expands, "node %v: %s", n.Place, posted.Text)
		}
	}
	listOnlyTheSoleVoter(w, n, effects.Notices)
}

func (w *world) checkReply(n *node, out replica.ToClient) {
	key, current := request{connection: out.Connection}, true
	switch message := out.Message.(type) {
	case *wire.Result:
		key.id, current = message.ID, slices.Contains(restOnTheLog, message.Code)
		if n.asked[key].toTopic && message.Code == wire.Duplicate {
			current = false // Any replica may say this of a committed batch, and the ledger checks that it is one.
		}
		w.checkClientRecord(n, n.asked[key], message)
		if q := n.asked[key]; q.appends && message.Code.Saved() {
			w.ledger.Acknowledged(n.Place, q.content, message)
		} else if message.Code == wire.DiskFull && w.outcome.Faults[plan.FillDisk]+w.outcome.Faults[plan.Cramp] == 0 {
			failure.Raise(failure.RightAnswer, "replica %v says that disks are full, and none has been", n.Place)
		}
	case *wire.Entries:
		key.id = message.ID
		n.mustBeProven()
	case *wire.End:
		key.id = message.ID
		n.mustBeProven()
	}
	if q, asked := n.asked[key]; asked && current && !n.votesAlone() {
		w.conduct.Confirmed(n.Place, q.at, out.Message)
	}
	delete(n.asked, key)
}

// checkClientRecord holds a result against what the log says of the request's client ID.
func (w *world) checkClientRecord(n *node, q question, result *wire.Result) {
	if q.appends && result.Code == wire.Unchecked && w.ledger.Clients.Remembers(q.client, q.sequence) {
		failure.Raise(failure.RightAnswer, "replica %v has forgotten the index of number %d of %q", n.Place, q.sequence, q.client)
	}
	last, _ := w.ledger.Clients.ByID(q.client)
	if q.appends && !q.toTopic && result.Code == wire.Unchecked && q.sequence > last && !w.ledger.Forked() {
		failure.Raise(failure.RightAnswer, "replica %v says that number %d of %q was used", n.Place, q.sequence, q.client)
	}
	if q.appends && result.Code == wire.ClientRetired && q.committed && q.sequence > result.Sequence && !w.ledger.Forked() {
		failure.Raise(failure.RightAnswer, "replica %v denies that number %d of %q was saved", n.Place, q.sequence, q.client)
	}
	if q.appends && !q.toTopic && result.Code == wire.SequenceConflict && w.ledger.Clients.Holds(q.client, q.sequence, q.content) {
		failure.Raise(failure.RightAnswer, "replica %v says that number %d of %q has other contents", n.Place, q.sequence, q.client)
	}
	if q.appends && !q.toTopic && result.Code.Saved() && q.committed && !result.Repeat && !w.ledger.Forked() {
		failure.Raise(failure.RightAnswer, "replica %v does not say that number %d of %q is a repeat", n.Place, q.sequence, q.client)
	}
	if !q.toTopic && q.client != "" && (result.Code == wire.ClientRetired || result.Code == wire.NotIssued) &&
		w.ledger.Clients.Living(q.client) {
		failure.Raise(failure.RightAnswer, "replica %v refuses %q as retired, and the log has not retired it", n.Place, q.client)
	}
	answersAgain := q == question{} // The network may repeat a result that a follower passes back.
	if result.Code == wire.OverQuota && !answersAgain && !w.ledger.MayBeOverQuota(q.user, q.batches) {
		failure.Raise(failure.WithinQuota, "replica %v refuses a user who is within the quota: %s", n.Place, result.Detail)
	}
	if _, ended := w.ledger.Clients.ByID(q.client); q.retires && result.Code == wire.OK && !ended && !w.ledger.Forked() {
		failure.Raise(failure.RightAnswer, "replica %v says that %q is retired, and the log does not", n.Place, q.client)
	}
}

// restOnTheLog are the results that only a leader which knows that it still leads may give.
var restOnTheLog = []wire.Code{
	wire.OK, wire.Duplicate, wire.SequenceGap, wire.SequenceConflict, wire.ClientRetired, wire.ConditionFailed, wire.OverQuota,
	wire.Unchecked, wire.NotIssued, wire.CursorChanged, wire.NoTxn, wire.StreamEnded,
}

// votesAlone covers a leader that has just removed the last other voter, in a frame that the ledger has yet to see.
func (n *node) votesAlone() bool {
	voters, _ := ledger.SplitMembers(n.Status.Members)
	return n.Status.Role == wire.Leader && voters.Count() == 1
}

func (n *node) mustBeProven() {
	if n.Status.Standing != wire.Proven {
		failure.Raise(failure.OnlyProvenAnswer, "replica %v is %v", n.Place, n.Status.Standing)
	}
}

// Operated implements machine.Watcher.
func (w *world) Operated(m *machine.Machine, job string, operation disk.Operation) {
	w.ledger.Copies.Operated(m.Place, operation)
	if operation.Verb == disk.Reuse && m.Disk.MayShareFile() {
		failure.Raise(failure.Recoverable, "replica %v could be left with two segments in one file, after %v", m.Place, operation)
	}
	if job == "open" && operation.Verb == disk.Rename { // That follows the run's first manifest.
		w.nodes[m.Place].onlyMarkTells = false
	}
	w.nodes[m.Place].checkWriteOrder(job, operation)
	w.nodes[m.Place].followWrites(job, operation)
	w.rehearsals.sometimes(w.nodes[m.Place], job, operation)
}

// Exited implements machine.Watcher.
func (w *world) Exited(m *machine.Machine, reason error, deviceFailed bool) {
	const supervisorDelay = 100 * time.Millisecond
	n := w.nodes[m.Place]
	switch {
	case n.foreign:
		n.fate = refused
	case errors.Is(reason, replica.ErrRemoved) && w.operator.mayBeRemoved(m.Place):
		n.fate = removed
	case isFork(reason) && w.ledger.ExcuseFork():
		n.fate = forked
	case errors.Is(reason, replica.ErrShutDown):
		n.bequeathed = n.parting
	case errors.Is(reason, replica.ErrReplaced) && m.HasFormerAnchor():
		w.deleteRetiredAnchor(n)
	case errors.Is(reason, replica.ErrOutdated) && (w.upgrader.isFinal || w.ledger.Forked()):
	case deviceFailed:
	case errors.Is(reason, store.ErrUnreadable) && w.ledger.Impaired.Has(m.Place):
	case errors.Is(reason, store.ErrNoSpace) && (w.ledger.Impaired | w.newborn).Has(m.Place):
	default:
		failure.Raise(failure.StaysUp, "replica %v exited: %v", m.Place, reason)
	}
	w.ledger.Copies.CacheLost(m.Place)
	w.timeline.After(supervisorDelay, func() {
		if n.wanted {
			w.start(n)
		}
	})
}
