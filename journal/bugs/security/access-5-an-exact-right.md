# access-5: `=orders` covered `orders#payroll`

2027-01-09

**Found by** an independent test of users and rights.

**How it showed.** A user whose only right was `=orders` read, appended to and deleted another's stream `orders#payroll`, and rewound the cursor of that name.

**Cause.** An exact right is meant to cover a topic's partitions and a cursor's shards. The test for those was "the name, a `#`, and anything".

**Fix.** Each kind of name has its own test, which is the inverse of the function that makes such names.

| kind | `=orders` covers |
| --- | --- |
| stream | `orders`, and `orders#1` to `orders#1023` |
| cursor | `orders`, and `orders#0` to `orders#63` |
| Kafka group | `orders` |

The report proposed "only a number after the mark". That would have left `orders#20270109` and `orders#007`, which are likely names and can never be partitions.

The same mistake was in two more places. A read by the prefix `orders#` was allowed, and gave every such stream. And a listing looks under that prefix, so though its names are censored,
the name at which its next page begins could be a hidden one. `Censor` now rounds that up to the first name that the user may know of.

**Tests.** `TestAnExactRightCoversOnlyPartitionsAndShards` and `TestAListingGoesOnFromNoHiddenName`, in internal/core/access. Both failed before.

**Cost.** A user who relied on the wider reading needs the prefix `orders#` as well.
