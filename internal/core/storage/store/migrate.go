package store

import "tideline/internal/core/wire"

// oldestVersion is the oldest that is still read. The first manifest that a start writes converts the directory to wire.OldestFormat.
const oldestVersion = 2

// endsEarly reports whether a manifest from before version 5 ends here. Those left out a last group of fields that were all zero.
func endsEarly(c *wire.Codec) bool { return !c.Since(5) && len(c.Rest()) == 0 }

// skipProofKey passes over the place where version 3 kept the key of the proofs. Backups have that key, so it is not used again.
func skipProofKey(c *wire.Codec) {
	if !c.Since(5) {
		new(wire.ProofKey).Fields(c)
	}
}

// NeedsConverting reports whether a start would leave the directory unreadable to the release that wrote it. It changes nothing.
func NeedsConverting(disk Disk) bool {
	m, _ := readManifest(disk) // Recovery meets any error again, and knows what to do.
	return m != nil && m.Format < wire.OldestFormat
}
