package timing

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// step is one term of the longest wait that promise 5 must allow for.
type step struct {
	what string
	time time.Duration
}

// worstCase lists what can happen between a majority's being connected and an append's being saved, if the faults stay as
// they are. The three have all just restarted. One outsider has a better log and never delivers it, and the other wins an
// election and then serves nobody. Sync is how long a write and its fsync take. No term depends on the load or on the
// size of the state: a snapshot travels during the waits.
func worstCase(t Timers, sync time.Duration) []step {
	const clientSearch = 100 * millisecond
	r := t.RoundTrip
	vote := sync + t.VoteResponseWait + 2*sync
	write := 3*r + sync // From a client to a relay, to the leader, to a majority, and back.
	return []step{
		{"the three hear each other (`PeerStatus`)", 2*t.PeerStatus + r},
		{"they wait for the silent (`Grace`)", t.Grace},
		{"they wait for the first outsider's better log (`BetterLogWait`)", t.BetterLogWait},
		{"it seems to be delivering that (`ExtraLogWait`)", t.ExtraLogWait},
		// Its pre-vote has run during the waits, and its requests for votes arrive as they end.
		{"the second outsider wins an election (`VoteResponseWait`)", vote - r*3/8},
		{"it serves nobody (`Patience`)", r/2 + t.Patience + 2*sync},
		// No rival is waited for. One outsider has had the wait for its log, and the other its turn.
		{"one of the three wins a pre-vote (`CampaignDelay`, `VoteResponseWait`)", t.CampaignDelay.Max + t.VoteResponseWait},
		{"and an election (`VoteResponseWait`)", vote},
		{"it levels the logs and commits its first frame", 2*r + sync},
		{"a new client, behind a relay, gets an ID and saves an append", clientSearch + 2*write},
	}
}

func total(steps []step) (sum time.Duration) {
	for _, s := range steps {
		sum += s.time
	}
	return sum
}

func TestTheWorstCaseFitsPromiseFive(t *testing.T) {
	for _, limit := range []struct{ roundTrip, sync, most time.Duration }{
		{65 * millisecond, 10 * millisecond, 4500 * millisecond},
		{30 * millisecond, 50 * millisecond, 5000 * millisecond},
		{150 * millisecond, 4 * millisecond, 5000 * millisecond},
	} {
		for roundTrip := time.Duration(0); roundTrip <= limit.roundTrip; roundTrip += millisecond {
			if sum := total(worstCase(For(roundTrip), limit.sync)); sum > limit.most {
				t.Errorf("with a round trip of %v and syncs of %v the worst case is %v, and may be %v",
					roundTrip, limit.sync, sum, limit.most)
			}
		}
	}
}

func TestABetterLogGetsItsWholeWaitUnlessSitesAreFarApart(t *testing.T) {
	for roundTrip := time.Duration(0); roundTrip <= 100*millisecond; roundTrip += millisecond {
		if timers := For(roundTrip); timers.Grace != 1200*millisecond || timers.BetterLogWait != 1200*millisecond {
			t.Fatalf("with a round trip of %v the waits are %v and %v", roundTrip, timers.Grace, timers.BetterLogWait)
		}
	}
}

func TestTheDocumentHasTheWorstCase(t *testing.T) {
	columns := [][]step{
		worstCase(For(millisecond), 2*millisecond),
		worstCase(For(10*millisecond), 10*millisecond),
		worstCase(For(30*millisecond), 20*millisecond),
		worstCase(For(80*millisecond), 2*millisecond),
		worstCase(For(150*millisecond), 2*millisecond),
	}
	var table strings.Builder
	for i, row := range columns[0] {
		fmt.Fprintf(&table, "| %s |", row.what)
		for _, column := range columns {
			fmt.Fprintf(&table, " %d |", column[i].time.Milliseconds())
		}
		table.WriteString("\n")
	}
	table.WriteString("| **in all** |")
	for _, column := range columns {
		fmt.Fprintf(&table, " **%d** |", total(column).Milliseconds())
	}
	document, err := os.ReadFile("../../../../docs/leadership.md")
	if err != nil || !strings.Contains(string(document), table.String()) {
		t.Errorf("docs/leadership.md must have these rows (%v):\n%s", err, &table)
	}
}
