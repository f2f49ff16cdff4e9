# Overload: who is held back

2027-01-08

**The problem.** A full queue refused whatever arrived. Clients that retry at once took each place as it came free, so three patches had grown around it: room for
connections with no line, room for users with little, and [a reserve for the starved](H7-starved-by-eager-retries.md) that opened with their wait. A client that connected
anew for each try still got no help.

**Now** the queue takes everything, and two measurements act on it (`holdBackHeaviest`):

- When its oldest write has waited 20 ms, connections with a backlog are moved behind those without. That was 100 ms, looked at twice in a heartbeat.
- When it is over its limit, it refuses the newest writes of the heaviest connection of the heaviest user, as fq_codel drops from its fattest flow.

That deletes the three patches, and their table of 4,096 refused connections. Two more changes keep the backlog in that queue, and the clients on their node:

- A bundle of plain appends counts for a sixteenth of its length in the inbox. The inbox is first come, first served for one user, and took fewer small appends in a turn
  than the leader decided. So their backlog stood there, ahead of light writers.
- The leader's door counts its own time in `LeaderTime`. A client took time in the inbox for a slow way to the leader, and opened connections to compare proxies.
  Time in the socket cannot be measured, so a result says `Held` if the leader has stopped reading its connection in the last second.

**What it gains** is not shown by the simulator's two overloads. In 40 seeds each, neither missed before or after, and appends resumed after a median of 1,559 and 1,451 ms, at
worst 3,944 and 4,976. So the row in the known issues stays.

**Not built: holding back at the socket by delay.** A session could stop reading the heaviest connections once the queue stands, which would keep bundles whole. Sessions already do so by
memory, at 64 MiB for a user. But the simulator does not run sessions, a held connection's pings wait behind its appends, and proxies' writes would still need the fair queue.

**What is left.** A light writer still waits behind the window, which allows 75 ms when disks or links are the limit ([why](windows.md)). With more single-write connections than places, the newest are refused, as before.
