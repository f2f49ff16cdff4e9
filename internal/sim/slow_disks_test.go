package sim_test

import (
	"strings"
	"testing"

	"tideline/internal/sim/plan"
	"tideline/internal/sim/sweep"
)

// The disks could save far more than is offered. Their delay once held the client's window at its least.
func TestANewAppendDoesNotWaitLongBehindItsClientsBacklog(t *testing.T) {
	t.Parallel()
	written, err := plan.Parse(`
set as in production
set writers 0
set readers 0
set producers 1
set entries-a-second 200
set entries-per-append 1
set entry-bytes 1000
expect 1 appends
slow the disk of all by 300ms
wait 6s
expect 100 percent of appends to take at most 5s`)
	if err != nil {
		t.Fatal(err)
	}
	options := sweep.Options{Last: 1, Plan: written.WithSeed, Workers: 1}
	if testing.Short() {
		options.Last = 0
	}
	mustPass(t, options)
}

// commitsOutlastProxies makes each commit take longer than the five seconds within which a proxy must answer.
const commitsOutlastProxies = `
set as in production
set writers 0
set readers 0
set producers 5
set entries-a-second 50
set entries-per-append 1
set entry-bytes 1000
wait 1s
slow the disk of all by 1500ms
wait 20s
`

// The client once went from proxy to proxy for ever, and each gave its write up just before it was saved.
func TestAnAppendIsSavedThoughEveryCommitOutlastsAProxysPatience(t *testing.T) {
	t.Parallel()
	written, err := plan.Parse(commitsOutlastProxies + "expect an append within 60s")
	if err != nil {
		t.Fatal(err)
	}
	options := sweep.Options{Last: 2, Plan: written.WithSeed, Workers: 1}
	if testing.Short() {
		options.Last = 0
	}
	mustPass(t, options)
}

func mustPassSeeds(t *testing.T, last uint64, script string) {
	t.Helper()
	written, err := plan.Parse(script)
	if err != nil {
		t.Fatal(err)
	}
	if testing.Short() {
		last = 0
	}
	mustPass(t, sweep.Options{Last: last, Plan: written.WithSeed, Workers: 1})
}

// Only the leader waits for such a commit, and this client cannot reach it.
func TestAClientThatReachesOnlyProxiesOutlastsSlowCommits(t *testing.T) {
	t.Parallel()
	mustPassSeeds(t, 1, commitsOutlastProxies+"cut leader from clients\nexpect an append within 60s")
}

// behindARelay is commitsOutlastProxies, for clients that reach only a relay or a gateway.
func behindARelay(setting, syncTime string) string {
	return strings.NewReplacer(
		"wait 1s", setting+"\nwait 3s\nrescue a majority without leader behind relays",
		"all by 1500ms", "1,2,3,4,5 by "+syncTime,
	).Replace(commitsOutlastProxies) + "expect an append within 60s"
}

// A relay's own disk is quick, and a gateway has no state, so the replicas must answer the retries that they forward.
func TestAClientThatReachesOnlyARelayOutlastsSlowCommits(t *testing.T) {
	t.Parallel()
	mustPassSeeds(t, 1, behindARelay("set relays 1", "1500ms"))
	mustPassSeeds(t, 1, behindARelay("set gateway true", "1500ms"))
}

// The relay gives the request for an ID up. The follower that it went through does not, and once passed every ID on in vain.
func TestAClientGetsAnIDThroughARelayThatGivesUpBeforeItsUpstream(t *testing.T) {
	t.Parallel()
	mustPassSeeds(t, 5, behindARelay("set relays 1", "350ms"))
}

// A vote takes longer to save than candidates are spaced apart, so each once undid the election of the one before.
func TestALeaderIsElectedOnVerySlowDisks(t *testing.T) {
	t.Parallel()
	mustPassSeeds(t, 5, `
set append-pause 10ms
expect 20 appends
expect all to be proven
slow the disk of all by 800ms
cut leader from others
expect a new leader within 15s`)
}

// The quick replica that has no seat of its own must not make the slow majority's leaders seem stuck.
func TestMembersChangeThoughEveryCommitThenNeedsASlowDisk(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"remove 3", "crash 3\nwait 3s\nreplace 3"} {
		mustPassSeeds(t, 5, `
set replicas 3
set append-pause 200ms
expect 20 appends
expect all to be proven
hand over to 2
slow the disk of 1 by 300ms
wait 5s
`+change+`
wait 40s
expect 5 appends`)
	}
}
