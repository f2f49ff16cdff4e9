# franz-go missed KIP-890, and stalled after an abort

**Current.** The refusal of too new an ApiVersions lists only ApiVersions itself, so every client asks again and learns the features.

2027-01-10. An independent test found that, on three idle replicas and two relays, a default franz-go producer's next transaction after an abort took 5 to 15 s.

**Cause.** franz-go opens with version 5, which is not served. The refusal must be in version 0, which has no place for features, but it listed every API.
franz-go takes such a list as the answer, so it never saw `transaction.version`, and kept one epoch for many transactions. It then met [the refusals that follow an abort](K10-a-batch-that-was-given-up.md),
each of which costs it a wait for fresh metadata.

| option | verdict |
| --- | --- |
| Serve version 5 | The fault would return with version 6. |
| **List only ApiVersions in the refusal, as Kafka does** | Chosen. It costs franz-go one more round trip on its first connection to a node. |

With the fix, twelve producers' second transactions took 2 to 6 ms.

**Test.** `TestAClientThatIsTooNewMustAskAgainAndSoLearnsTheFeatures`.

The same test saw default franz-go transactions pause for 9 to 25 s near restarts and overloads. One of those was traced to this fault. The others have not been traced.
