// Package raft decides who leads and what is committed. It is Raft with pre-vote, check-quorum, leadership transfer,
// ReadIndex and one-at-a-time membership changes, and it is pure: envelopes and time go in, envelopes and requests to
// a [Storage] come out.
//
// # The files
//
// Plain Raft can be read alone, in this order: node.go, log.go and storage.go; vote.go, poll.go and candidate.go; leader.go,
// progress.go, commit.go and follower.go; then read.go, membership.go, handover.go and snapshot.go.
//
// The files named recovery defend against disks and machines that come back old. Plain Raft lets them screen each envelope
// (defences.screen), and asks them whether votes count (poll.mandate) and whether an acknowledgement does (leader.counts). They also
// keep it from voting for, or following, a log that lacks what is known to be committed (Evidence). While no replica restarts and no
// machine is reverted, all of that comes to nothing, and a reader may skip it. The files named relay are no part of consensus. The
// rest choose a leader that is of use, and keep room on the disks.
//
// # The log
//
// An entry is a wire.Frame, and its index is its byte position, so a wire.LogID stands wherever the paper has a (term,
// index) pair. A leader sends frames while its own disk writes them. Every copy, the leader's too, counts only once
// Storage says that it is on disk (commit.go). The leader replicates from memory alone: a follower that has fallen out of the
// cache gets a snapshot from a peer of its own choosing (snapshot.go), which brings it to the live tail. Package
// frameref shrinks the frames on their way, which this package never sees.
//
// # Leaders that are no use
//
// A broken replica may still win votes and send heartbeats, so two rules, both kept on the voters' clocks, bound what it
// can cost. Every replica probes the leader (probe.go), and stands by it only while package health trusts it (trust.go).
// And a voter supports first the candidates that it has not lately tried (turns.go). docs/leadership.md adds up the time.
//
// # Disks that forget
//
// Raft assumes that a disk keeps what it has synced. Here a replica may come back with an old or empty disk, having
// forgotten votes and acknowledgements, and it may not know. So each run of a replica has a random incarnation and a
// wire.Standing, and only Proven replicas count toward a commit, a read or the leader's quorum.
//
//	restart ──> Unproven ──── admitted by a leader ────> Proven
//	               │                                       ^
//	               │ a peer or its anchor saw it further   │ admitted, with no gap left
//	               v                                       │
//	empty, copied or damaged disk ──────> Lost ────────────┘
//
// A leader admits a replica once it holds a frame that names its incarnation (recovery_runs.go), and
// that frame has committed without it. Whatever the replica once acknowledged lies before that frame. Any candidate it
// once voted for lacks the frame, so the majority that holds it will refuse that candidate.
//
// When too few replicas are Proven, as after a power cut, nobody can be admitted. An election can then still be won in
// two ways, and the winner counts the replicas that elected it until it has admitted them:
//
//   - By all. Every voter grants or, being Lost, abstains. An intact holder of each committed frame is among them.
//     A Lost voter that knows that it held more than the candidate refuses instead (recovery_forgotten.go).
//     With an even number of voters the learners that have run must agree too, since a forgotten promotion could rest on one.
//   - Unconfirmed. A majority that is not Lost grants, after each has waited a grace period for a better log to come
//     forward. This is a bet that none of them was rolled back. It is recorded in the log. Strict recovery,
//     the default, allows it only on the operator's word (recovery_resume.go). Meanwhile each fetches what it can
//     of any better log (recovery_borrow.go).
//     If Proven replicas won the election, the bet is made only when they then commit nothing (recovery_reserve.go).
//
// No election of any kind is won by a log that lacks a frame which one of its voters knows to be committed (recovery_evidence.go).
// Clients and relays can prove that to them (recovery_witness.go). Nor is an unconfirmed election won by a log with a gap that none
// of its voters can fill (recovery_gaps.go).
//
// A machine that is reverted together with its memory does not restart. Its peers give it away (recovery_reverted.go).
//
// journal/decisions/recovery/recovery-protocol.md has the argument in full.
//
// # Relays
//
// A relay is a node that is no member. It has one role (relay.go), in which it takes committed frames from a follower or
// another relay. Package relay decides which, and feeds those below (relay_host.go).
//
// # Left out
//
// There are no leases, so no answer depends on a clock. Joint consensus is only for replacing one voter by another,
// where it comes down to the two sharing a wire.Seat.
package raft
