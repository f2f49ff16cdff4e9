# late-1: a DeleteTopics that a paused node had not read deleted a newer topic

2027-01-09. Fixed, but for the case at the end.

**Found by** an independent review of [tickets](../../decisions/writes/tickets.md), and then shown on three real processes.

**How it shows.** A follower is paused, and is sent a DeleteTopics. The client leaves that connection open, deletes the topic at the leader, makes it again, and has ten appends acknowledged.
The follower goes on, and the topic is gone: 3 of 3 rounds. If the client first closes the connection, nothing was lost in 12 rounds of this and of DeleteRecords.
DeleteRecords up to the end did the like after a short pause, in 2 of 3, and an HTTP change of retention in 6 of 6.

**Cause,** from reading. The door gets the ticket, and it asks for that only when it reads the request. The first call was never answered, so to the log it is still running.

**Fix.** The kernel goes on while a process is paused, and `TCP_INFO` says when a connection last received data. Both doors count a call's age from then, so the leader finds it [overtaken](b-last-2-the-door-renewed-tickets-without-end.md).
A call that nobody makes again has no rival, so the doors also drop a change that lay unread for long (`broker/neglect.go`): 150 ms for DeleteRecords up to the end, 1 s for Kafka's other changes, and 5 s for HTTP's.
Time behind the same connection's earlier requests does not count, or a client that pipelines would overtake itself. [late-5](late-5-a-change-that-waited-its-turn.md) changed that for requests that have been read.

A timer that notices the process's own pauses was thought through, and not built. It cannot tell which requests came during one, so it would refuse new ones too.

**Tests.** `TestADeletionUnreadAtAPausedDoorSparesANewerTopic` on real processes, and `TestTheDoorDropsAChangeThatLayUnreadButNotOneThatWaitedItsTurn`.

**Cost.** One system call for each HTTP request, and each Kafka request but Produce and Fetch. A starved node hangs up on more changes.

**Left,** from reading, with no test. The age is too low if more bytes followed the request, if the whole machine or something before it held the request, or on a system other than Linux. A door cannot know of the second.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
