package main

// The list of rounds.

import (
	"fmt"
	"strings"
)

type round struct {
	name, about   string
	play          func(*cluster)
	after         func(*cluster) // Runs once the final log has been read.
	settings      string
	archive       bool
	secure        bool
	twins         bool // Adds writers that share an ID and number their own appends.
	defaultKafka  bool // Holds franz-go with its default timeouts to P5 too.
	newGroups     bool // The group billing uses the consumer protocol of KIP-848.
	collected     bool // Its log is collected again and again.
	crowd         int
	founders      int
	diskMB        int
	fork          string
	markApart     bool   // Each node has a second device, for its mark of progress.
	storeApart    bool   // The archive has a disk, which can be slow.
	far           bool   // The replicas return in distant sites.
	noWitness     bool   // Go clients and the relay cannot reach the replicas that return first.
	tables        string // More settings, which go after the plain keys.
	earlier       string // The commit whose program the cluster begins with.
	nextAuthority bool   // The clients also trust an authority in the directory "next".
	light         bool   // It has a tenth of the load.
	alone         bool   // It needs all the cores, so it takes every job.
	twin          twin   // If it is set, the round has strict_recovery = false.
	reboots       bool   // Its reboots overlap other faults. By default such a replica is then owed nothing until it is admitted.
	attended      bool   // An operator resumes whenever the cluster waits for one.
	outside       bool   // Its cluster runs elsewhere.
	waits         bool   // It mostly waits, under a tenth of the load, so it counts as no job.
}

// jobs is how many of the jobs a round takes.
func (r *round) jobs() int {
	switch {
	case r.waits:
		return 0
	case r.alone:
		return options.jobs
	}
	return 1
}

func (r *round) deletes() bool {
	return strings.Contains(r.settings, "delete_old") || strings.Contains(r.settings, "archive_retain_mb")
}

const small, retaining = "segment_mb = 8", "segment_mb = 2\nretain_mb = 16"

// telling are the rounds that have most often shown a loss or a wrong answer, longest first. See README.md.
var telling = strings.Fields(`shipments cleaning late dormant-files couriers coordinators users points mix-collected edges uploads catchup doctored mix-default power-default power cuts disks votes-default restored retention waits heirs blackout crash members
	busy bank overload topics cursors handover recreate renumbering backups pipelines twins restore unsealed bit-power-default copies mark scrubber`)

var rounds = withCollections(withTwins([]*round{
	{name: "producers", about: "idle Kafka producers are forgotten under a quota, which takes six minutes, and then retry", play: forgottenProducers, settings: small, tables: fewIDs, waits: true},
	{name: "crash", about: "SIGKILL and SIGSTOP of the leader, of two, of three and of all", play: crash, settings: small},
	{name: "cuts", about: "cuts both ways and one way, a bridge, no majority, a leader hidden from clients", play: cuts, settings: small},
	{name: "power", about: "power loss of a majority and of all, in a flood; only three return", play: power, settings: small, markApart: true, twin: attended},
	{name: "disks", about: "wipes, old copies, block rollbacks and damage, on one or two", play: disks, settings: small},
	{name: "votes", about: "an empty or old disk must not make a majority; three lost disks; a foreign directory", play: votes, after: lostMajority, settings: small, twin: attended},
	{name: "handover", about: "handovers in a flood, and a rolling restart", play: handovers, settings: small},
	{name: "members", about: "replacing a dead member, a live one and the leader; removing and adding", play: members, settings: small},
	{name: "retention", about: "retention with an archive, laggards, wipes and an archive that is away", play: retention, settings: retaining, archive: true},
	{name: "catchup", about: "an old leader returns far behind with a tail to undo, and fails again while it catches up", play: catchUp, settings: small},
	{name: "slow", about: "one follower with a broken outgoing link, a slow link or a slow disk, and a crowd of writers", play: slow, settings: small, crowd: 200},
	{name: "full", about: "two, three and five full disks, with small and large appends; then room again", play: full, settings: "segment_mb = 16"},
	{name: "cure", about: "all disks fill up, and the runbook's cure is followed", play: cure, archive: true, diskMB: 620},
	{name: "frozen", about: "a frozen leader, with Kafka's default timeouts held to P5", play: frozen, settings: small, defaultKafka: true},
	{name: "twins", about: "two processes with one client ID, through failovers", play: twins, settings: small, twins: true},
	{name: "holder", about: "an unwitnessed rollback, with the intact holder on a slow link", play: forking, settings: small, fork: "holder", twin: unattended},
	{name: "unwinnable", about: "an unwitnessed rollback, with every holder down", play: forking, settings: small, fork: "unwinnable", twin: listed},
	{name: "strict", about: "the same under strict_recovery", play: forking, settings: small + "\nstrict_recovery = true", fork: "strict"},
	{name: "growth", about: "strict_recovery: three replicas become five, and two are rolled back to before that", play: growth, settings: small + "\nstrict_recovery = true", fork: "strict", founders: 3},
	{name: "restore", about: "a forced restart, and a restore from the archive", play: failovers, after: newHistories, settings: retaining, archive: true},
	{name: "abuse", about: "a hostile client, with requests that are within the limits", play: abuse, settings: small},
	{name: "access", about: "TLS, strangers, rights and limits, through failovers", play: access, settings: small, secure: true},
	{name: "mark", about: "a data disk is rolled back with no witness or holder in reach; its mark of progress is on another device", play: forking, settings: small, fork: "mark", markApart: true, noWitness: true, twin: unattended},
	{name: "machine", about: "a whole machine is rolled back with no witness or holder in reach", play: forking, settings: small, fork: "unwinnable", noWitness: true, twin: listed},
	{name: "archived", about: "the same by over two seconds, with an archive that has a copy of the mark", play: forking, settings: small, fork: "mark", noWitness: true, archive: true, twin: unattended},
	{name: "lone-holder", about: "a whole machine is rolled back with no witness, and the intact holder is on a slow link", play: forking, settings: small, fork: "holder", noWitness: true, twin: unattended},
	{name: "far-holder", about: "the same, but the holder has a slow disk, and the sites are 150 ms apart", play: forking, settings: small + "\nround_trip_ms = 150", fork: "holder", noWitness: true, far: true, twin: unattended},
	{name: "lone-strict", about: "a whole machine is rolled back with no witness or holder, under strict_recovery", play: forking, settings: small + "\nstrict_recovery = true", fork: "strict", noWitness: true},
	{name: "bit", about: "one bit flips in the last write of one disk, and the other holders are down", play: flippedBit((*cluster).kill), settings: small},
	{name: "bit-power", about: "the same after a power cut", play: flippedBit((*cluster).powerOff), settings: small, markApart: true, twin: attended},
	{name: "removed", about: "a removed replica starts again beside two rolled-back data disks, apart from the rest", play: removed, settings: small, markApart: true},
	{name: "double", about: "a replica is rebuilt while its old machine lives, and the network splits between the two", play: double, settings: small + "\nstrict_recovery = true"},
	{name: "recreate", about: "a Kafka topic is deleted and created again, or only purged from its producer", play: purges, after: withTopics(recreate), settings: small},
	{name: "delete-old", about: "one replica has delete_old, and leads", play: deleteOld, settings: "segment_mb = 1"},
	{name: "resize", about: "segment_mb is raised under delete_old, with the log well within retain_mb", play: resize, settings: "segment_mb = 1\n" + deleting},
	{name: "unmounted", about: "two replicas have a bare mount point for an archive", play: unmounted, settings: retaining, archive: true},
	{name: "expiry", about: "one client takes over a million IDs, while others use theirs", play: expiry, settings: small, founders: 3},
	{name: "thin", about: "large appends and long reads of clients that share a slow link", play: thinLink, settings: small},
	{name: "relay-key", about: "a relay's key is used to vote, to be sent the log as a replica, and to stop replicas; a browser's write", play: relayKey, settings: small, secure: true},
	{name: "distant", about: "three sites that are 150 ms apart, each lost in turn", play: distant, settings: small + "\nround_trip_ms = 150", twin: attended},
	{name: "saturated", about: "every link carries 300 Mbit/s: large appends, and a flood that fills the links", play: saturated, settings: "segment_mb = 32"},
	{name: "laggard", about: "one slow follower, at over 20,000 appends a second", play: laggard, settings: "segment_mb = 32", alone: true},
	{name: "crowded", about: "every link carries 100 Mbit/s each way, and a crowd of writers fills them", play: crowded, settings: "segment_mb = 32"},
	{name: "bounded", about: "memory, and what a restart reads, as the log grows threefold", play: (*cluster).short, after: bounded, settings: "segment_mb = 32", founders: 3},
	{name: "groups", about: "live, static, leaving and dead members of Kafka groups, through elections", play: groups, settings: small},
	{name: "quotas", about: "a greedy user's connections, reads, flood and lasting state", play: greed, after: lastingGreed, settings: small, tables: tightQuotas, secure: true},
	{name: "gateways", about: "writes through four gateways while they and the replicas fail; strangers and rights there", play: gateways, settings: small, secure: true, twin: attended},
	{name: "forged", about: "a client shows forged proofs of commits, through elections, power cuts and wipes", play: forgedProofs, settings: small, twin: attended},
	{name: "rescue", about: "a forced restart from two damaged survivors; a replica of the dead cluster starts again", play: (*cluster).long, after: twoSurvivors, settings: small},
	{name: "upgrade", about: "an upgrade from 373dcb2 under load, and going back; versions from the future", play: upgrade, after: otherVersions, settings: retaining, archive: true, earlier: secondRelease},
	{name: "upgrade-old", about: "the same from a6f969f, with the writers stopped as the runbook says", play: upgrade, after: otherVersions, settings: retaining, archive: true, earlier: firstRelease},
	{name: "upgrade-last", about: "the same from ae7ce19", play: upgrade, after: otherVersions, settings: retaining, archive: true, earlier: thirdRelease},
	{name: "upgrade-fourth", about: "the same from c9658bc", play: upgrade, after: otherVersions, settings: retaining, archive: true, earlier: fourthRelease},
	{name: "upgrade-orderly", about: "an upgrade from c9658bc by SIGTERM, with security", play: orderlyUpgrade, settings: retaining, archive: true, secure: true, earlier: fourthRelease},
	{name: "anchors", about: "the anchors' devices hang, on two replicas and on three", play: hungAnchors, settings: small, markApart: true, twin: unattended},
	{name: "forged-anchor", about: "the archive's copies of two and of three anchors are forged; what the files give away", play: forgedAnchors, after: secrets, settings: small, archive: true},
	{name: "vouch", about: "three anchors are missing; the operator vouches for an intact disk, and for an old one", play: vouching, settings: small, markApart: true},
	{name: "renewals", about: "TLS handshake messages after a login at each door, at once and a minute later", play: renewals, settings: small, secure: true, waits: true},
	{name: "three-bits", about: "the latest entries are damaged on three disks, and all five start", play: threeBits, settings: small},
	{name: "backups", about: "a backup of the directory and the anchor is copied over the files, beside two that are behind", play: backups, settings: small, markApart: true, twin: unattended},
	{name: "objectors", about: "only the anchors of two lost disks know of the last entries, with strict_recovery and without", play: objectors, after: unconfirmedResume, settings: small + "\nstrict_recovery = true", markApart: true},
	{name: "twice", about: "a second log is founded under the cluster's ID, at a member's address; a seed is used twice", play: foundedTwice, after: seedOnce, settings: retaining, archive: true},
	{name: "rehearsals", about: "a rehearsal, an unrelated cluster and another's successor, at a member's address", play: rehearsals, after: lastRehearsal, settings: retaining, archive: true, secure: true},
	{name: "signatures", about: "restores from archives that were rewritten consistently, or lack a signature", play: largeEntries, after: signatures, settings: retaining, archive: true, secure: true},
	{name: "give-up", about: "one frame is damaged on every disk, and is given up", play: loneFrame, after: givingUp, settings: small, waits: true},
	{name: "removed-key", about: "a removed replica's key at the HTTP door, and that replica on its old disk and an empty one", play: removedKey, settings: small, secure: true, markApart: true},
	{name: "orphan", about: "every replica is replaced while the relay is away, for a moment and for a year", play: orphan, settings: small, founders: 3},
	{name: "sluggish", about: "every disk is slow, and so is an HTTP client", play: sluggish, settings: small, waits: true},
	{name: "long", about: "appends that take seconds to send; a handover to a distant replica; the simulator's seeds", play: longAppends, after: sameSeeds, settings: "segment_mb = 32"},
	{name: "hoarders", about: "three users take all the memory that their quotas allow", play: hoarders, settings: "segment_mb = 32", secure: true},
	{name: "reverted", about: "a follower and a leader are reverted with their memory, beside two that have heard them since", play: reverted, settings: "segment_mb = 16", light: true},
	{name: "resealed", about: "a reverted leader seals other frames in its term, and restarts before it hears anyone", play: revertedLeader, settings: "segment_mb = 16", light: true},
	{name: "details", about: "silent strangers, readiness on a hung disk, and single requests that must be refused or be safe to repeat", play: details, after: requests, settings: small, secure: true},
	{name: "survivors", about: "what a rescue changes and uploads; a seed from the worse survivor; client IDs afterwards", play: largeEntries, after: survivors, settings: small, archive: true},
	{name: "elections", about: "a leader that was deposed as too slow wins again; elections on slow disks", play: slowElections, settings: small, light: true},
	{name: "dates", about: "reads from a time at each door, before and after deletions, wipes and a power cut", play: (*cluster).short, after: dates, settings: "segment_mb = 1\n" + deleting, light: true},
	{name: "shares", about: "one user tries to fill the disks, through elections", play: shares, settings: "segment_mb = 2", secure: true, diskMB: 400, light: true},
	{name: "displaced", about: "a machine hears that its replica was rebuilt on another, and starts again", play: displaced, settings: small, light: true},
	{name: "renumbering", about: "producers that renumber, redate and rebatch their retries, through faults; hidden records and topics", play: renumbering, after: hiding, settings: retaining, archive: true, light: true},
	{name: "uneven", about: "one user writes all that it can, beside two small disks and beside three", play: unevenDisks, settings: "segment_mb = 2", secure: true, diskMB: 400, light: true},
	{name: "full-follower", about: "a follower and the relay are too full to hear what is archived", play: fullFollower, settings: retaining, archive: true, light: true},
	{name: "last-places", about: "greedy users take all of a door's connections that they can", play: lastPlaces, settings: small, tables: fmt.Sprintf("[limits]\nconnections = %d\n", doorPlaces), secure: true, light: true},
	{name: "kept-frames", about: "the leader's memory while a follower and the relay fall far behind", play: (*cluster).short, after: keptFrames, settings: "segment_mb = 32", founders: 3, light: true},
	{name: "backlog", about: "a Go client submits more than slow disks can take", play: backlog, settings: small, light: true},
	{name: "anchored-votes", about: "an election needs two voters whose anchors hang", play: anchoredVotes, settings: small, markApart: true, light: true},
	{name: "reverted-gateway", about: "a gateway forgets an append whose answer is on its way", play: revertedGateway, settings: small, light: true},
	{name: "reverted-client", about: "so does a Go client", play: revertedClient, settings: small, light: true},
	{name: "seeds", about: "found with an overtaken seed, and without the archive; a restore beside a hole", play: func(c *cluster) { largeEntries(c); largeEntries(c) }, after: seeds, settings: small, archive: true, light: true},
	{name: "last-copy", about: "a frame is given up, of which an unrecorded object has the last copy", play: func(c *cluster) { loneFrame(c); largeEntries(c) }, after: lastCopy, settings: small, light: true},
	{name: "both-states", about: "after an upgrade from a6f969f, the archive has two versions of one state", play: upgrade, after: bothStates, settings: retaining, archive: true, earlier: firstRelease, light: true},
	{name: "authority", about: "the authority is replaced under load, by the steps of security.md", play: newAuthority, settings: small, secure: true, nextAuthority: true, twin: attended},
	{name: "refusals", about: "single requests and commands that must be refused; a quiet follow; an orderly exit", play: (*cluster).short, after: refusals, settings: "segment_mb = 1\n" + deleting, light: true},
	{name: "pipelines", about: "conditional appends behind one that fails, callbacks, and reads that go on from a position, through faults", play: pipelines, settings: small, light: true},
	{name: "heirs", about: "all are killed or stopped, and only three return, with no reboot", play: heirs, settings: small},
	{name: "blackout", about: "a power cut, and every voter returns, two of them empty, damaged or old", play: blackout, settings: small},
	{name: "waits", about: "a voter is away after reboots: the wait, its explanation, and the three ways to end it", play: waits, settings: small},
	{name: "restored", about: "one or two whole machines are restored from images, with no holder or witness in reach", play: restoredMachines, settings: small},
	{name: "copies", about: "a copied config and a copied seed start no second log under one identity", play: func(c *cluster) { largeEntries(c); copiedConfig(c) }, after: copiedSeed, settings: retaining, archive: true, light: true},
	{name: "topics", about: "appends by key, trims, retention and reads of topics by each protocol, through faults", play: (*cluster).short, after: withTopics(topicFaults), settings: "segment_mb = 1\nretain_mb = 4", archive: true},
	{name: "scrubber", about: "an archived segment rots while one replica still has it; a quiet log reaches the archive", play: largeEntries, after: scrubbing, settings: "segment_mb = 2\nsegment_seconds = 2", archive: true, light: true},
	{name: "cursors", about: "Go and HTTP workers copy a prefix exactly once, while they and the nodes fail", play: (*cluster).short, after: withTopics(cursors), settings: small},
	{name: "bank", about: "Kafka's transactions: transfers, aborts, zombies and a group that copies them, through faults", play: (*cluster).short, after: withBank(bankFaults), settings: "segment_mb = 1\nretain_mb = 4", archive: true},
	{name: "uploads", about: "faults among parallel uploads; each replica is emptied once the last one votes; the archive's retention, and a restore", play: uploads, after: expiringArchive, settings: slowFill, archive: true, storeApart: true, light: true},
	{name: "overload", about: "far more is written at every node than the disks take, through elections; followers fall behind and catch up", play: overload, settings: "segment_mb = 32"},
	{name: "unsealed", about: "the last write is damaged on two of its three disks, after a power cut and before their seal", play: unsealed(false), settings: small, markApart: true, light: true},
	{name: "unsealed-resume", about: "the same, and the operator resumes without the third", play: unsealed(true), settings: small, markApart: true, light: true},
	{name: "cleaning", about: "compaction, erasures and their collections through faults; a search of every file, and a restore", play: (*cluster).flood, after: cleaning(cleaningFaults), settings: "segment_mb = 1\nretain_mb = 8\nsegment_seconds = 2", archive: true},
	{name: "cleaning-local", about: "the same with no archive", play: (*cluster).flood, after: cleaning(cleaningFaults), settings: "segment_mb = 2"},
	{name: "reclaim", about: "trimmed entries give their room back, twice, beside compaction and faults", play: (*cluster).flood, after: reclaim, settings: "segment_mb = 4", waits: true},
	{name: "shipments", about: "streams and client IDs leave memory, and are closed, deleted and begun again, through faults and a restore", play: (*cluster).short, after: shipments, settings: small + "\nretain_mb = 64\nsegment_seconds = 2", archive: true},
	{name: "shipments-expire", about: "the same under delete_old, so that streams expire", play: (*cluster).short, after: shipments, settings: "segment_mb = 2\nretain_mb = 48\ndelete_old = true"},
	{name: "unanchored-resume", about: "a write that no anchor covers is confirmed, and damaged on two disks; three return, and resume", play: damageUnanchored, settings: small, markApart: true, light: true},
	{name: "last-writes", about: "all crash ahead of their anchors, again and again; a harmed minority resumes beside the fewest others", play: lastWrites(false), settings: small, markApart: true, light: true},
	{name: "last-writes-four", about: "the same with four voters", play: lastWrites(false), settings: small, markApart: true, founders: 4, light: true},
	{name: "last-writes-members", about: "the same with three, and power cuts while they are replaced", play: lastWrites(true), settings: retaining, archive: true, markApart: true, founders: 3, light: true},
	{name: "troubled-anchors", about: "full, failing, slow and damaged anchors, and power cuts while a leader's tail is undone", play: troubledAnchors, settings: small, markApart: true, light: true},
	{name: "gone-records", about: "the one holder in reach has lost its last write, its floor records and its latest anchor; a resume is tried", play: goneRecords, settings: small, markApart: true, light: true},
	{name: "stalls", about: "one, three and all replicas keep stalling; a leader returns beside a hung archive", play: stalls, settings: small, archive: true, storeApart: true, light: true},
	{name: "dormant", about: "Kafka's producers and issued IDs are shelved and woken, through faults and power cuts in checkpoints", play: (*cluster).short, after: dormant, settings: small, tables: littleState},
	{name: "dormant-files", about: "the same, while a flood of streams pushes those rows to the files", play: (*cluster).short, after: dormantInFiles, settings: retaining, archive: true, tables: littleState},
	{name: "dormant-groups", about: "groups' offsets are shelved, which takes six minutes, and are woken through faults and a restore", play: (*cluster).short, after: dormantGroups, settings: small + "\nsegment_seconds = 2", archive: true, waits: true},
	{name: "points", about: "a restore is rehearsed every few seconds while the archive is trimmed, through faults", play: largeEntries, after: whileRehearsing(expiringArchive), settings: slowFill, archive: true, storeApart: true, light: true},
	{name: "points-rows", about: "the same for shipments, whose rows are in the archive too; collections hurry the trimming", play: (*cluster).short, after: whileRehearsing(shipments), settings: "segment_mb = 1\nretain_mb = 16\nsegment_seconds = 2\narchive_retain_mb = 32", archive: true, storeApart: true, collected: true},
	{name: "users", about: "users are added and shut out through faults, and tried at every door; nodes return old or empty, and cut off", play: (*cluster).short, after: changingUsers, settings: small, secure: true},
	{name: "pieces", about: "the leader fails while it publishes a transaction of over 8 MiB", play: (*cluster).short, after: pieces, settings: small},
	{name: "edges", about: "readers at a chain of relays and at edges, while those and the replicas fail", play: edges, settings: small},
	{name: "standby", about: "every replica is lost, and a cluster is founded from the relay", play: failovers, after: standby, settings: retaining, archive: true},
	{name: "consumers", about: "the group uses KIP-848, and every client TLS, through faults", play: topicFaults, settings: small, secure: true, newGroups: true},
	{name: "coordinators", about: "former members of twenty groups commit at every node, while the coordinators fail and move", play: (*cluster).short, after: coordinators, settings: small},
	{name: "busy", about: "deep pipelines of small appends share the usual clients' streams, through faults", play: busy, settings: small},
	{name: "couriers", about: "deep pipelines with conditions mix busy streams and those on disk, and race with closings, through faults", play: (*cluster).short, after: couriers, settings: small},
	{name: "erase-past", about: "a stream is erased from a log of which a frame was given up", play: loneFrame, after: erasingPast, settings: small, waits: true},
	{name: "full-archive", about: "a full archive is given a retention, and leaders fail while it is trimmed; a restore", play: (*cluster).short, after: fullArchive, settings: "segment_mb = 1\nretain_mb = 8\nsegment_seconds = 2", archive: true, storeApart: true, light: true},
	{name: "latecomers", about: "the round with edges, with readers there that begin far behind and take their time", play: latecomers, settings: small},
	{name: "late", about: "reads at nodes that are cut off; old HTTP changes are sent again, through faults and a restore; an erasure and a paused relay", play: staleCopies, after: lateRequests, settings: "segment_mb = 2\nsegment_seconds = 2", archive: true, light: true},
	{name: "mix", about: "any of the faults, two at a time and overlapping, with retention", play: mix, settings: retaining, archive: true, twin: unattended, reboots: true},
}))
