package replica

import (
	"cmp"
	"maps"
	"slices"

	"tideline/internal/core/state/fences"
	"tideline/internal/core/wire"
)

// news is what the watching sessions were last told.
type news struct {
	term   wire.Term
	leader wire.NodeID
	lossy  bool
}

func (r *Replica) pong(connection Connection, id wire.RequestID) {
	r.send(connection, r.pongFor(connection, id))
}

func (r *Replica) pongFor(connection Connection, id wire.RequestID) *wire.Pong {
	r.sessions[connection].toldFounding = r.node.Founding()
	leader := r.leader()
	if r.node.UnheardByLeader() {
		leader = wire.Member{} // A client takes the name of a leader to mean that writes can be sent here.
	}
	wait, _ := r.node.Wait()
	return &wire.Pong{
		ID: id, Term: r.node.Term(), Leader: leader.ID, LeaderAddr: leader.Addr, WriteLatency: r.router.writeLatency(),
		Founding: r.node.Founding(),
		Wait:     wait,
		Lossy:    r.node.LosesPackets(),
		Saving:   r.router.writes.latency.savedLately(r.now),
		Forwards: r.router.proxying.hasUpstream && !r.node.UnheardByLeader(), UseProxy: r.router.wantsProxies(),
		Reading: r.node.Standing() == wire.Proven || r.edges.own != nil && r.edges.own.Ready(),
		Behind:  r.behind(), Stalled: r.node.Stalled(),
		Crowded: r.crowded(r.sessions[connection]), Clock: r.feed.Clock(),
		FalseProof: id != 0 && r.sessions[connection].showedFalseProof,
	}
}

// announceLeader tells writers as soon as this node can take their writes again, which spares them the wait for a ping.
// It also tells them when they should leave because it is losing packets.
func (r *Replica) announceLeader() {
	latest := news{r.node.Term(), r.node.Leader(), r.node.LosesPackets()}
	changed := latest != r.announced
	r.announced = latest
	if !changed || latest.leader == 0 {
		return
	}
	for _, connection := range slices.Sorted(maps.Keys(r.sessions)) {
		if s := r.sessions[connection]; s.watching && !s.rejected {
			r.pong(connection, 0)
		}
	}
}

// exposures are those of the sessions that have changed topics.
type exposures struct {
	bySession map[Connection]*fences.Exposure
	checked   wire.LogID
}

func (e *exposures) add(connection Connection, request *wire.TopicRequest) {
	if exposure := cmp.Or(e.bySession[connection], new(fences.Exposure)); exposure.Add(request) {
		e.bySession[connection] = exposure
	}
}

// announceRivals lets a door end a connection before a trim is refused on it. The leader says nothing, since it is Kafka's
// controller: its clients' creations and deletions would race with the end of their connections.
func (r *Replica) announceRivals() {
	e := &r.exposures
	if len(e.bySession) == 0 || r.node.Role() == wire.Leader || r.state.IsLent() || r.state.Precedents.Last() == e.checked {
		return
	}
	e.checked = r.state.Precedents.Last()
	for _, connection := range slices.Sorted(maps.Keys(e.bySession)) {
		if e.bySession[connection].IsOvertakenIn(&r.state.Precedents) {
			delete(e.bySession, connection)
			pong := r.pongFor(connection, 0)
			pong.Overtaken = true
			r.send(connection, pong)
		}
	}
}

// announceFounding is for a client that called before this node knew which log it has. It must know before it believes a reply.
func (r *Replica) announceFounding(s *session, connection Connection, reply wire.Message) {
	if s.toldFounding != r.node.Founding() && tellsOfCommit(reply) {
		r.pong(connection, 0)
	}
}

// behind includes a gap, since a replica that has leapt to the live tail has left its readers on the far side of one.
func (r *Replica) behind() bool {
	return r.node.Behind() || r.now < r.behindUntil || r.upkeep.HasGap()
}

// announceLag sends readers elsewhere while what they lack may still be in other replicas' caches.
func (r *Replica) announceLag() {
	if r.node.Behind() { // A slow disk takes frames in fits, and readers must not come back between those.
		r.behindUntil = r.now + 3*r.config.Timing.ElectionTimeout
	} else if !r.behind() {
		r.lagAnnounceAt = 0 // Any who come now must be told of the next lag at once.
	}
	if r.now < r.lagAnnounceAt || !r.behind() || r.feed.Readers() == 0 {
		return
	}
	r.lagAnnounceAt = r.now + 10*r.config.Timing.ElectionTimeout
	for _, connection := range slices.Sorted(maps.Keys(r.sessions)) {
		if s := r.sessions[connection]; s.reader.Reading() && !s.rejected {
			r.pong(connection, 0)
		}
	}
}
