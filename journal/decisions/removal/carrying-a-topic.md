# Carrying a topic past the archive's retention

**Current.** Before the archive's rule deletes a stretch of the log, each partition that was promised more time gets a base that *covers* that stretch. The leader deletes only what all of them cover. There is no switch.

2027-01-10.

**Problem.** A cluster had to choose between compacted topics and a bounded archive ([K47](../../bugs/removal/K47-one-topic-keeps-the-archive.md)). At the reference load an unbounded one grows by 13 TB a day.

| option (only the last was built) | verdict |
| --- | --- |
| Keep the segments that hold such records | Every segment holds some. |
| A collection that keeps only those topics | It reads the whole log to keep a thousandth of it: 175 MB/s from the archive, for ever. Reads of the whole log would keep the records, though. |
| A second log for such topics | No append or transaction could span both, and each rescue would have two moments. |
| **A base for each partition** | It reads only that partition, once that has been [gathered](#gathering). Compaction makes such bases already. |

## The rule

A base has two more positions. `Covers` says that the stream needs nothing else of the log before it. `Floor` is where the rule had come to when the stream was first covered.

    the stream's floor = base.Floor  while  base.Covers >= the log's floor,  and otherwise the log's floor

Readers need no policy for this, and replicas agree on it, since both come from the log. A stream's floor never falls, so nothing that was deleted comes back. Nor can a hole open in its middle:
when the rule passes `Covers`, all of the base goes at once.

**The leader** sweeps the outliving partitions for their least cover, 256 at a time, and holds `Deleted` to that. A cover only rises, with three exceptions, and each voids the sweep:
a topic is changed or made, such a change is planned and not yet applied, or a base loses its cover. A partition that is empty or wholly trimmed needs nothing, and one whose pointers are all in memory needs its first.

**The follower** is told a horizon, a 16th of the archive's span ahead of the rule. If a partition's first live record lies a further 16th ahead, its new base is empty and only says so. That is the usual case for a
`retention.ms` that is shorter than the archive's span: one small pack for each partition, and no copy. Otherwise it copies the partition to its end, which lasts a whole turnover.

## Traps, found by reading before any run

| trap | answer |
| --- | --- |
| Compaction took every record in a base for judged. A carried tombstone would ripen and go, while its value stayed. | A base records where its clean part ends. Planted as `carried-passes-for-compacted`. |
| A topic that is larger than the limit: its copy pushes the rule past its own start, so it is copied again, for ever. | All packs now count as copies, which the limit leaves out. Compaction's used to push other entries out. |
| A full archive purges by a note, before the new base is archived. A restore would have neither copy. | The note goes only as far as archived bases cover. `TestAFullArchiveKeepsATopicWhoseCopyItLacks`. |
| A lost pack of a base was mended by dropping the base, since it was only a copy. | A carried base keeps what is left of it. |
| A read of a carried topic and a plain stream, from the oldest, begins where the plain one has nothing left, and failed as gone. | It passes what was gone when it began, and is told. |
| Moving a partition's base walked all of its trimmed index. | A trimmed block is one gap, unread. |

## Gathering

The first design claimed that a pass "costs what the topic holds". On real processes it did not. With a tenth of the load in a topic of 12 partitions, each partition has a batch in every 120 KB of the log, and a read of the archive bridges such gaps.
So each pass read the whole log, twelve times in all. At 6,000 appends a second and 100 ms, erasures stopped ending after the fourth, and the archive grew to five times its limit.

| option | verdict |
| --- | --- |
| A request for each batch | About 5,000 batches a second, with 512 requests at once. |
| One scan for all partitions | The log takes one stream's pass at a time, so the others' records would have to wait in memory. |
| Copy the whole base before the disk drops its newest part | A base that is ten times what the disk keeps would be copied ten times. |
| **Extend the base, while the disk has the entries** | One more copy of each. From then on they lie together. |

A pass that *extends* starts from the old base's tree. Its cover stays at that base's first pack, and a collection moves it by that too. A partition is gathered once half of `retain_mb` has been written since its base's end,
if it has 256 entries in that and the rule is expected to reach them, going by the log's rate. A wrong guess costs one needless copy, or the slow way.

## Many partitions

An independent test found two faults with 1,000 partitions of one record each, and an archive 20 ms away.

- They were carried at five a second, since each pass made its round trips alone. The rule stood still for over three minutes. Now 32 passes read at once, and commit in turn.
- The topic could not be read by its name: one job walked every partition's base, and was taken for an archive that does not answer. A look is now rehearsed on the blocks at hand, and what each stream lacks is read together.
  It also needed [stress-1](../../bugs/reads/stress-1-a-wide-topic-from-the-archive.md) fixed.

## The judge

At each `Deleted` the ledger requires every live record of a promised partition to be in a base beyond the deletion, by the settings as it parsed them itself. It now also fails a base that keeps a value and drops its tombstone.
Readers of a partition that never lost its promise may not be told that it is gone, and each rehearsed rescue reads the carried partitions back.
`removal-never-rests` keeps the load on through kills, and requires erasures and the rule to keep up meanwhile. Over half of the drawn plans with an archive and the trimmed topic now bound that archive.

In one seed of 200, a topic lost its carried records at once when its settings changed, since its next base had no cover. Its cover now only stops growing.
The first sweep of that scenario failed in 6 of 150 seeds, and both causes were in the judge. It took a record that the rule had deleted before a read began for one that had overtaken the read.
And a rescue in mid-load kept uncommitted records, which rightly pushed others past `retention.bytes`. The scenario now rescues after convergence, as drawn plans do.

## Costs and limits

- A topic that lives for n turnovers is copied n times. The archive holds its old base and its new one, and a third while the rule passes the first.
- Partitions commit one after another, so each turnover costs at least a commit and a block for each.
- No quota bounds what a user has carried. To refuse appends would refuse the tombstones that shrink a table, and to stop carrying would lose data. That is a [known issue](../../../docs/known-issues.md).
- `delete_old` still refuses such topics. It bounds the disks, where a copy has no room to wait.
