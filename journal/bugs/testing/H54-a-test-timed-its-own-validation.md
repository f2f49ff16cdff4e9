# H54: a test counted its own validation as a pause

2027-01-05

**How it showed.** The project's own tests found it. `TestHTTPKeepsThePromisesWhileLeadersAreKilled` failed under the race detector on a crowded machine, at `4da1907`. Appends resumed after 6.0 s, though a leader was elected within 0.1 s.

**Cause.** The test was wrong. Its client checks each accepted request against the OpenAPI description before the writer goes on, and the library checks base64 with a regular expression.
One entry in 500 has 200 KB. With the race detector and six clusters on 16 cores, checking such a request took 0.4 to 1.2 s, after the answer had arrived. The rest of the slow calls took about 0.1 to 0.2 s.
A starved test takes several times as long, and promise 5 is judged by the slowest writer.

**Fix.** The tests check base64 with a plain scan that accepts the same strings. Every request and response is still validated. No limit, workload or verdict has changed, and neither has the product.

**Tests.** `TestBase64IsNotCheckedByTheLibrarysRegularExpression` fails without the fix. It shows which check is in use, and times nothing. `TestBase64IsCheckedAsStrictlyAsByTheLibrary` shows that nothing was loosened.
The evidence that this shortens the pauses is [the runs under load](../../decisions/testing/fault-tests-in-a-row.md#two-http-tests-on-a-crowded-machine): 18 of 114 pauses were over 2 s without it, and none of 168 with it.
