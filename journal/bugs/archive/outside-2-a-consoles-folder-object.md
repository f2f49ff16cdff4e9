# outside-2: no rescue could use an S3 folder that a console had made

2027-01-09. Found by an independent test of assumptions about other systems.

**How it showed.** "Create folder" leaves an empty object whose key ends in a slash. The cluster ran well. `restore` then refused the store as one that lists out of order, and
`force-restart --despite-damage` kept 1 of 101 archived entries.

**Cause.** Within the prefix that object's name is empty, and the check of `start-after` refused a first name that was not after "".

**Fix** (`server/archive`, `isListed`). One rule for both kinds of archive says what a listing has: no folder objects, no hidden files, and nothing in a folder that Tideline would not name.
A bucket without a prefix may hold millions of others' objects, so after a page of those the listing starts again beyond their folder. It does so only while the store has listed in order.
The rule also keeps a `._N.state`, which some systems leave beside each file, from passing for a damaged state.

**Test.** `TestABucketIsListedWithoutWhatOthersPutThere`. `checkListing` in the contract's test used folders named `c` and `d`, which are now foreign. It has the same cases under clusters' IDs.

**Cost.** None. Others' plain objects at the top of the archive are still listed, and ignored.
