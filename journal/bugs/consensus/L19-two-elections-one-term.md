# L19: two unconfirmed elections could draw one term

**How it showed.** By reading, and in 2 of 200 seeds when the spread was smaller ([two bets](../../decisions/recovery/two-bets.md)). A rolled-back quorum
that drew the term which it had forgotten wrote a second history with the same marks, and nothing could show the fork. The chance was 1
in 16,384 for each term that the lost history had used.

**Cause.** The leap was kept small because a term was also Kafka's leader epoch, which has 31 bits.

**Fix.** The leap is now drawn from 2^32 terms. A disk that has forgotten everything can only draw again, so the chance cannot be
zero, but it is now that of a CRC missing damage. The epoch is `Term.Epoch`: the term itself while that is small, and then one more for each 2^32 terms.
So it never falls, not across an upgrade either, and it lasts for 500 million leaps where it lasted for 250,000.

**Tests.** `TestUnconfirmedElectionsFromOneStateDrawDifferentTerms` holds one election 600 times, and met a repeat at the 165th before.
`TestTheLeaderEpochOutlastsLeaps`. The simulator no longer excuses two leaders in a term, or two frames with one mark.

**Cost.** After an unconfirmed election terms have ten digits, and ordinary elections no longer raise Kafka's epoch. Clients accept a new
leader in the same epoch, as steering has always needed them to.

**Review.** An independent review found no place that still cuts a term to 32 bits. It pinned the epoch to that of a ten-digit term, so that every change of leader kept it.
The trials of the Java, Python, kafkajs, kcat, franz-go and Sarama clients all passed. The jump itself, under a running client, was not run.
