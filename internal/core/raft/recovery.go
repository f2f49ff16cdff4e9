package raft

import (
	"slices"

	"tideline/internal/core/wire"
)

// defences keep the promises when a disk or a whole machine comes back older than it was, which Raft assumes cannot happen.
// docs/guarantees.md has the table of faults, with a test for each.
type defences struct {
	disk     ownDisk  // Against a disk that is empty, damaged or rolled back.
	runs     runs     // Against a machine that was replaced, and is still running.
	memory   memory   // Against a machine that was reverted with its memory.
	Recall   Recall   // The same.
	founding founding // Against a second log under the cluster's ID.

	// Against a majority that has forgotten a commit.
	Evidence Evidence
	Proofs   Proofs

	// How a cluster resumes when too few replicas are Proven.
	heirOf wire.Incarnation // 0 unless the run is Unproven. See recovery_heir.go.
	word   operatorsWord
	bet    bet
	loans  loans

	rival *Rival
}

func newDefences(n *Node, sightings []wire.Sighting) defences {
	return defences{
		// The sightings are changed in place, and the caller may be writing its own to disk.
		disk:     ownDisk{Node: n, sightings: slices.Clone(sightings)},
		runs:     runs{Node: n},
		memory:   memory{Node: n},
		Recall:   Recall{Node: n},
		founding: founding{Node: n},
		Evidence: Evidence{Node: n},
		Proofs:   Proofs{Node: n, keys: n.config.ProofKeys, latest: n.config.Proof},
		bet:      bet{Node: n},
		loans:    loans{n},
	}
}

// screen learns what an envelope from a replica shows about rollbacks, and reports whether Raft may act on it.
func (d *defences) screen(from *peer, envelope *wire.Envelope) bool {
	if d.Evidence.settleFork(from, envelope) {
		return false
	}
	if m := &d.memory; m.echoesForgottenStatus(envelope) || m.showsForgottenAck(envelope) || m.showsForgottenFrame(envelope) {
		m.endRevertedRun(from.id)
		return false
	}
	if from.mayReuseMarks(envelope) {
		d.Evidence.Take(envelope)
		return false
	}
	d.founding.checkInTime(envelope)
	d.Evidence.Take(envelope)
	return true
}

// advanceDefences acts on the time and on what the disk has finished, and reports whether Raft may do so too.
func (n *Node) advanceDefences() bool {
	n.Recall.release()
	n.runs.checkOwn()
	n.Evidence.dropRivalOfTip()
	if n.parting != nil {
		if n.storage.StateSaved() {
			n.expelled = n.parting
		}
		return false
	}
	if n.disk.stillLost && n.storage.StateSaved() {
		n.disk.stillLost, n.Roster.statusDueAt = false, n.now
	}
	n.Evidence.confirmTestimony()
	n.Evidence.expire()
	n.Evidence.reportMissingHolder()
	n.disk.reportUnheardMembers()
	n.disk.reportForgottenFrames()
	n.loans.borrow()
	return true
}
