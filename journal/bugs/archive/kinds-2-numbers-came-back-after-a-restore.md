# kinds-2: a restored cluster gave out the lost history's numbers again

**How it showed.** An independent review restored from an archive that lacked the last changes. A producer's ID and epoch were given out twice, and the fenced producer committed.
A cursor's generation came back, and an old move succeeded. An erasure's number came back, so its poller was told "erased" while its entries were served.

**Cause.** Each comes from a count in the state, and only that of client IDs leapt.

**Fix.** A rescued cluster's [first command](../../decisions/archive/the-first-command-after-a-rescue.md) deals with the rest.

| number | now |
| --- | --- |
| a producer's ID and epoch | The count leaps, and every transactional ID takes a new producer from it. |
| a cursor's generation | The count leaps by at least 2^36, and at most about 2^44, so that it stays exact in JavaScript. |
| an erasure's | It is its place in the log's order plus the cluster's leap. A number of the lost history fits no place, and is refused with the advice to erase again. One that was kept still answers. |
| a group's generation | Every roster is dropped, and generations start from a new base. So members are told that they are unknown, join again, and fetch the restored offsets. |

My first plan was to let the count of erasures leap too. But each stage is "all up to this number", so every lost number would then have been done.

**Tests.** `TestNoGenerationOrErasureOfALostHistoryComesBack`, `TestARescueEndsAGroupsMembersAndKeepsItsOffsets`, `TestAGroupWithoutARosterCountsFromTheBaseGeneration`, `TestHalfOfATransactionCannotCommitAfterARestore`.

**Cost.** New fields in the state, the catalog and the status. After a rescue erasures have long numbers, and every group rebalances once.
A group's generation has 31 bits, so its base moves by only 2^24 to 2^25, and goes round after some 40 rescues. To be believed, an old generation would need its member's ID too.

The first case polls the lost erasure until it is done, so it now stops at the refusal. Changed to accept that, it shows the old producer and the old move refused too.
