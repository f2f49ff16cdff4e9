# H8b: Kafka clients with default settings miss promise 5

## A killed replica: fixed

**How it showed.** A default franz-go producer whose replica was killed just after a refresh of its metadata paused for 5 s and a commit.

**Cause.** It dials the same address until its metadata is 5 s old, and the watchdog ended with its replica.

**Fix.** If the replica had Kafka clients, its watchdog goes on forwarding new connections for 8 s, as it does in a freeze (`watchdog/outlive_linux.go`).
It ends sooner if no other replica answers, or if a replica that is starting asks for the port.

**Tests.** `TestDefaultFranzGoOutlastsADeathJustAfterARefresh`, and `TestAKilledReplicaGetsItsPortBackFromItsWatchdog`.

**Cost.** For up to 8 s after a kill, no other program can have the Kafka port. systemd and containers end the watchdog with the replica, and there
it is the restart that answers the client: the unit in deploy/ does that after 1 s.

**Review.** An independent review found that the watchdog ignored SIGTERM. systemd sends that to what is left of a unit, and waits for it to end, so each restart after a crash
would have come 8 s late. The signal now ends the forwarding (`TestAWatchdogThatIsToldToStopDoesNotHoldUpARestart`, which saw 8.0 s). That test sends the signal itself: systemd was not run.

## What no server can do

The figures are franz-go 1.22's defaults, from its `config.go`.

**A silent host.** The client writes a produce request to its broker, and waits for `ProduceRequestTimeout` and `RequestTimeoutOverhead`, which are 10 s each.
It sends that partition's batches nowhere else while one is in flight (`inflightOnSink` in `sink.go`), even if fresh metadata names another broker. So only a packet on
that connection can end the wait. Its other end is on the silent host. Another node could only forge that host's packets. To advertise an address
that is not the host's own moves the problem to whichever machine has it, unless that is the balancer. Java waits 30 s and librdkafka 60 in the same way, which
[was measured](../../decisions/kafka/kafka-default-clients.md). `TestDefaultFranzGoLeavesASilentHostWithoutABalancer` shows it.

**An address that refuses,** because the host is down or nothing of the replica is left on it. The client knows one address for the partition. It learns another only from
metadata or from that broker's answer, and a failed dial does not let it ask before `MetadataMinAge`, which is 5 s (`updateMetadataLoop`). If the last refresh was just
before the fault, no other node hears of the batch for 5 s, and the commit comes after that.

**An election of over 3 s.** A node that has heard no leader for 3 s cannot know whether an election is about to end or it is itself cut off from a majority that has long had one.
In the second case the client must be sent away at once, to have gone on within 5 s. Each error that sends it away makes it wait for metadata, as above. A leader hint would
not, but needs a later epoch than the client has, and the node knows of none. So the first case gets the same answer, and the same wait.

With the [advised settings](../../../docs/kafka.md#settings-for-the-promises), or the balancer for the first two, the tests require 5 s.

## The tail of the tests

The tests of `make clients` that freeze or deafen a door were repeated on four cores of a busy machine. These are the longest pauses, in seconds. The limit is 5, or 4.7 at a deaf door.

| | four clusters at once, 13 runs | twelve and other work, 10 runs |
| --- | --- | --- |
| Java, advised settings | 1.7 | 1.8 |
| librdkafka, advised settings | 4.0 | 2.9 |
| kafkajs, advised settings | 2.8 | **22.7, and four runs failed** |
| Java and librdkafka, defaults, frozen replica | 2.5 | 2.8 |

In the runs that failed, kafkajs was mostly slow with no fault too, by up to 10 s. An independent review found why starvation snowballed. The example sent its whole backlog at once, and kafkajs
groups a send's messages in quadratic time, anew for each try: 0.01 s of a processor for 2,000, 0.5 s for 13,000 and 7.5 s for 26,000. So each pause made the next send larger and far slower. With the client
starved on purpose, one try spent 17 s in that function. An example that sent at most 2,000 at once was tried, and under the same load the longest was 0.9 s. In that trial the old example passed five runs and
the new one four. Twelve more of each, side by side on four crowded cores, had four failures and pauses of up to 40 s before, and two failures and up to 6.3 s after. So that was no cure, and since it changed a fault test's workload it was undone. The test needs a machine that is not crowded, which is why `make test` runs it apart.

`TestClientPython` failed once at a load average near 150, and its output was lost. It then passed 147 times on four crowded cores, with pauses of up to 4.0 s. librdkafka's own log of two pauses of 3 s showed three waits in a row,
each for a timer that ticks once a second: 1 to 2 s to time out the request, up to 1 s until metadata named another broker, and up to 1 s more because it then left the partition without a broker and asked again.
That leaves a second to spare, which may be what the failure lacked. Java, kafkajs and the tools of Kafka each failed in two runs of all the clients on those same starved cores, where they took three to five minutes.

## The balancer is shipped

2027-01-10. The cure for a silent host was a file to copy and edit, with three more settings in each node's config, so no install by the chart or the compose file had it.

| option | why or why not |
| --- | --- |
| A copy of the file in the chart, and one in the compose file | Three copies of the rules, and the nodes' addresses and certificates would still be left to the operator. |
| HAProxy beside each replica, in its pod | It falls silent with the host. |
| **`init --balancer` writes the file with the configs** | One template. `deploy/haproxy.cfg` is its output, which a test compares, so the real clients' tests run what is shipped. |

In containers HAProxy follows DNS. Elsewhere it does not, since its resolver reads neither `/etc/hosts` nor the search domains.
`deploy/check` gives both files to `haproxy -c`, and compares the chart's ports. Neither has been run on Docker or Kubernetes.
A balancer's own dead host is as silent as a replica's, so the chart prefers hosts that have no replica.
