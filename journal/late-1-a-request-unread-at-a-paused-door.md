# late-1: a DeleteTopics that a paused node had not read deleted a newer topic

2027-01-09. **Open,** with no test in the project. No fix has been tried.

**Found by** an independent review of [tickets](tickets.md), and then shown on three real processes.

**How it shows.** A follower is paused, and is sent a DeleteTopics. The client leaves that connection open, deletes the topic at the leader, makes it again, and has ten appends acknowledged.
The follower goes on, and the topic is gone: 3 of 3 rounds. If the client first closes the connection, nothing was lost in 12 rounds of this and of DeleteRecords.
DeleteRecords on an open connection lost nothing in 3 rounds, with a longer pause. Why was not traced.

**Cause,** from reading. The door gets the ticket, and it asks for that only when it reads the request. The first call was never answered, so to the log it is still running.

**What might cure it.** The door could refuse, as timed out, what lay in its socket across a pause of its own, as EndTxn has the client ask again.
