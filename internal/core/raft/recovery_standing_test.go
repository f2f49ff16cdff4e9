package raft

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// 1 leads as the only holder of some frames, and delivers nothing. 2 has a better log than 3 and 4, and stands in vain for as
// long as 3 trusts 1. When that ends, 3 must still wait for 2 before it settles for 4.
func TestABetterLogKeepsItsTurnWhileASoleHolderLeads(t *testing.T) {
	c := &cluster{t: t}
	for _, command := range [][]string{{"cluster", "5"}, {"elect", "1"}, {"wait", "5s"}, {"partition", "1", "2"}, {"propose", "1"},
		{"lose", "Replicate"}, {"heal"}, {"wait", "150ms"}} {
		c.command(command[0], command[1:])
		c.settle()
	}
	voter, better, worse := c.machine("3"), c.machine("2").log.logSummary(), c.machine("4").log.logSummary()
	voter.quorateSince, voter.stalledSince, voter.bet.comparedAt = 0, 0, time.Second
	voter.Roster.find(1).neededAt, voter.Roster.find(1).deliveredAt = time.Second, 0
	voter.Roster.find(1).awaitedAt, voter.Roster.find(2).awaitedAt = time.Second, time.Second

	request := &wire.VoteRequest{Term: voter.Term() + 1, LogSummary: better, Trial: true}
	if !voter.judge.defendsLeader(request) || voter.bet.waitEnd(4, &worse) > voter.now {
		t.Fatal("the voter should trust its leader, and have waited long enough")
	}
	voter.elector.receiveRequest(voter.Roster.find(2), request)
	if left := voter.bet.waitEnd(4, &worse) - voter.now; left < voter.timers.LateLogWait {
		t.Errorf("the better log has %v left of its turn", left)
	}
}
