package replica

import (
	"crypto/sha256"
	"encoding/binary"

	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Anchor is what the driver should keep off the data disk, and give to the next run in its Config. The driver must make it
// durable before the first Flush. From then on it is in every Effects.
func (r *Replica) Anchor() store.Anchor { return r.anchor }

// advanceAnchor follows the node even backwards. That happens only once a disk from a lost history has been rebuilt.
func (r *Replica) advanceAnchor() {
	if reached := r.node.Acknowledged(); reached != (wire.LogID{}) {
		r.anchor.Reached, r.anchor.Held = reached, reached
		r.anchor.Archived = r.state.Archived
	}
	if counted := r.node.Counted(); counted.Compare(r.anchor.Held) > 0 {
		r.anchor.Held = counted
	}
	r.anchor.ProofKeys, r.anchor.KeyGeneration = r.node.Proofs.Keys(), r.config.ProofKeyGeneration
	if expelled := r.node.Expelled(); expelled != nil && expelled.Removed {
		r.anchor.Removed = true
	}
}

// advanceRecall reads the archive's copy of the anchor when Raft asks for it. A copy that cannot be read accuses nobody.
func (r *parts) advanceRecall() {
	if r.node.Recall.Begin() {
		read := func(devices store.Devices) (store.Anchor, error) { return devices.ArchivedAnchor() }
		store.Start(&r.jobs, store.JobRecall, read, func(copied store.Anchor, _ error) { r.node.Recall.Finish(copied.Reached) })
	}
}

// savedProofKeys is zero if the operator has since asked for a new key.
func (r *Replica) savedProofKeys() wire.ProofKeys {
	if r.anchor.KeyGeneration != r.config.ProofKeyGeneration {
		return wire.ProofKeys{}
	}
	return r.anchor.ProofKeys
}

// freshAnchorID is never 0.
func freshAnchorID(seed [2]uint64) uint64 { return seed[0] ^ seed[1] | 1 }

// diskIDOf hashes the anchor's ID, which must stay out of the log: it signs the archive's copy of the anchor.
func diskIDOf(anchor store.Anchor) wire.DiskID {
	if anchor.ID == 0 {
		return 0
	}
	digest := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte("tideline disk"), anchor.ID))
	return wire.DiskID(binary.LittleEndian.Uint64(digest[:]) | 1)
}
