package sim

import (
	"cmp"
	"slices"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/sim/conduct"
	"tideline/internal/sim/place"
)

// savedWithin is how long a healthy replica may take to save what it has heard of commits. It brings its manifest up to date
// every second, behind whatever its disk has queued.
const savedWithin = 2 * time.Second

// hearing is what a replica knows of commits, beyond what the ledger keeps.
type hearing struct {
	proofKey wire.ProofKey // From its latest peer status.
	// It must remember saved after a restart. It knew saving at savingSince.
	saved, saving memory
	savingSince   time.Duration
}

type memory struct {
	commit   wire.LogID
	proofKey wire.ProofKey
}

// noteEvidence tells the ledger what a replica has heard about commits, from anyone.
func (w *world) noteEvidence(n *node, before *wire.Status, events []replica.Event) {
	h := &n.hearing
	if w.ledger.Impaired.Has(n.Place) {
		h.saved = memory{}
	}
	if before == nil {
		h.proofKey = h.saved.proofKey
		w.ledger.Knowledge.Started(n.Place, n.Status.Durable)
		w.ledger.Knowledge.HeardCommit(n.Place, h.saved.commit)
	}
	for _, event := range events {
		switch event := event.(type) {
		case replica.FromPeer:
			w.noteEnvelope(n, event.Envelope)
		case replica.FromClient:
			if ping, isPing := event.Message.(*wire.Ping); isPing {
				w.noteWitness(n, ping.Proof)
			}
		}
	}

	interrupted := n.troubledAt >= h.savingSince
	overdue := w.now()-h.savingSince >= savedWithin
	if overdue && !interrupted {
		h.saved = h.saving
	}
	if overdue || interrupted {
		h.saving = memory{commit: w.ledger.Knowledge.Heard(n.Place), proofKey: h.proofKey}
		h.savingSince = w.now()
	}
}

func (w *world) noteEnvelope(n *node, envelope *wire.Envelope) {
	if w.ledger.Removed().Has(place.Of(envelope.From)) {
		return
	}
	switch body := envelope.Body.(type) {
	case *wire.PeerStatus:
		w.ledger.Knowledge.HeardCommit(n.Place, body.Commit)
		w.ledger.Knowledge.HeardCommit(n.Place, body.Evidence.Commit)
	case *wire.Heartbeat:
		w.ledger.Knowledge.HeardCommit(n.Place, w.ledger.MarkAt(envelope.Term, body.Commit))
	case *wire.Replicate:
		w.ledger.Knowledge.HeardCommit(n.Place, w.ledger.MarkAt(envelope.Term, body.Commit))
	case *wire.Forwarded:
		w.ledger.Knowledge.HeardCommit(n.Place, body.Proof.Commit())
	case *wire.Visit:
		w.noteWitness(n, body.Proof)
		// A relay must be able to prove all that it holds, to any replica that has the key.
		if !n.hearing.proofKey.IsZero() && !w.ledger.Impaired.Has(place.Of(envelope.From)) {
			w.ledger.Knowledge.HeardCommit(n.Place, body.Taken.LogID)
		}
	case *wire.VoteRequest:
		w.ledger.Knowledge.HeardCommit(n.Place, body.Commit)
		if !body.Trial {
			w.ledger.Knowledge.AskedToVote(n.Place, body.Term)
		}
	}
}

// noteWitness counts a proof only if the replica could tell it from a lie.
func (w *world) noteWitness(n *node, proof wire.CommitProof) {
	if proof.Commit().End > w.ledger.Knowledge.Heard(n.Place).End && n.hearing.proofKey.Verifies(cluster, proof) {
		w.ledger.Knowledge.HeardCommit(n.Place, proof.Commit())
	}
}

// checkElections tells the ledger what part a replica has taken in them.
func (w *world) checkElections(n *node, round conduct.Round) {
	for _, envelope := range round.Sent {
		switch body := envelope.Body.(type) {
		case *wire.PeerStatus:
			n.hearing.proofKey = cmp.Or(body.ProofKeys.Current, n.hearing.proofKey)
			w.ledger.Knowledge.HeardCommit(n.Place, body.Commit)
			w.ledger.Knowledge.PassesOn(n.Place, body.Evidence.Commit)
		case *wire.VoteRequest:
			if !body.Trial {
				w.ledger.Knowledge.AskedToVote(n.Place, body.Term)
				w.ledger.Knowledge.Granted(n.Place, body.Term)
			}
		case *wire.VoteResponse:
			if body.Granted && !body.Trial {
				w.ledger.Knowledge.Granted(n.Place, body.Term)
			}
		case *wire.Ack:
			w.ledger.Knowledge.Acknowledges(n.Place, envelope.Term, body.Furthest())
		}
	}
}

// showFalseProofs has a hostile client show a replica proofs of a commit that has not happened. If the replica believed one,
// it would pass that on, and the ledger would see it.
func (w *world) showFalseProofs(n *node) {
	key, known := n.hearing.proofKey, w.ledger.Knowledge.Heard(n.Place)
	logSummary := func(commit wire.LogID) *wire.LogSummary {
		return &wire.LogSummary{Last: commit, Commit: commit, TermStarts: wire.History{{Term: commit.Term}}}
	}
	future := logSummary(wire.LogID{Term: known.Term, End: (known.End.Segment() + 1000).Start()})
	const macBytes = 16
	genuine, foreign := key.Prove(cluster, logSummary(known)), key.Prove(successor, future)
	w.traffic.ShowProofs(n.Place,
		foreign, // As if the key had been kept through a forced restart.
		foreign[:len(foreign)-macBytes]+genuine[len(genuine)-macBytes:],
		foreign[:len(foreign)-macBytes],
		wire.ProofKey{1}.Prove(cluster, future),
		wire.ProofKey{}.Prove(cluster, future),
	)
}

// handled gives the events of a round that the replica has acted on. It answers for no envelope that it withheld from itself.
func handled(events []replica.Event, effects *replica.Effects) []replica.Event {
	if len(effects.Withheld) == 0 && len(effects.Released) == 0 {
		return events
	}
	var taken []replica.Event
	for _, envelope := range effects.Released {
		taken = append(taken, replica.FromPeer{Envelope: envelope})
	}
	for _, event := range events {
		if fromPeer, isEnvelope := event.(replica.FromPeer); !isEnvelope || !slices.Contains(effects.Withheld, fromPeer.Envelope) {
			taken = append(taken, event)
		}
	}
	return taken
}
