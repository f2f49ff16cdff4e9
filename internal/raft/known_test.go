package raft

import (
	"testing"

	"tideline/internal/knownbug"
)

// 2 missed the commit, and its frames never arrive. The others cannot tell it from a broken replica with a frame that nobody else had.
func TestAHolderThatCannotDeliverInTimeLosesNothing(t *testing.T) {
	bug := knownbug.Expect(t, "L12")
	c := &cluster{t: t, forked: true}
	c.run(missedCommit)
	saved := c.committed[1]
	c.run("lose Loan; start 2; rollback 3; wait 2s; stand 3; wait 5s; stand 3; wait 200ms")
	if n3 := c.machine("3"); n3.Accepting() && !n3.log.Passes(saved.Mark()) {
		bug.Errorf("the others resumed without a committed frame while its holder was in touch")
	}
}
