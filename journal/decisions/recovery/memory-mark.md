# A mark in memory, so that a restarted process counts at once

**Problem.** [Strict recovery](strict-by-default.md) waits whenever too few voters can show that their disks are current. It treated a killed process like a machine that
may have been restored from an image. So with one voter away, a crash or an upgrade of two others stopped the log.

| evidence that the disk was not restored | verdict |
| --- | --- |
| The kernel's boot ID | No proof. ZFS, LVM and container volumes roll back under a running kernel. |
| A clean shutdown | No proof. Most images are of cleanly stopped machines. |
| The hypervisor's generation counter | It may accuse, and never acquit: restoring a volume need not change it. Kept for that (1424bf68). |
| A record in System V shared memory | Sound, but any user can take its 32-bit key first, and `RemoveIPC` or a new IPC namespace loses it. |
| **A record in a mapped file on tmpfs** (8438fa22) | It outlives the process, dies with the kernel, is in no image of a disk, and costs no system call. |

Each round records, before it sends anything, the run's name, what it has acknowledged, its saved term and its backers. The file counts only under the kernel and at the inode where it
was written, and one process at a time holds its lock. So it is never duplicated, short of a snapshot of memory.

## Why an heir is safe

A disk that has all that the mark records has forgotten no promise of the earlier run. The new run, its *heir*, is then that run after a pause, and Raft is safe under pauses.
Three things were only in the earlier run's memory. Its backers come with the mark. A vote that it spent without saving is taken as spent. Its leadership is given up.

The first design let such a run *stay Proven*. An independent review prototyped that in the simulator, and showed two faults:

- The guards of a restart all go by standing, so none would have run: sightings, the wait before voting, the bar on readers. An heir therefore starts Unproven, and is admitted as usual.
- A machine that was replaced meanwhile has a mark too. Where a mark counted without the log's name, its restart forked the log in 20 of 20 seeds, against none (`heir-of-a-replaced-run`).
  So an heir counts only where the counter's log names the earlier run.

**Gain,** in that prototype: connected majorities still waiting after 5 s fell from 123 of 1,611 to 86 of 1,610. No wholly marked majority waited.

**Cost.** A snapshot of a machine's memory has the mark, so a restart no longer makes a reverted machine safe: 20 of 20 seeds fork, against none (`heir-of-a-reverted-run`).
`tideline drop-mark` is for that, and the hypervisor's counter catches it where there is one.

## A verdict that a power cut took

Seed 920054 rolled back a disk and its anchor under a running kernel, and rehearsed a power cut during the next start. The disk came back Unproven. There were two causes.

- **The replica's.** Recovery saved its first manifest before it looked at the mark. The verdict became durable only with the anchor, four syncs later. It is now in that manifest
  (`power-cut-after-the-marks-verdict`).
- **The checker's.** I had taken the first for the whole cause, but the seed's power cut came earlier still, while recovery was only reading. No order of writes can help there: with the mark gone, it is
  a machine that was rolled back whole and rebooted, which strict recovery survives unnoticed. The checker now judges it as one, until the first manifest is synced and no longer.

## A killed run's lock outlived it

An independent review killed three replicas again and again while they started (round `heirs`, seed 1102, on 1e0e0477). They then waited for the other two, though nobody had rebooted.
A start had found its own mark still locked, taken it for another container's, and made a second one. Later starts took either. So a replica could also inherit a mark that lacked a later run's promises.

The directory's lock was free by then. The mark's lasts as long as its mapping, and the likely holder is the watchdog's child, which shares the mappings until its exec. That was inferred, and not traced.
A start now waits up to 2 s for the lock, as it does for the directory's. If it ever finds two idle marks it deletes both, which counts as a reboot.

## An heir that was doubted for its own forebear

A seed missed promise 5 with three of four voters connected, one of them an heir. A candidate had a late envelope of the earlier run, from before its admission, and listed that run among the restarted voters.
The others then took it for a second machine that might have counted in the heir's place. An heir is that run after a pause, so it no longer displaces it (`TestAnHeirIsNotDisplacedByItsOwnForebear`).
