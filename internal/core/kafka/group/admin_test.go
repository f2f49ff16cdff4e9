package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
)

func TestAGroupThatMovesBetweenTwoAnswersIsListedOnce(t *testing.T) {
	bug := knownbug.Expect(t, "K24")
	// Each broker is node 1 to itself. It answers after these nodes have had the group in turn.
	listedAfter := func(holders ...wire.NodeID) (listed int) {
		s := newSuccession("member")
		s.changeLeader()
		for _, holder := range holders {
			s.deal.Nodes, s.deal.Deals = []wire.NodeID{holder}, s.deal.Deals+1
			s.tick()
		}
		s.dealer.hasOrphans = false // The other broker is in touch.
		s.list(Call{Answer: func(response kmsg.Response) {
			answer := response.(*kmsg.ListGroupsResponse)
			if listed = len(answer.Groups); answer.ErrorCode != 0 {
				t.Fatalf("the listing got code %d", answer.ErrorCode)
			}
		}}, new(kmsg.ListGroupsRequest))
		return listed
	}
	if listed := listedAfter(1) + listedAfter(2); listed != 1 {
		t.Fatalf("a group at rest is listed %d times", listed)
	}
	if takerFirst, giverFirst := listedAfter(2)+listedAfter(1, 2), listedAfter(1)+listedAfter(2, 1); takerFirst != 1 || giverFirst != 1 {
		bug.Errorf("it is listed %d times if its next coordinator answers first, and %d if its former one does", takerFirst, giverFirst)
	}
}
