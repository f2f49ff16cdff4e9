# Terms alone do not show a fork

2027-01-04

## Relays

A relay that met a forked history was known to stop on an assertion at every restart. A test with two histories that
have the same terms (as after disks that did not sync) showed that this was the lucky case. Of four ways for the
logs to differ, one gave the assertion. In the other three the relay answered a linearizable read with the lost entries.

There were two causes. The source compared only terms and positions. And an answer to a linearizable read carried only a
position, which a relay that is ahead has always passed.

Catching the assertion would have left the wrong answers. Instead visits, beacons and read answers now carry a `Tip`: the
commit mark, and the CRC of the frame that ends there, which covers that frame's time. Whichever side has the longer log
compares. A relay that differs stops with the forked replica's error before it takes a frame, and since each start needs a
read answer, a restart changes nothing. A chain of hashes through all frames would be stronger, but changes the frame format.

If the frame has left the cache, only the terms are compared. A relay that is that far behind installs a snapshot, whose
index has the CRC of each batch, so its old frames then fail their checks and are not served.

## Stranded entries

A forced restart took whole frames beyond damage to be overruled if the kept log had a later term. That follows from
Raft's election rule, which an unconfirmed election may break. A test gave the kept log one such term: three acknowledged
entries were not counted, and the seed was planted over them. Now terms overrule only in a log with no unconfirmed
election. I considered going by the survivor's commit position, but the last acknowledged entries lie beyond that. To count
too many costs the operator a `--set-aside`. To count too few loses entries in silence.
