# Two bets in a row

2027-01-04

## The problem

One seed in a million, 394999 at `5afb62d`, lost acknowledged entries. Replicas 1, 2 and 4 held an unconfirmed election and
leapt to term 1968. Its first frame reached one disk. Then 4 was rolled back, and with 3 and 5 held another, which leapt only
to 1916 and saved entries. When all five met, Raft's rule preferred the log that ended in 1968.

The README's exception would cover this, since the second quorum held a rolled-back disk. But every holder of those entries was
connected and intact, so the loss could be avoided, and we did not want the checker to excuse it.

## Options

1. **Leap by the wall clock,** so that the later bet has the higher term. This was our first idea. A term is also Kafka's
   leader epoch, which has 31 bits. Those hold seconds and no finer, and bets come a second or two apart, so ordinary elections
   after the first would run into the second's term. One clock that is a year fast would also spoil it for a year.
2. **Rank logs by the time of their last bet.** That puts a clock inside Raft's election rule, where it can overwrite a
   committed entry with no rollback at all.
3. **Put what is known to be committed before terms.** We chose this. It needs no clock.

## The rule

A request for a vote carries the candidate's commit mark and the last 16 reigns of its log.

- A voter refuses a log that lacks its own commit mark.
- It accepts a log with a lower last term, if its own does not pass through that log's commit mark.

The first is enough for safety. A leader takes no entries until its first frame has committed, and each later frame says so in
its header. So whoever holds a saved entry of the second history knows, even after a power cut, that the first lacks something
committed. Those holders are a majority. The second rule is for promise 5: without it 1, 2 and 5 would refuse each other for
ever. It is safe because a suffix that conflicts with a committed frame can never commit, and the candidate has all that lies
before it.

A leader also no longer halts a replica over a fork until it has committed something itself. Otherwise the first leader's
messages, held up in the network, could stop the replicas that had the entries. Followers used to halt themselves as well;
now only the leader's word or a snapshot does it.

## What it showed

The scenario `two-bets` failed under 24 of 50 seeds before the change, and none of 1,000 after. In 2 of a first 200, both elections drew
the *same* term, out of 1,024, and the checker mistook the first of them for a bug, since it had not yet read the second record. Two such
histories cannot be told apart by their marks, so it is within the exception, and is now 16 times rarer. A wider leap would use
up Kafka's epochs. Giving each candidate terms of its own does no better: the rolled-back replica may stand twice.

The check that a voter's log is no better than its candidate's had to change with the rule. It now leaves out only a suffix that a
committed frame in the candidate's log has overruled.
