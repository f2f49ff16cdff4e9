# H60: a pipeline outran what the log remembers of it

2027-01-06. Fixed.

**How it showed.** An independent test of the core found it on real processes. Five writers with named IDs each had thousands of small appends outstanding, and the leader was paused 24 times, for under a second each.
In two runs, 7 and 11 clients were told that a number "was used too long ago". That append ended as unknown, and all later ones as stranded. Nothing was lost or doubled.

**Cause.** The client bounded how many appends it had sent from its queue, and not how far their numbers were from the oldest unsettled one. If that one was answered as unknown and those behind it as saved,
they left the queue, and 1,023 more went with its retry. The log remembers 1,024 results, so it had forgotten that append by the time that it answered.

**Fix** (`outrunsFront`, in `caller/appends.go`). No append is sent whose number is 1,024 or more beyond that of the first in the queue, whoever chose the numbers.

**Test.** `TestAPipelineDoesNotOutrunWhatTheLogRemembers` fails without the fix for an issued ID, a named one, and the user's own numbers. The finder's case then saved 2.5 million appends and stranded no client, in one run.

**Cost.** After such an answer, new appends wait until the retry is answered. Go programs must be built again to get the fix.

**Review.** An independent test saved 1.16 million entries under 31 faults, with no such error, hang or misordering.
