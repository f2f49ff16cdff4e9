# Carrying on from a dead cluster

2027-01-04

## The problem

When every disk is lost, or three of five, the protocol rightly stops. Whatever restarts it is run once in years, by
someone under stress, and has to give five machines exactly the same log to start from.

## Options

1. **Each machine restores for itself.** The fewest steps. But an archive that fails or lies to one machine gives two
   different logs under one cluster ID, and nothing would notice. It is also no use to a cluster with no archive.
2. **One machine restores as the only voter, and the others join as learners.** No divergence. But a learner votes only
   once it has no gap, so with 2 TB retained, appends would be acknowledged on one disk for hours.
3. **Salvage once into a seed, and found every machine from that.** Chosen. It costs the operator one file to copy.

A seed holds only the state. Each founder starts with the whole log listed as missing, and the ordinary fill keeps what
checks out on its disk and fetches the rest. So five replicas vote at once, no new way of moving log was written, and
restore and forced restart differ only in where the state comes from. Salvaging only reads, so it is its own dry run.
These options were compared by argument. Only the third was built.

## Mistakes that are refused

The old ID left in a config. Another list of members. A cut-off seed. A seed made on the worse survivor and planted
over the better. `found` without `--seed`, which would found an empty log: a seeded ID begins with `5eed` so that this
can be seen. Founding the only survivor on another directory, or leaving it out: see [L15](../../bugs/recovery/L15-emptying-the-only-copy.md).

## Not replaying 2 TB

The state goes to the archive with every 16th segment, as part of that upload, so it needed no new order, report or
command. The stride doubles until states take under 1/64 of the archive, since nothing there is ever deleted. The state
is the uploader's present one, which is ahead of the archive. So a restore takes the newest that the segments bear out,
and it is common for the newest of all to be passed over. A test restores 150 segments from at most 24 objects, and
gets the same bytes from each older state and from a full replay.

## A damaged survivor

The salvage used to end where recovery does, at the first bad frame after the checkpoint, and `--despite-damage` then
let the new cluster write over the whole frames beyond. A bad checkpoint gave up everything that was not archived. Worse,
a survivor that had been restarted had already ended its log at the damage, so nothing was reported at all; and damage
before the checkpoint was never looked for. The options, compared by argument:

1. **Repair the directory first, with a new command.** It writes to the last copy, and the dry run is lost.
2. **Chain seeds:** make one on the other survivor, and go on from it here. No directory to copy, but a seed has already
   dropped its issued client IDs, and may end on a tail that this disk has overruled.
3. **Read several directories, and follow the chain of frames across them.** Chosen. Raft's rule, that one term and
   position mean one log, is all the proof that it needs, and the new cluster's fill already adds up damaged copies.

What cannot be chained is written out as JSON before a seed exists. Renaming the segments was the other way to keep it,
but the same file holds frames that are still needed, and no tool could read it afterwards. One flag both names the
loss and says where it goes. The seed lists the replicas that this was done for, and `found` refuses any other that has
such entries: damage makes the better survivor look like the worse.

A bad checkpoint is [worked out again from the spare](../../bugs/storage/K4-the-spare-checkpoint.md).

## Client IDs

Issued IDs count up, so the new history would give a lost ID to someone else, whose appends would then be taken for
retries. The count leaps by 2^40 and by the low 48 bits of the new cluster's ID. A fixed leap is not enough: restoring
the same archive twice would issue the same IDs twice.

## What the tests found

- A new client bound to the first cluster that answered, which could be a leftover replica of the dead one. I first
  called that safe. It is only if the leftover has restarted, and so answers no reader. One that ran throughout serves
  entries whose indexes the new cluster has given to others. Now the new cluster tells a leftover that dials it, which
  stops; and a new client takes nothing from a leaderless replica until it has asked the other addresses for a
  successor. The first covers all three doors, and the second a leftover that only the client can reach. The leftover
  dials, rather than the new cluster announcing itself, so that rehearsing a restore elsewhere stops nobody.
- 347 drawn plans that damage no bytes were cut short, and followed by a restore or a forced restart from 1 and 2.
  329 founded a cluster with everything owed. In 9 there was nothing to salvage, and the command said so. In the other
  9 the best survivor had joined by snapshot and still had a gap, which it reported. Those ended there.

## Known limits

- A survivor's uncommitted tail is kept, because it may have been acknowledged. If that tail seals a segment, the
  segment is filed under the dead cluster. Should the dead cluster have archived another segment of that number, the
  salvage sees it and prefers it. But if the archive was unreadable and the operator went on despite that, or the dead
  cluster runs again, the later upload is refused: see [L16](../../bugs/archive/L16-forced-restart-keeps-all.md).
- A gap that no survivor and no archive can fill stays until it is [given up](../../bugs/archive/H3-giving-up-a-lost-range.md).
