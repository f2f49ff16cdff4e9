# Direct writes into reserved room, and a lock on the directory itself

2027-01-04

**Problem.** Every append waits for a write and a sync, and the store's seam promises that after a sync a read shows
nothing that is only in a cache.

**Options, measured** with `go test -bench . -benchtime 1000x -count 3 ./internal/server/disk` on ext4 on a 32-core VM that
others were using lightly. Both write into room reserved with `fallocate`, and then call `fdatasync`.

| write and sync | direct | through the page cache |
| --- | --- | --- |
| 4 KiB | 0.28-0.31 ms | 0.35-0.45 ms |
| 256 KiB | 0.67-0.73 ms | 1.4-2.9 ms |

Direct is the default. The other stays for file systems that have no direct I/O, and shares all of its code but one flag.

**What the cached mode needs in order to be safe.** After a failed sync Linux marks the pages clean and keeps them, even
once the process has gone. So the first sync of each file in a process also drops that file's cached pages. A file with
unsynced writes is never closed to make room, since the kernel may then forget its error. Syncs of one file take turns,
since only one of two overlapping calls would see the error. This follows from the kernel's documented behaviour, and
has not been tried on a device that really fails.

**The lock.** A lock file can be deleted, or replaced by a restored copy, while it is held, and a second process then
locks the new one. `flock` on the directory has no file to lose. Opening waits up to a second for the lock, so that
`kill -9` followed at once by a restart works.

**Identity** is the inode number, the birth time and the inode's generation. ext4 can give a copy the number of the file
that was just deleted, and birth times move in steps of milliseconds, so the generation is what tells a quick copy apart.
The device's number is left out, because it can change at a reboot and would make every disk look lost at once.

*Later:* reserving room proved not to be enough, and the log now writes into used files ([used-blocks.md](../decisions/storage/used-blocks.md)).
