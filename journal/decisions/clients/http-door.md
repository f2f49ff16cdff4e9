# Each HTTP request is a client of its own replica

2027-01-04

**The problem.** A request may reach any replica, and must end as saved, refused or unknown by the same rules as the Go
client's calls. Those rules are the subtlest part of a client, and the simulator checks only the copy in `caller`.

**Options.** Only the last was built.

- *Redirect to the leader.* `curl` does not follow by default, a load balancer hides the leader's address, and a client
  that cannot reach the leader gets nowhere.
- *One try for each request.* Trivially right, but every handover would reach users as a 503.
- *A Go client inside each replica.* It reaches the leader by a socket with the replica's own rights rather than the
  user's, and one pipeline makes every request wait behind a stranger's failed condition.
- *A `caller.Caller` for each request, over one session.* It needed two settings and about 25 lines. `Tethered` keeps it
  to its replica and forwards at once, where a real client first spends 500 ms looking for the leader. `Unnumbered`
  ends an append that is in doubt instead of sending it again.

**What it costs.** A hello, a ping and a goodbye for each request, and a copy of each message. With 64 writers of 1 KB
and 1,000 followers, one replica took 5,300 appends a second as a follower and 6,500 as the leader, with a median wait
of 9 to 10 ms. That was on a 32-core VM with a load average of 40 from other work, so it shows only that nothing is badly
wrong. Batches are the way to speed: one `curl` appended 10 million lines in 12 s.

**Things that could have lost data quietly.** Go's URL parser drops a malformed parameter, and its JSON decoder drops an
unknown field and replaces bytes that are not text. The first two would turn a conditional append into a plain one. All
three are refused. A read that fails after its status has gone breaks the connection rather than ending cleanly.

**A wrong guess.** The first version took replies from the session as fast as they came, which told the hub that they
were gone. Clients that stopped reading could then each hold an 8 MiB batch outside every limit. A review of the
memory limits found it, and a test now holds it.

**Left open.** The simulator does not drive the two settings. A script in `caller` and tests on real processes do.
