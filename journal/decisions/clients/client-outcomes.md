# A client's three outcomes, and what they do to sequence numbers

2027-01-04

## The problem

The log knows a retry only by its client ID and sequence number, and takes a client's numbers only in order. A refused
append uses no number up. So a client that pipelines must sometimes move its later appends up a number, and must never
do so while a request under the old number could still land. Both mistakes are silent:

- Move an append whose try was lost, and it can be saved twice.
- Give its number to another append, and the lost try can land first. The other append is then answered as saved.

## What was chosen

A try is *in doubt* if it was answered Unknown, or not answered before its connection or its time ran out. An append
with such a try is never refused and keeps its number. After its deadline the user is told "unknown", and the client
goes on retrying it, because nothing can follow it until it is saved. Any other append may be renumbered, but only
once every try in flight is answered or lost: until then nobody knows which are in doubt.

That leaves two cases in which an append in doubt cannot be saved: its retry is refused for good (a condition that no
longer holds), or the append before it was refused and left a gap. The options, weighed by argument and not measured:

| option | verdict |
| --- | --- |
| Never pipeline behind an append that might be refused | Any append might be, by a timeout or a full disk. |
| Fill the gap with an empty append | A new command and a round trip, for a rare case. |
| Resend it under a fresh ID when the gap proves that it cannot land | Sound for an issued ID, but an exception to the one rule that everything rests on. |
| **Report it unknown and stop using the ID** | Chosen. An issued ID is replaced unseen. A named ID refuses later appends with `ErrStranded`. |

The cost is that a named ID without explicit numbers can need a new client after a refusal that coincides with a
failover. Numbers that the user chooses never move, and have none of these cases.

## A restarted process

A named ID without explicit numbers asks for its last number and goes on from there. The answer is linearizable, but
the previous process's requests may still be in a socket or on their way through a follower, and can take the next
numbers afterwards. Waiting does not close that window, and reading back the first append does not either, since any
of the old pipeline may land whenever its predecessor has. So the log remembers four bytes of digest with each result
and returns them with a duplicate. A client that finds somebody else's digest under its number reports the append as
failed. One case remains: a result that is already forgotten has no digest, so an append in doubt takes it for its own.
That needs another writer under the same ID to get a whole window of remembered results ahead.

## How it is checked

`internal/core/caller/testdata` tells each case as a story. `TestOutcomesAreTrue` runs 1,500 seeds against a log in which
lost tries land at any later time. Six deliberate mistakes were each caught by seed 42 at the latest, among them
renumbering an append in doubt (saved twice, seed 1), reusing its number (a false success, seed 7) and forgetting that
a broken connection is doubt (refused but saved, seed 0).

## A wrong guess

Counting only unsettled appends against the buffer seemed to bound memory. It did not: in a long outage, appends that
timed out piled up behind the one in doubt. They are now swept out.
