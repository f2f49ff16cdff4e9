# adopter-10: three small false reports

2027-01-09. Fixed. An independent test that played an adopter's first week saw the first two, and suspected the third by reading.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| A sound gateway or edge was `lost`, with 0 entries. | It keeps no log, so its disk is always empty. | `status` prints `-` for both. It exports no standing, and the live page never calls it "waiting to be rebuilt". | `TestStatusJudgesNoDiskOfANodeThatKeepsNoLog`. The metric and the page have none. |
| `append --if-next-offset` did not say that its lines were repeats. | That path ignored `Receipt.Repeat`. | It prints the same line as the other. | `TestAppendTakesInputAsPeopleSendIt` |
| `TidelineOneFailureFromStopping` stayed quiet with two of three voters and a learner. | A learner is proven before it is promoted, and can stay one while a voter is down. | The rule leaves out learners, as it did relays. | A story in `deploy/alerts_test.yml` |

JSON still gives such a node as `lost` with 0, since its three standings are a published list. The manual says so.

The same test found that an edge, which "needs no disk", took 194 MB. It still does, for three empty segments. The help no longer says that, and the manual gives the size.
