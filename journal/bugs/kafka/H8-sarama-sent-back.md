# H8: sarama was sent back to a node that it could not reach

2027-01-05

**How it showed.** `TestSarama` failed in the whole check at b9bbe78: 5.2 s after one Kafka door went silent. Staged 78 times, the
pause was about 2 s, 3.5 s or, twice, 5 s.

**Cause.** Each visit to a silent door costs sarama three timeouts, or 1.5 s. It then asks a broker drawn at random, which
referred it to the next node in turn, and one time in five that was the silent one. The rule that serves a client where it asks
needs a repeat on one connection, which sarama seldom makes. So the number of visits had no bound.

**Fix.** A client that names itself sarama is referred only in its first list of all topics, and when it is evicted. Otherwise it
is served where it asks. It can still draw the silent door for each of its two requests for metadata, and no more. Staged 55 times
after that, the longest pause was 3.7 s. franz-go, staged as often, never paused for over 1.6 s.

**Test.** `TestAClientThatAsksAtRandomIsNeverSentBackToANodeThatItCannotReach` in internal/core/kafka/broker. `TestSarama` is
unchanged.

**Cost.** sarama may move to another node at each refresh, as franz-go does.
