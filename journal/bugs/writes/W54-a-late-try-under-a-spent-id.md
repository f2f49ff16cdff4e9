# W54: a client's earlier append was saved after its later one

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** An independent test of the core found it on real processes. A Go client submitted A, with a condition that was still ahead of the stream. One try was held up, and the next was refused,
so A ended as unknown. The client's next append was saved. The first try then arrived, its condition now held, and A was saved behind it, in 3 runs of 3. P12 promises the order of submission. An independent test of the clients found the same after a pause of the leader.

**Cause.** The client swapped its spent ID for a fresh one. Nothing ordered the tries under the old ID before those under the new.

**Fix** (`caller/numbering.go`). If a try under the old ID is in doubt, the client retires that ID before it opens the next. The try has then either landed or never will.

**Test.** The script `caller/testdata/renumbering.txt` now requires the retirement in two of its stories, and fails without the fix. The finder's case now shows in 0 runs of 3.

**Cost.** One more commit before appends go on, and only after such a doubt.

**Review.** An independent test could not repeat it, against this release or `e42393b`.
