package main

// One verdict for each promise, from those of the rounds.

import (
	"fmt"
	"slices"
	"strings"
)

var titles = strings.Split(`confirmed appends are never lost;one order;linearizable reads;at most once;appends resume in 5 s;`+
	`catch up before voting or answering;nothing is saved with no majority;refused is absent;atomic appends;conditions;`+
	`dense and unchanged;order of appends;reads have no gap or repeat;client IDs and numbers;saved is true for twins;`+
	`Kafka groups;true refusals of reads;nodes rejoin and never crash;damage is repaired;a connected holder;the excused loss;`+
	`lost majority, foreign directory;steady leadership;one slow machine;handover and orderly restart;replacing a member;`+
	`retention and the archive;a full disk;follows outlast outages;restore and forced restart;limits of size;exit codes and verify;`+
	`growth and distance, not full size;strangers;rights;client IDs belong to users;removed users, passwords;one client cannot hurt the rest;`+
	`relay's key, browsers;witnesses and forged proofs;late evidence raises an alarm;conflicts and repeats;deleted topics;`+
	`only idle IDs and producers expire;growth does not fork;the archive is verified;no election for load;5 s at a distance or by a relay;`+
	`default Kafka clients;groups through elections;relays and gateways;quotas and turns;a rescue;other versions;closing a client;`+
	`the anchor;damage to the last write;saved is only said of what is held;dropping segments;one run of a replica;`+
	`an anchor's device hangs;a forged copy of an anchor;the upgrade from a6f969f;three damaged logs;a producer that starts again;`+
	`renewals of TLS keys;the anchor covers each acknowledgement;a machine reverted with its memory;two foundings never mix;`+
	`rehearsals and unrelated clusters;a removed replica's key;the upgrade from 373dcb2;the key of the proofs;old segments get hashes;`+
	`the ceiling on memory;a relay that was long away;a forgotten producer's retry;a lost voter objects;giving up a part;vouching;`+
	`slow senders and slow commits;slow leaders and long appends;modes of files;a seed repeats its run;a backup copied over the files;`+
	`a reverted leader's frames;signatures in the archive;named forebears;a relay after 30 days;`+
	`the upgrade from ae7ce19;an absent relay is called each second;a rescue changes nothing;found refuses the wrong survivor;`+
	`a forced restart mends the archive;a slow leader that wins again;true streams in _all;readiness;reads from a deleted time;`+
	`no request is half understood;an import is safe to repeat;silent strangers;client IDs after a rescue;one process to a directory;`+
	`the upgrade from c9658bc;a displaced machine;other frames in one term;found compares every frame;a rescue joins only one log;`+
	`given-up frames stay in the archive;shares of the disk;a short leader makes way;the last connections;frames for a laggard;`+
	`a full follower asks;both states are kept;other clients' renumbered batches;a topic that is named twice;a backlog gets half its time;`+
	`shares of a majority's room;the anchor covers each vote;any forgotten envelope;a reverted relay;redated records are read back;`+
	`a reverted Go client;hidden records;going back to e42393b;a new authority;a new key of the proofs;a survivor in doubt;`+
	`a comparison is put off;what Kafka's door leaves out;offsets never expire;other names for the HTTP door;the live page's rights;`+
	`a quiet follow;configs and exit codes;voters wait for gaps;a gateway refuses reads;`+
	`conditions that depend on a failed one;callbacks;AtEnd and Position;reasons and repeats;AvoidRelays;waiting after reboots;`+
	`restarts with no reboot;a power cut, and all return;restored machines;copied configs and seeds;addressing topics;trims;retention by age;idempotency keys;`+
	`the scrubber;sealing by age;replaced machines, signalled reverts;honoured or refused;the least age;processing exactly once;`+
	`a transaction is whole;an aborted one is never seen;offsets in a transaction;uploads that overtake;early admission;the archive's retention;an overload;`+
	`compaction;a collection keeps what is live;erasure;rows on disk;streams that end;listing streams;edges and trees of relays;`+
	`a standby takes over;a transaction in pieces;the consumer protocol;streams expire;zones;room comes back;`+
	`shelved producers and issued IDs;shelved offsets;a power cut in a checkpoint;a trimmed archive can be restored;a confirmed user is kept;who is shut out gets nothing;`+
	`tokens;limits on rate;coordinators on every replica;a former member commits nothing;deep pipelines, busy or cold;`+
	`an erasure passes a loss;a full archive trims itself;unnumbered appends on slow disks;a starved leader;joining a sole voter;kafkajs after a partial send;`+
	`memory in a backlog;the least pace of a replay;`+
	`a stranded ID;a reader's context;a client's buffers;traces;HTTP's limits;Kafka's versions;epochs and topics' IDs;`+
	`a hidden change of leader;moving from Kafka;open transactions delay nobody;a transaction's late requests;`+
	`limits of transactions;transactional IDs;transactions on full disks;the group commands;retention by size;`+
	`an erasure outlasts its command;files of rows;cursors' generations;moves;cursors and removals;shards;a silent relay;`+
	`one copy for a zone;a bounded disk;S3;mend;repeated changes of members;importing users;the last admin;ACLs;`+
	`append and read;a rolling restart;contexts;true monitoring;the examples;packages;the benchmark;a pure core;`+
	`the simulator's checks;shrinking;true scale;seeds and planted bugs;late requests;users bind writes at once;`+
	`a rescue beside a live cluster;a cursor's streams;Flush reports failures;a topic's deletion;`+
	`an old copy is no whole log;an erasure waits for relays;numbers leap at a rescue;an erasure takes only what was asked;a retried commit;`+
	`keys are never forgotten early;exact rights;a login's end;what a node without a leader denies;an anchor's own device;retention needs uptime`, ";")

// unreached are the promises that no round tries. The first two are withdrawn.
var unreached = strings.Fields("P111 P126 P128 P129 P130 P132 P134 P137 P142 P143 P156 P157 P177 P185 P186 P192 P193 P194 P195 P196 P197" +
	" P198 P199 P200 P201 P202 P203 P204 P205 P206 P207 P208 P209 P210 P211 P212 P213 P214 P215 P216 P217 P218 P219 P220 P221" +
	" P222 P223 P224 P225 P226 P227 P228 P229 P230 P231 P232 P233 P234 P235 P236 P237 P238 P239 P240 P242 P243 P244 P245" +
	" P246 P250 P251 P252 P253 P254 P255 P256 P257")

// specialCases say that older promises hold in some situation, which these rounds stage. A break that a narrowing admits
// counts only where the narrowing is named: the later promise is then just what that narrowing does not admit.
var specialCases = []struct{ promise, rounds, older string }{
	{"P33", "distant", "P1 P2 P3 P4 P5 P6"},
	{"P144", "power-default votes-default distant-default gateways-default bit-power-default", "P1 P2 P5"},
	{"P144", "waits", "P1 P2 P5"},
	{"P145", "heirs", "P1 P2 P3 P5 P6 P18"},
	{"P146", "blackout", "P1 P2 P3 P5 P6 P18"},
	{"P147", "restored", "P1 P2 P3 P6 P18"},
	{"P148", "copies", "P1 P2 P11"},
	{"P163", "uploads", "P1 P2 P18 P27"},
	{"P165", "overload", "P4 P8 P12 P13 P29"},
	{"P167", "cleaning cleaning-local reclaim", "P2 P11 P13 P17 P30"},
	{"P172", "edges latecomers", "P2 P3 P6 P11 P13 P17 P29"},
	{"P173", "standby", "P30"},
	{"P174", "pieces", "P2 P4 P8"},
	{"P175", "consumers", "P1 P4 P16 P29"},
	{"P181", "dormant dormant-files", "P18 P179"},
	{"P189", "busy", "P1 P2 P3 P4 P8 P10 P11 P12 P14 P18"},
	{"P40", "unwinnable", "P1 P1/N1 P2"},
	{"P40", "forged", "P5 P18"},
	{"P41", "machine", "P21"},
	{"P42", "twins", "P14 P15"},
	{"P43", "recreate", "P1 P4 P11"},
	{"P44", "expiry producers", "P4 P14"},
	{"P45", "growth removed", "P1 P2 P21"},
	{"P46", "retention unmounted", "P11 P27"},
	{"P47", "saturated crowded slow laggard", "P23 P24"},
	{"P48", "distant gateways", "P5"},
	{"P49", "frozen", "P5 P5/N9"},
	{"P51", "gateways", "P1 P2 P3 P4 P5 P8 P9 P10 P12 P14 P34 P35"},
	{"P52", "quotas", "P38"},
	{"P53", "rescue", "P30"},
	{"P54", "upgrade", "P1 P2 P3 P4 P14 P16 P18 P27"},
	{"P56", "mark archived removed", "P1 P2 P6"},
	{"P57", "bit bit-power unsealed unsealed-resume unanchored-resume", "P1 P19"},
	{"P58", "twins", "P14 P15"},
	{"P59", "delete-old resize unmounted", "P27"},
	{"P60", "double", "P1 P2"},
	{"P62", "forged-anchor", "P1 P2 P3 P5 P6 P18"},
	{"P63", "upgrade-old", "P1 P2 P3 P4 P14 P16 P18 P27 P54"},
	{"P64", "three-bits", "P1 P2 P18"},
	{"P65", "recreate", "P1 P4"},
	{"P67", "anchors anchors-default", "P5"},
	{"P68", "reverted", "P1 P2 P3 P18"},
	{"P69", "twice", "P1 P2 P11 P18"},
	{"P70", "rehearsals", "P1 P2 P11 P18"},
	{"P71", "removed-key", "P1 P2"},
	{"P72", "upgrade", "P1 P2 P3 P4 P14 P16 P18 P27 P54"},
	{"P74", "upgrade-old", "P11"},
	{"P75", "hoarders", "P38"},
	{"P76", "orphan", "P2 P18 P29"},
	{"P77", "producers", "P4"},
	{"P78", "objectors", "P1 P2"},
	{"P79", "give-up", "P2 P11 P13"},
	{"P80", "vouch", "P1 P2 P18"},
	{"P82", "long", "P23"},
	{"P85", "backups", "P1 P2 P6"},
	{"P86", "resealed", "P1 P2 P8 P11 P32"},
	{"P90", "upgrade-last", "P1 P2 P3 P4 P14 P16 P18 P27 P54"},
	{"P101", "details", "P18 P38"},
	{"P104", "upgrade-fourth upgrade-orderly", "P1 P2 P3 P4 P14 P16 P18 P25 P27 P54"},
	{"P105", "displaced", "P1 P2 P18"},
	{"P110", "shares", "P38"},
	{"P116", "renumbering", "P1 P4"},
	{"P121", "reverted", "P1 P2 P3 P68"},
	{"P122", "reverted-gateway", "P1 P11"},
	{"P123", "renumbering", "P1 P4"},
	{"P124", "reverted-client", "P1 P11"},
}

// specialCases counts one check for each such promise, unless the round fell short of its situation.
func (j *judge) specialCases() {
	for _, special := range specialCases {
		if !slices.Contains(strings.Fields(special.rounds), j.History.Round) {
			continue
		}
		checks, broken := 0, []string(nil)
		for _, older := range strings.Fields(special.older) {
			promise, narrowing, _ := strings.Cut(older, "/")
			checks += j.Checks[promise]
			if slices.ContainsFunc(j.Breaches, func(b *Breach) bool { return b.Promise == promise && b.Narrowing == narrowing }) {
				broken = append(broken, promise)
			}
		}
		if broken != nil || checks > 0 && !j.Unfinished {
			j.hold(special.promise, broken == nil, "%v broke in the round that tries this", broken)
		}
	}
}

// summarize prints a verdict for each promise, and gives the exit code. A whole pass must check all that it is meant to.
func summarize(verdicts []*Verdict, isWhole bool) int {
	counts, faults := map[string]int{}, map[string]int{}
	var outright, admitted, unplayed, unchecked []string
	for _, v := range verdicts {
		for name, n := range v.Counts {
			counts[name] += n
		}
		for name, n := range v.Faults {
			faults[name] += n
		}
		if v.Unstaged != "" {
			unplayed = append(unplayed, v.Round)
		}
	}
	for i, title := range titles {
		promise, checks, verdict := fmt.Sprint("P", i+1), 0, "held"
		var where []string
		for _, v := range verdicts {
			checks += v.Checks[promise]
			for _, b := range v.Breaches {
				if b.Promise != promise {
					continue
				}
				verdict, where = "BROKEN", append(where, strings.TrimSpace(fmt.Sprintf("%s-%d %s", v.Round, v.Seed, b.Narrowing)))
				if b.Narrowing == "" {
					outright = append(outright, promise)
				} else if !slices.Contains(strings.Split(options.allow, ","), b.Narrowing) {
					admitted = append(admitted, promise+" ("+b.Narrowing+")")
				}
			}
		}
		if checks == 0 {
			if verdict = "not checked"; !slices.Contains(unreached, promise) {
				unchecked = append(unchecked, promise)
			}
		}
		if checks > 0 || isWhole {
			fmt.Printf("%-4s %-36s %-11s %10d checks  %s\n", promise, title, verdict, checks, strings.Join(where, ", "))
		}
	}
	fmt.Printf("%d rounds. %s\nfaults: %s\n", len(verdicts), list(counts), list(faults))
	fmt.Println("not checked:", strings.Join(append(slices.Clone(unchecked), unreached...), " "))
	switch {
	case len(outright) > 0:
		fmt.Println("VERDICT: broken:", strings.Join(slices.Compact(outright), " "))
		return 1
	case len(unplayed) > 0:
		fmt.Println("VERDICT: could not stage:", strings.Join(unplayed, " "))
		return 2
	case len(unchecked) > 0 && isWhole:
		fmt.Println("VERDICT: no round made a check of:", strings.Join(unchecked, " "))
		return 2
	case len(admitted) > 0:
		fmt.Println("VERDICT: broken only as the documents admit:", strings.Join(slices.Compact(admitted), " "))
		return 3
	}
	fmt.Println("VERDICT: nothing that was checked is broken, or only what was allowed")
	return 0
}
