# Ending a wait on the operator's word

**Problem.** Strict recovery waited in silence. `status` said only "no leader", and the way out was to restart a majority with another setting, and later again
to put it back. It could not be the default like that. The simulated operator did the same, and from then on a "strict" run could have its losses excused.

## What the word is

| option | verdict |
| --- | --- |
| A flag in the config, or a time limit | It would cover a machine that is restored after the word was given. Not built. |
| One election | A split vote spends it. Not built. |
| Turn on the timed, automatic resume for a while | It passes over a connected holder that is slow. An independent review saw that lose entries in 1 run of 20, and in 19 without the timed waits and loans. |
| **Name the runs in touch, and need the vote of each** | Chosen. It needs no timer, and a late or repeated request is harmless, since it names boot numbers. |

The cost is that a replica which sends pulses and never votes blocks a resume. The command then exits with 4, and says to stop that replica.

Lost runs are not named. One that once held more refuses its vote, and to overrule that is half of the command's use (L21, L24). That is safe on a true word: the named runs are a
majority of current disks, so one of them has each committed frame. A wait is reported only after 1.2 s, and loans begin after 0.6 s, so what a Lost disk can still lend is usually fetched first.

The command tells each named replica itself. Gossip would save connections, but a late pulse could bring back a word that a commit had spent.

A resume must outrank an election by the proven. Three proven voters, one with a full disk, win every election and commit nothing (`resume-beside-a-full-disk`).

## Saying why

Each replica works out the cause at each pulse, from pulses alone, and no election depends on it. Only a Lost replica knew that it was the one refusing, so its pulse now says how far it once came.

One wrong guess: "too few intact disks are in touch" was at first called a lost majority. Two voters down and one emptied then sent the operator toward `force-restart`, when starting a machine would
do. The scripts of package `raft` showed that in their output. Absent voters now count as possibly intact.
Another: a restarted replica that was merely far behind, or cut off from the leader, said that the cluster was waiting. Pulses now say whether their sender has a working leader.

## The needless stop (L21)

A sighting paired the leader's term with the follower's position, which may lie before that term's first frame. An emptied follower then held out for a log that had never existed. It now has the frame's own
term. No commit rests on an acknowledgement of an earlier term's frame, so nothing that matters goes unaccused.

The checker of sightings changed with the rule, and looks up the frame's term in its own ledger. It had exempted a leader's sighting of itself by its term, and so failed 3 of 100 seeds until it recorded those too.
It also failed a true sighting that was made before the leader had written or sent any frame of its term. It now looks that up in the log which the leader stood with.

## A named run that the candidate would remove

Seed 2548 with Kafka's clients stayed without a leader after a resume. The best log ended in an uncommitted removal of replica 4. The operator had named 4, as the other replicas
listed it, so the word needed its grant. But the only candidate that could win asked just its own voters, and no other could win against that log. A candidate now asks every
named run. One that has no seat in its log must still grant, and counts toward no majority. Leaving such a run out of the word would have been simpler, but it may be the only holder of an entry.
