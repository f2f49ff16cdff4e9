package session

import (
	"slices"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// SetListener has the client told that listener's addresses in place of the nodes' own, unless it is nil. It comes before the first Submit.
func (s *Session) SetListener(listener *config.Listener) { s.listener = listener }

// readdressed copies what it changes, since the replica may keep a reply or send it to others too.
func readdressed(l *config.Listener, reply wire.Message) wire.Message {
	dialled := func(nodes []wire.Member) []wire.Member {
		return slices.DeleteFunc(l.Members(nodes), func(node wire.Member) bool { return node.Addr == "" })
	}
	switch reply := reply.(type) {
	case *wire.Result:
		if reply.LeaderAddr != "" {
			told := *reply
			told.LeaderAddr = l.Native.Of(told.Leader)
			return &told
		}
	case *wire.Pong:
		told := *reply
		told.LeaderAddr = l.Native.Of(told.Leader)
		return &told
	case *wire.Welcome:
		told := *reply
		told.Members, told.Relays, told.Layout.Edges = l.Members(told.Members), dialled(told.Relays), dialled(told.Layout.Edges)
		if len(told.Layout.Edges) == 0 {
			told.Layout.AllEdges = 0
		}
		return &told
	case *wire.Status:
		told := *reply
		told.Members, told.Relays = l.Members(told.Members), dialled(told.Relays)
		return &told
	case *wire.Catalog:
		told := *reply
		told.Members = l.Members(told.Members)
		return &told
	}
	return reply
}
