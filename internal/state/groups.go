package state

import (
	"bytes"
	"slices"

	"tideline/internal/wire"
)

// Bookmarks is a group's committed offsets, but for those in partitions that do not exist.
func (s *State) Bookmarks(name string) (bookmarks []wire.Bookmark) {
	if group := s.groups.get(name); group != nil {
		for _, bookmark := range group.Bookmarks {
			if bookmark.Partition < s.topic(bookmark.Topic).Partitions {
				bookmarks = append(bookmarks, bookmark)
			}
		}
	}
	return bookmarks
}

// Groups lists the consumer groups.
func (s *State) Groups() (views []wire.GroupView) {
	for slot := range s.groups.used {
		if group := s.groups.at(slot); group.name != "" {
			views = append(views, wire.GroupView{Name: group.name, Group: group.value})
		}
	}
	return views
}

func (s *State) changeGroup(change *wire.ChangeGroup) {
	group := s.groups.edit(change.Name)
	if change.Delete {
		s.groups.remove(change.Name)
		return
	}
	if len(change.Roster) > 0 {
		group.Roster = bytes.Clone(change.Roster) // Or it would keep its whole frame in memory.
	}
	if len(change.Bookmarks) > 0 {
		// The sort is stable, so of each partition's bookmarks the latest comes first.
		merged := slices.Concat(group.Bookmarks, change.Bookmarks)
		slices.Reverse(merged)
		slices.SortStableFunc(merged, wire.Bookmark.Compare)
		merged = slices.CompactFunc(merged, func(a, b wire.Bookmark) bool { return a.Compare(b) == 0 })
		group.Bookmarks = slices.DeleteFunc(merged, func(b wire.Bookmark) bool { return b.Offset < 0 })
	}
}

// Group decides a coordinator's request. What a group may do is for the coordinator to judge.
func (p *Planner) Group(request *wire.GroupRequest, hasRoom bool) Decision {
	switch err := wire.CheckName(request.Name); {
	case request.Term != p.term:
		return Decision{Result: wire.Result{Code: wire.NotLeader}}
	case err != nil:
		return Decision{Result: refusal(wire.Invalid, "group: %v", err)}
	case wire.EstimateSize(&request.ChangeGroup) > wire.MaxGroupBytes:
		return Decision{Result: refusal(wire.TooLarge, "a change to a group has at most %d bytes", wire.MaxGroupBytes)}
	case p.state.groups.count() >= wire.MaxGroups && p.state.groups.get(request.Name) == nil:
		return Decision{Result: refusal(wire.TooLarge, "there are %d groups, which is the limit", wire.MaxGroups)}
	case !hasRoom:
		return RefuseFull()
	}
	return Decision{Command: &request.ChangeGroup}
}
