# H46: a light user paid for the file ends that another wasted

2027-01-05. No release had it.

**How it showed.** In an independent review of the fix for [less than a ninth](S10-shares-of-the-disk.md#less-than-a-ninth). One user sent only empty appends, and another sent three fifths of a segment at a time.
The first was refused for its share while the second went on, with 6% of the disk left. That breaks P110.

**Cause.** The first user in a frame paid for the end of a file that the frame did not fit in. A frame ends with the command that makes it large, so the first is often somebody else's.

**Fix.** The user with the frame's largest command pays. A frame that does not fit has over twice the size at which frames end, so that is the command that ended it.

**Test.** `TestAUserDoesNotPayForTheFileEndsThatAnothersAppendsWaste` fails without the fix.

**Cost.** None. A small write that ends a segment in a frame of its own still pays up to 512 KiB. A user who arranges that each time pays at least twice as much, and is refused first.
In a trial with the proportions of the smallest segments it left 8.8% of the disk, and the light user, whose own blocks had taken 2%, went on in that room.
