# W38: a lost page of hashes outlasted a forced restart

2027-01-05

**How it showed.** In story 702261. The archive had lost a segment with its block list, and their page of hashes was damaged. After `force-restart` the other 63 segments of that page were whole, and no replica would read them.

**Cause.** A forced restart [starts the hashes afresh](H3-giving-up-a-lost-range.md#when-its-hashes-are-lost-too) in that case. But if the survivor's checkpoint was older than the page, it needed the page to check the archive's state,
so it set the archive aside and never looked for holes.

**Fix** (`longestLog`). It looks for them all the same, if damage is why the archive could not be used.

**Test.** That story, which fails without it.

**Cost.** None beyond H3's: it takes `--despite-damage` and `--trust-unchecked`.
