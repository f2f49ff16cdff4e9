# L18: the directory was unlocked while a write was under way

**How it showed.** A replica on a frozen file system got SIGTERM, gave up shutting down after 5 s, and dropped its lock with
a thread still in a write. A second process was then let in, and the old write could have landed on its data.

**Cause.** `Disk.Close` took closing a file to wait for its writes. It does not.

**Fix.** The disk counts the calls that may change anything. `Close` refuses later ones, removals and renames included, and
the last call to end releases the lock. If the process exits first, the kernel keeps the lock until its last thread has gone.

**Test.** `TestTheDirectoryStaysLockedUntilItsLastWriteHasEnded`.

**Cost.** A replica cannot be started again on a hung disk until the old write has ended, as was already so after `kill -9`.

**Review.** An independent review ran the first reproducer again, and it held.
