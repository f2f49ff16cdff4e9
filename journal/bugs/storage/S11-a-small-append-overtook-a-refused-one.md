# S11: a small append overtook a refused one

**How it showed.** A review of the shares of the disk saw a small append saved just after a large one was refused.

**Cause.** The size of the write counted toward the share.

**Fix.** Only what the user has written counts.

**Test.** `TestNoSmallAppendOvertakesALargeOneThatIsBeyondTheShare` fails without it.

[S10](S10-shares-of-the-disk.md) has more.
