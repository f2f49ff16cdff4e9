package feed

import (
	"fmt"
	"slices"

	"tideline/internal/wire"
)

// Catalog answers a CatalogRequest.
func (f *Feed) Catalog(reader *Reader, cluster wire.ClusterID, self wire.NodeID, request *wire.CatalogRequest) {
	if len(request.Topics) > wire.MaxCatalogTopics {
		reader.send(&wire.Result{ID: request.ID, Code: wire.TooLarge,
			Detail: fmt.Sprintf("a request names at most %d topics", wire.MaxCatalogTopics)})
		return
	}
	f.whenCurrent(request.Linearizable, func(refusal *wire.Result) {
		if refusal != nil {
			refusal.ID = request.ID
			reader.send(refusal)
			return
		}
		catalog := &wire.Catalog{
			ID: request.ID, Cluster: cluster, Term: f.node.Term(), Leader: f.node.Leader(),
			Members: f.node.Log().Membership().Members, Alive: append(f.node.InTouch(), self), Readers: f.node.Readers(),
			Trimmed: f.state.Deleted > 0, Listing: request.ListTopics || request.ListStreams,
		}
		catalog.Members = slices.Concat(catalog.Members, f.node.Relays())
		for _, relay := range f.node.Relays() {
			catalog.Alive = append(catalog.Alive, relay.ID)
		}
		if request.ListTopics {
			catalog.Topics, catalog.Next = f.state.ListTopics(request.From)
		} else if request.ListStreams {
			catalog.Topics = f.state.SampleStreams()
		} else {
			catalog.Topics = f.state.Topics(request.Topics)
		}
		if request.ListGroups {
			catalog.Groups = f.state.Groups()
		} else if request.Group != "" {
			catalog.Groups = []wire.GroupView{{Name: request.Group, Group: wire.Group{Bookmarks: f.state.Bookmarks(request.Group)}}}
		}
		reader.send(catalog)
	})
}
