# K38: 301 connections under a quota of 300

2027-01-09. Seen once, by the round `quotas` on a starved machine. No fault was found in the gate.

**The guess** was a race in admission. But the count and its check are under one mutex, and `TestLoginsAndHangUpsThatRaceNeverPassTheQuota` finds none.

**The likely cause.** The round counted the requests that got 200, each on a new connection, and not the connections that were open together. Go's HTTP client closes a connection
after a good answer if its own writing goroutine has not reported within 50 ms. The place is then rightly given to another.
`TestAStarvedHTTPClientGivesUpItsPlaceAfterItsAnswer` gets two answers in that way under a quota of one. The first run kept no record of connections, so this explains it and does not prove it.

**Change.** The round leaves out a connection that its own client has closed.
