# Planted bugs, and what they showed the simulator was missing

2027-01-04

## The problem

Sweeps were green, and nothing said what that was worth. So I wrote 109 plausible mistakes as build overlays and gave
each 20 seeds. **63 survived**, among them a vote that is never saved, a read confirmed by old heartbeats, and a
successor that leads without an election. Twenty seeds is a short trial, but `make test` has to repeat the search
whenever the core changes, so a bug has to fall in tens of seeds and not in thousands.

The cause was nearly always the same. The simulator checked outcomes: a lost frame, a stale read. An unsaved vote
causes one only if the voter loses power within milliseconds, a rival stands in the same term, and both then lead.

## Options

1. **More seeds.** A seed costs half a second of a core, so a minute of 32 cores is about 4,000. Not tried beyond 300
   for any bug: it does nothing for the cost of `make test`, or for bugs that need one more coincidence.
2. **A story for each bug.** It would fill the table, and find nothing that is not in it. Stories were added only for
   kinds of situation that chance seldom reached.
3. **Check the step, not its consequence.** Chosen. It has a price: package `conduct` states the protocol's rules a
   second time, so a deliberate change to one, such as leases, must change it too. It shares no code with `raft`, and
   the checks of outcomes remain in case the rules themselves are wrong.

## What survived, and what caught it

Seeds are from single searches, so take them as orders of magnitude.

| survivors | what was missing | seeds before, and after |
| --- | --- | --- |
| `vote-not-saved`, `checkpoint-name-unsynced`, `gap-forgotten` | *Rehearsals*: recovery from a copy of the disk, as if the power went now. One run tries a hundred instants, and is not ended by them. | over 20; 1 |
| `stamps-unread`, `manifest-single-copy` | The same with a flipped bit. | over 40; 1 |
| `manifest-single-copy`, again | The anchor had come to mask it: the replica was Lost, and so broke no promise. The rehearsal now also requires a manifest that has just been synced to outlast the flipped bit. | over 6,000; 1 |
| `read-old-round`, `unproven-commits`, `admit-without-frame`, `any-boot`, `take-over-unelected` | The rules of conduct. | over 20; 1 or 2 |
| `renumber-in-doubt` | Watching the client's numbers on the wire. | over 20; 1 |
| `wake-up-lost` | Silence breaks no rule of order, and the next append hid it. Readers that must reach the end, and quiet endings. | over 20; 1 |
| `retired-forgotten`, `condition-fails-wrongly` | Refusals were never doubted, and no client went back to an old ID. | over 20 and 60; 1 |
| `delete-too-much`, `expires-named-id` | Whatever the log destroyed was taken to be wanted. | over 100; 5 |
| `copy-trusted-whole`, `upload-not-read-back` | The faults were too kind: every copy was perfect, and every upload that succeeded was stored. | over 40; 15 and 1 |
| `old-ballot-counts` | A repeat at a random time misses the millisecond in which it matters. An *echo* arrives just ahead of a fresh message of its kind. | over 100; 8 |
| `half-a-seat` | With even disks, the copies that a wrong quorum lacks arrive before anyone looks. And membership changed too seldom. | over 60; 8 |
| `history-survives-cut` | No log ever lost a whole term. A story elects the heir of an uncommitted tail, and topples it. | over 300; 45 |
| `reply-by-position` | A deposed leader never got all its news in one round. | over 60; 5 |

## Would it catch a bug that is not on the list?

After the checks were in, I wrote new bugs, and ran them before changing anything more. They share an author with the
checks, so this flatters the simulator.

| set | bugs | caught as the simulator then stood |
| --- | ---: | --- |
| first | 109 | 46, within 20 seeds |
| second | 25 | 13, within 60 |
| third | 20 | 16, within 100, and 15 of those within 2 |
| fourth, below | 83 | 40, within 150 |
| fifth, below | 25 | 7, within 120 |

## The fourth set

It was written line by line through `state`, `replica`, `feed`, `upkeep`, `store`, `raft` and `caller`, without asking
what the checks would see. Of its 43 survivors, 30 are now caught and on the list.

| survivors | what was missing | seeds afterwards |
| --- | --- | --- |
| `keep-ignored`, `used-at-not-in-snapshot`, `retire-does-nothing` | The ledger knew only each ID's last number. An answer without an index, and any expiry, were taken on trust. | 1 to 18 |
| `keeps-one-result`, `results-shifted-in-place` | Nobody read a checkpoint unless its replica restarted, led and met the right retry. | 1 |
| `retains-too-little`, `orders-survive-term`, `archive-never-mended` | Archiving could stop for good, and no promise broke before the run ended. | 3, 5, 499 |
| `window-leaks`, `buffer-leaks` | Only the probe had to resume. | 1 |
| `only-first-condition`, `bounded-read-never-ends`, `unpack-past-next`, `digest-unchecked`, `reopens-at-last` | No client did that: two conditions, a read that waits for its end, a restart under the same ID. | 1 to 83 |
| `failed-checkpoint-used`, `failed-checkpoint-sticks`, `failed-install-joins`, `checkpoint-error-ignored`, `retry-after-later-writes` | The next failure always went to the stream of appends, and a full disk had room for whatever was allocated. | 7 to 47 |
| `batch-digest-unchecked`, `frame-digest-unchecked`, `compares-first-chunk` | Wrong bytes were never plausible, and the scrub got to them before any reader. Some seeds now make all appends one size, and replay a copy just after it is damaged. | 79 to 632 |
| `tail-stops-at-segment`, `manifest-cache-believed` | Rehearsals damaged only the last segment, and never cut the power during a recovery. | 2, 5 |
| `votes-before-accused`, `credit-ignored` | No rule. | 1, 2 |

The check of credit was dead within a quarter of an hour of being written: a reply's entries had moved to another field,
so it counted zero bytes. Only its planted bug showed that.

**Three more were real, and survived for longer.** Each had to wear down a limit that no seed made small.

| survivor | what was missing | seeds before, and after |
| --- | --- | --- |
| `fetch-slot-leaks` | It took eight leaks in one process, on every peer. The eight is now a limit that seeds shrink, and a replica that turns a fetch away must be busy or lack the frames. | over 2,500; 2 |
| `last-ranges-forgotten` | No disk had 64 missing ranges. That is now a limit too, so the code that joins ranges runs in half of the seeds. | over 150; 4 |
| `credit-leaks` | No read lasted long enough to lose its credit a byte at a time. In some seeds a follower of the log has only one byte. | over 150; 8 |

**Thirteen I judge to break no promise** (150 seeds each), which is an argument and not a measurement. Six meet a second
check: a peer's frames unchecked against the history, a restart that voids no leftovers, names believed from the cache, a
truncation that forgets an uncommitted membership, a heartbeat reply from a future round, and a ticket that outlives its
term. Four cost only time: forwards ignored after a restart, a lost read query not repeated, unsynced frames evicted, and
a damaged state in the archive. Three say nothing false: a deposed leader that calls a retry not written, a reply that
does not wait for a cut, and a snapshot of an earlier term acknowledged in this one.

## The fifth set

It was aimed at the code with the fewest planted bugs: relays, frames passed on, deputies, the reuse of files, the feed
and the Kafka door. Its author had read the checks, and looked for what they would miss. **Only 7 of 25 were caught,** one
of those by a stack overflow that the hunt took for an error of its own. Twelve of the 18 survivors are now caught.

| survivors | what was missing | seeds afterwards |
| --- | --- | --- |
| `cancel-ignored`, `reads-outlive-connection` | Entries for a read that had ended were simply not counted. Credit is now followed for the Kafka door's reads too. | 1, 4 |
| `relay-always-current`, `relay-takes-old-mail` | The rules of conduct left relays out. | 9, 833 |
| `relay-takes-old-mail` again, `relay-ignores-room` (masked) | Few faults picked a relay. Each round now aims one story at one. And nothing looked at how much waits for a disk. | 47 and 22, and at a later commit 557 and 53 |
| `dropped-files-stay` | The check took the replica's word for what it had dropped. | 5 |
| `reuse-name-unsynced` | It needs a leap, a power loss and a second reuse. Now the step is checked: no file has two unsynced changes of name. | 397, and later 7 |
| `fetch-over-limit`, `watermark-behind-records` | Only a fetch's records were judged. | 1 |
| `large-batch-withheld`, `silent-member-stays`, `stale-committed-offset` | The model's consumers were too obliging. They raised their limits, always came back, and asked only the leader. | 1 to 8 |

**Six survive 120 seeds, and I judge that they break no promise.** That is an argument, not a measurement.

- Three cost only time, since a timer finds another way: a source that misses a relay's restart, a relay that does not
  ask again for lost frames, and a client that leaves its deputy with tries on their way. Nothing holds a relay or a
  reader to a deadline while faults last, so a worse bug of this kind could survive too.
- Three meet a second defence. Early frames are not matched against the log, but a leader sends them only to a follower
  that has matched. A follower ignores its room, but the leader's window counts only what is synced. A blank file is
  begun without a sync of the directory, but its name comes back only until the next segment is prepared.

Each set showed whole classes to be unchecked, so a sixth probably would too.

## Bugs that were taken off the list

These five survived, and I judge that they break no promise. That is an argument, not a measurement.

- No pre-vote. An outsider then forces election after election, but appends succeed in between.
- Frames leave the cache before the disk has them. A read fails its check and is retried.
- A gap is never filled from the archive. Peers keep the same segments that the replica wants.
- A repair rewrites good frames. That matters only when a majority of disks is damaged, which is not simulated.
- A late refusal answers the try in flight. The append is already in doubt, so it still ends as unknown.

## Wrong guesses

- That any failing seed is a catch. The unchanged code failed one seed in a hundred at the time, so each catch is now
  run again without the bug.
- That the flush's ceiling and the cut generation were first defences. Each is masked by another.
- Rehearsals at first compared every committed frame, and took a fifth of the run. They now sample.
- That five minutes of real time would do for a seed that loops for ever. `lost-try-not-in-doubt` held up every search by
  that much. The limit is now on processor time, which can be short without a busy machine tripping it.
- A rewrite of quorums left three edits that still applied and no longer did anything. A survivor can be a dead edit.
