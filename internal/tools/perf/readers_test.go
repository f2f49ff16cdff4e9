package perf_test

import (
	"fmt"
	"strings"
	"testing"
)

// The load is light, so a slow node still keeps up with the log, and has no reason to send its readers away.
func TestReadersLeaveASlowNodeWithinASecond(t *testing.T) {
	t.Parallel()
	const steady = "seconds = 4\nwarmup_seconds = 1\n[streams]\ncount = 10\n[[producers]]\ncount = 10\nrate = 1000\n" +
		"[[consumers]]\ncount = 200\nstreams = 1\n[[faults]]\nat_s = 1\ntarget = 'follower'\n"
	healthy := passes(t, options(t, parse(t, steady+"do = 'slow_network'\ndelay_ms = 0.01"), 0, "rack"))
	for _, fault := range []string{
		"do = 'slow_network'\ndelay_ms = 100",
		"do = 'slow_network'\nmbit_s = 20",
		"do = 'slow_cpu'\ncpu_percent = 10",
	} {
		t.Run(fault, func(t *testing.T) {
			result := passes(t, options(t, parse(t, steady+fault), 0, "rack"))
			within(t, "the deliveries' p99", result.Faults[0].SlowDeliveryP99, 0, healthy.Deliveries.P99*1.5+oneMoreSync)
		})
	}
}

func TestAReaderOfEverythingKeepsUpWhereOneConnectionCannotCarryTheLog(t *testing.T) {
	t.Parallel()
	const ledger = "seconds = 2\nwarmup_seconds = 2\n[[producers]]\ncount = 20\nrate = 3000\nsizes = [[10000, 1]]\n" +
		"[[consumers]]\ncount = 1\nstreams = 'all'\n"
	result := passes(t, options(t, parse(t, ledger), 0, "rack", "network.connection_mb_s=24"))
	within(t, "the deliveries' p99", result.Deliveries.P99, 0, result.Appends.P99+100)
}

// A relay that is late after an election, or that follows a replica which is itself catching up, falls out of every cache
// at Harrowgate's rate. This load is light, so the test looks at the causes.
func TestRelaysFollowAnElectionAtOnceAndAvoidAReplicaThatHasJustReturned(t *testing.T) {
	t.Parallel()
	// The winner may happen to supply no relay, so there are several elections.
	leavers := 0
	for seed := range uint64(4) {
		leavers += freezeLeaderOfRelays(t, seed+1)
	}
	if leavers == 0 {
		t.Error("no relay was copying from a replica that won an election")
	}
}

// freezeLeaderOfRelays returns how many relays had to leave the new leader.
func freezeLeaderOfRelays(t *testing.T, seed uint64) (leavers int) {
	const freeze = "seconds = 4\nwarmup_seconds = 1\n[[producers]]\ncount = 40\nrate = 1000\n" +
		"[[faults]]\nat_s = 1\nfor_s = 2\ndo = 'pause'\ntarget = 'leader'\n"
	var notices strings.Builder
	run := options(t, parse(t, freeze), 8, "rack")
	run.Notices, run.Seed = &notices, seed
	frozen := fmt.Sprint(passes(t, run).Faults[0].Replicas[0])

	var electedAt, returnedAt float64
	sources, mustLeave := make(map[string]string), make(map[string]bool)
	for line := range strings.Lines(notices.String()) {
		var at float64
		var node string
		fmt.Sscanf(line, "%f s node %s", &at, &node)
		node = strings.TrimSuffix(node, ":")
		switch _, source, copies := strings.Cut(strings.TrimSpace(line), "copying the log from node "); {
		case strings.Contains(line, "leading term") && at > 1:
			electedAt = at
			for relay, source := range sources {
				if source == node {
					mustLeave[relay] = true
					leavers++
				}
			}
		case copies:
			if sources[node] = source; mustLeave[node] {
				delete(mustLeave, node)
				within(t, "the seconds until a relay leaves the new leader", at-electedAt, 0, 0.005)
			}
			if source == frozen && returnedAt > 0 && at < returnedAt+0.5 {
				t.Errorf("the replica returned at %.3f s, and then: %s", returnedAt, line)
			}
		case node == frozen && electedAt > 0 && returnedAt == 0:
			returnedAt = at
		}
	}
	if returnedAt == 0 || len(mustLeave) > 0 {
		t.Fatalf("there was no election and return, or relays %v stayed with the leader:\n%s", mustLeave, notices.String())
	}
	return leavers
}

func TestAGatewayTakesInLittleMoreThanItsOwnClientsWrites(t *testing.T) {
	t.Parallel()
	const steady = "seconds = 1\nwarmup_seconds = 1\n[[producers]]\ncount = 100\nrate = 1000\nsizes = [[10000, 1]]\n"
	run := options(t, parse(t, steady), 1, "rack")
	run.Gateways = 4
	nodes := passes(t, run).Simulated.Nodes
	relay := nodes[5]
	for _, gateway := range nodes[6:] {
		within(t, "what "+gateway.Machine+" takes in, beside a relay", gateway.InMBPerS/relay.InMBPerS, 0.01, 0.4)
	}
}
