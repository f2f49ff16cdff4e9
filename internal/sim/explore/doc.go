// Package explore covers every order of events for three replicas of the real consensus code, within bounds. Where the
// simulator samples long histories, this leaves out no short one.
//
// An event is a follower or candidate standing for election, a leader proposing an entry, a disk finishing its oldest
// write, an envelope arriving, or a replica losing power and with it the unfinished writes. A rollback puts back the
// founding disk. An envelope stays in the network once sent, so it may arrive late, twice or never. With Bounds.Anchors a
// write to the anchor is an event too. Otherwise it is part of the frame's.
//
// # How
//
// A replica's answer to an event depends on that replica alone. So each state and event is run once, on real code, and
// remembered (catalog.go).
//
// Most events are silent: they send nothing new and use up none of the bounds. No other replica can tell whether one
// has happened, so their orders need not be tried. The search holds, for each replica, the set of all the states that
// silent events can lead to (situation.go). Any choice of one state from each set can really occur, so the three sets
// are a product that stands for all those choices, and the rules are checked on the sets (check.go). Only an event that
// others can tell of leads to another product (explore.go). A product that is part of another is dropped, and an event
// whose envelopes nobody is left to heed counts as silent.
//
// # What is assumed
//
// These make the network say more than the code sent, or tell fewer states apart (replica.go, fingerprint.go):
//
//   - A leader is taken to have sent every frame of its log, one to an envelope, and a heartbeat. So what it would
//     resend, and the Rejects that would make it, are left out. An Ack implies those of every shorter log.
//   - Followers are not told the commit position. In each state the search asks what a follower would commit if it were
//     told, checks that, and goes on from the state that has not been told. Votes and requests for them do carry it.
//   - With Bounds.Proofs a leader is taken to have sent each of its proofs in a heartbeat, and otherwise to have sent none.
//   - Frames are told apart by their marks, their indexes and the frames before them. Their digests cover only that.
//   - An envelope of a past term is dropped once the real code ignores it in every state that its receiver may be in.
//     A bug that heeds it only later, after another change of role, would be missed.
//   - Once a replica has heard a peer's new run, the old run's envelopes to it are lost, as are those to its own old run.
//   - States are told apart by 64-bit hashes.
//
// # What lies outside
//
// Time stands still. A follower may stand at any moment and nobody trusts a leader, which is what timeouts, pre-vote and
// handovers could at worst allow. So there are no unconfirmed elections, as under strict recovery, and no witnesses.
// A leader steps down only for a later term, or by losing power. Each event is a round of its own. Reads, snapshots,
// membership changes and package store do not occur. The first election is run in one order only.
package explore
