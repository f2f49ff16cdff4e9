package main

import (
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/net/socket"
)

// groupClient sends each request about a group to its coordinator, which it finds by trying the replicas in turn.
type groupClient struct {
	*target
	user         socket.Credentials
	lines        map[int]net.Conn // By the replica's place in the cluster.
	coordinators map[string]int
}

func (t *target) newGroupClient(user socket.Credentials) *groupClient {
	return &groupClient{t, user, make(map[int]net.Conn), make(map[string]int)}
}

func (g *groupClient) askAt(place int, request kmsg.Request) (commitCode int16) {
	if g.lines[place] == nil {
		g.lines[place] = g.dialKafkaAs(g.user, g.Nodes()[place])
	}
	if g.lines[place] == nil {
		time.Sleep(100 * time.Millisecond)
		return 0
	}
	return g.ask(g.lines[place], request)
}

func (g *groupClient) commit(request *kmsg.OffsetCommitRequest) {
	for range g.Nodes() {
		if g.askAt(g.coordinators[request.Group], request) != kerr.NotCoordinator.Code {
			return
		}
		g.coordinators[request.Group] = (g.coordinators[request.Group] + 1) % len(g.Nodes())
	}
}

func (g *groupClient) remove(groups ...string) {
	for place := range g.Nodes() {
		g.askAt(place, &kmsg.DeleteGroupsRequest{Groups: groups})
	}
}
