# Users in the log

2027-01-08

**The problem.** A trial as a Kafka shop found that each new user meant copying `users.toml` to every node, that Kafka's tools for ACLs, credentials and quotas all failed,
and that nothing limited a service's rate. A node that was missed went on letting a removed user in ([S3](../../bugs/security/S3-removed-users.md)).

## The state

One sorted, immutable list in the state's summary, and one command. So snapshots, restores and forced restarts carry it with no code of their own. A table like the streams' would
have made a change cost one row and not a copy of 10,000 pointers, but the doors need the whole list on other threads. Sessions still judge by a pointer to their account.
An append pays for two more tests of a field at its door, and a bundle for one on the turn. `test/cost` passes unchanged. It was not timed.

## One conditional request

| option | why not, or why |
| --- | --- |
| An action for each edit: add, grant, revoke, set a rate | Not built. A try that lingers in a proxy could bring back a user who had since been removed. Kafka's deletion by filter needs a read first anyway. |
| **"Put these users, if the version is still V"** | A late try does nothing. At most one change is uncommitted, so the leader needs no overlay. The editing is the client's. Rivals must try again: eight at once all finish in the test. |

A listing leaves out the two SCRAM keys and keeps the salt, which any stranger is told. A verifier that comes back without keys means "the same", and a client whose answer was lost knows its own addition by the salt.

## Nodes that are behind

The first plan was for each node to go by its own state. That fails for a gateway or an edge, which has no log, and for a replica with an old, empty or full disk, which forwards writes that the leader takes on trust.

| option | why not, or why |
| --- | --- |
| The leader judges every write again | It costs the main job's serial stage, and does nothing for reads. |
| No logins until caught up | `status` and `resume` are needed just then, and a lagging proxy would be useless for hours. |
| **Every node subscribes to its source's users** | One mechanism for all five kinds of node, at one small message each second. A node takes whichever list is from later in the log. Until it has heard, it refuses writes, and says "busy" for a login that fails, since clients give up for good on "wrong password". |

The simulator's check that every node comes to have the latest users failed at once, in 5 of 150 seeds: the tree of relays lets only listed bodies pass, and the two new ones were not listed.
One of the next 400 found that a restarted follower held back its own clients' writes, but passed on other nodes', though it judges a relay's by its old users.

## The file

It is imported once. To keep it in force until the first command would have broken no script, but leaves two sources of truth, and a day on which edits silently stop working. So a changed file
is warned of, and `user remove --file` is an error. For a lost password, a login by a replica's certificate was rejected: it would make a removed replica's key worth something at a door.
`users_generation` imports a file again, and so needs the power to restart replicas.

An admin who changed its own password would be cut off before the answer, and never be shown the new one. Such a session now lasts half a second more, and the command prints a password even when the outcome is unknown.

## ACLs

They are a view of the four rights. To store them too would round-trip exactly, but gives two lists that can disagree. Rights gained exact names, since most ACLs are literal. The price: an implied `Describe` is not listed,
so a tool that reconciles lists will keep adding it, and `Create` beside `Write` makes only topics of one partition.

## Rates

| option | why not, or why |
| --- | --- |
| Refuse as busy | A pipeline is sent again whole. |
| Delay the answers | `acks=0` and large windows pass. |
| Hold back reads by the flag for slow readers | That stops the user's metadata requests too. |
| **Be a slow link** | An append waits in its socket, and entries wait in the session. Clients already cope with that. |

5 MB at a limit of 1 MB/s, with up to a second's burst (`go test ./test/security -run Rates -v`):

| door | to append | to read |
| --- | --- | --- |
| native | 4.5 s | 4.0 s |
| Kafka | 4.5 s | 4.2 s |
| HTTP | 4.5 s | 3.9 s |

That test passed while a real read of 16 MB from three nodes timed out. A window of 8 MB waited in the session, which stops reading a client that has 2 MB unsent, so its pings went unanswered and it moved on for ever.
A limited read now gets its credit a tenth of a second's worth at a time. That read then took 15.7 s, 0.5 MB at 50 kB/s took 9.2 s, and 150 MB at 30 MB/s took 3.1 s, from three nodes.

The limit is for each node, as Kafka's is for each broker, so a client that moves between nodes can get more.
Kafka's `throttle_time_ms` is not set.
