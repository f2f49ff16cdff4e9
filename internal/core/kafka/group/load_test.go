package group

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestTheCoordinatorLoadsEveryPageOfOneTerm(t *testing.T) {
	for secondPageTerm, wanted := range map[wire.Term]int{3: 2, 5: 0} {
		c := NewCoordinator(1)
		c.Tick(0)
		for requests := c.Flush(); len(requests) > 0; requests = c.Flush() {
			switch request := requests[len(requests)-1].(type) {
			case *wire.Ping:
				c.FromReplica(0, &wire.Pong{ID: request.ID, Term: 3, Leader: 1})
			case *wire.ShardsRequest:
				c.FromReplica(0, &wire.Result{ID: request.ID, Index: 1})
			case *wire.CatalogRequest:
				page := &wire.Catalog{ID: request.ID, Term: 3, Leader: 1, Groups: []wire.GroupView{{Name: "first"}}, Next: 7}
				if request.From == 7 {
					page.Term, page.Groups, page.Next = secondPageTerm, []wire.GroupView{{Name: "second"}}, 0
				}
				c.FromReplica(0, page)
			}
		}
		if len(c.groups) != wanted {
			t.Errorf("with pages from terms 3 and %d, it loaded %d groups", secondPageTerm, len(c.groups))
		}
	}
}
