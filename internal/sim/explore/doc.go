// Package explore tries every order of events for three replicas of the real consensus code, within bounds. Where the
// simulator samples long histories, this leaves out no short one.
//
// An event is a replica standing for election, a leader proposing an entry, a disk finishing its writes, an envelope
// arriving, or a replica losing power. An envelope stays in the network once sent, so it may arrive late, twice or
// never. A power loss keeps any prefix of the unfinished writes, or with rollbacks, puts back the founding disk.
//
// The search is quick because a replica's answer to an event depends on that replica alone. Each distinct state of one
// replica gets a number, and each (state, event) pair is run once, on real code. The cluster's state is then a few
// numbers and a set of envelopes.
//
// # What lies outside it
//
// Time stands still. A follower may stand at any moment and nobody is loyal, which is what timeouts, pre-vote and
// handovers could at worst allow. So there are no unconfirmed elections, as under strict recovery, and no witnesses.
// Reads, snapshots and membership changes do not occur. Once a replica has heard a peer's new run, the
// old run's envelopes to it are lost. States are told apart by 64-bit hashes.
package explore
