package group

import (
	"bytes"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

const (
	minSession = time.Second
	maxSession = 30 * time.Minute
	// maxMembers bounds a group's members and invitations together.
	maxMembers = 4096
	// maxStrategies bounds the ways of assigning that one member offers. Clients offer up to four.
	maxStrategies = 16
	// firstGathering is how long an empty group waits for more members, so that those who start together need only one
	// generation. Applications written for Kafka, which waits 3 s, can hang without it.
	firstGathering = 50 * time.Millisecond
)

func (c *Coordinator) join(call Call, request *kmsg.JoinGroupRequest) {
	joiner := &member{
		id: request.MemberID, instance: protocol.Text(request.InstanceID), client: call.Client, host: call.Host,
		sessionTimeout:   time.Duration(request.SessionTimeoutMillis) * time.Millisecond,
		rebalanceTimeout: time.Duration(request.RebalanceTimeoutMillis) * time.Millisecond,
		strategies:       request.Protocols, heardAt: c.now, joining: &call,
		user: call.User, requestBytes: call.Bytes,
	}
	if joiner.rebalanceTimeout <= 0 {
		joiner.rebalanceTimeout = joiner.sessionTimeout
	}
	tooLong := func(offer kmsg.JoinGroupRequestProtocol) bool { return len(offer.Name) > wire.MaxNameBytes }
	if len(request.Protocols) > maxStrategies || slices.ContainsFunc(request.Protocols, tooLong) || len(request.ProtocolType) > wire.MaxNameBytes {
		refuseJoin(call, joiner.id, protocol.InconsistentGroupProtocol)
		return
	}
	g, code := c.findOrCreate(request.Group)
	if g != nil {
		code = g.admit(joiner, request)
	}
	if code != protocol.None {
		refuseJoin(call, joiner.id, code)
	}
}

// admit takes a member in, or back, unless it returns an error.
func (g *group) admit(joiner *member, request *kmsg.JoinGroupRequest) protocol.Code {
	c := g.coordinator
	known, code := g.identify(joiner.id, request.InstanceID)
	invitedAt := slices.IndexFunc(g.invited, func(i invitation) bool { return i.id == joiner.id })
	switch {
	case joiner.sessionTimeout < minSession || joiner.sessionTimeout > maxSession:
		return protocol.InvalidSessionTimeout
	case g.isReconciled && !g.isIdle():
		return protocol.InconsistentGroupProtocol
	case request.ProtocolType == "" || len(g.members) > 0 && request.ProtocolType != g.kind || len(g.commonStrategies(joiner, known)) == 0:
		return protocol.InconsistentGroupProtocol
	case g.offeredBytes(known)+joiner.offerBytes() > wire.MaxGroupBytes:
		return protocol.GroupMaxSizeReached // The log would refuse its roster.
	case invitedAt >= 0 && known == nil:
		g.invited = slices.Delete(g.invited, invitedAt, invitedAt+1)
	case joiner.id != "" && known == nil:
		return code
	case known == nil && len(g.members)+len(g.invited) >= maxMembers:
		return protocol.GroupMaxSizeReached
	case joiner.id == "":
		joiner.id = g.newMemberID(joiner.client)
		if request.Version >= 4 && joiner.instance == "" {
			// The client comes again with the ID, so one that gives up and retries leaves no ghost to be waited for.
			if !c.reserve(joiner.user, invitationBytes) {
				return protocol.GroupMaxSizeReached
			}
			g.invited = append(g.invited, invitation{joiner.id, c.now + joiner.sessionTimeout, joiner.user})
			return protocol.MemberIDRequired
		}
	}
	more := joiner.size()
	if known != nil && known.user == joiner.user {
		more = joiner.requestBytes - known.requestBytes
	}
	if !c.reserve(joiner.user, more) {
		return protocol.GroupMaxSizeReached
	}
	g.kind, g.isReconciled = request.ProtocolType, false
	if known == nil {
		g.members = append(g.members, joiner)
		g.rebalance()
	} else {
		g.readmit(known, joiner)
	}
	return protocol.None
}

// readmit puts a joiner in the place of the member that it was.
func (g *group) readmit(known, joiner *member) {
	// A member that only missed its answer gets it again. The one that assigns rejoins when it wants to assign anew.
	unchanged := known.id == joiner.id && slices.EqualFunc(known.strategies, joiner.strategies, sameOffer)
	repeated := unchanged && (g.phase == assigning || g.phase == stable && known != g.members[0])
	// But some clients also rejoin whenever their coordinator moves. Its SyncGroup will tell which this is.
	moved := unchanged && g.phase == stable && known.restored && g.isConsumer(known)
	// A restart makes a member forget a join that it owed, so this one stands for it.
	restarted := known.id != joiner.id && g.phase == stable && g.wantSameTopics(known, joiner) && !g.owesAJoin(known)
	if known.id == joiner.id {
		g.release(known, protocol.RebalanceInProgress)
	} else {
		g.release(known, protocol.FencedInstanceID)
	}
	joiner.assignment = known.assignment
	switch *known = *joiner; {
	case repeated:
		g.answerJoin(known)
	case moved:
		known.restored = true
		known.scrutiny = anyChange
		g.answerJoin(known)
	case restarted:
		known.scrutiny = newPartitions
		g.succeed(known)
	default:
		g.rebalance()
	}
}

func (g *group) wantSameTopics(a, b *member) bool {
	before, knownBefore := a.topics(g.strategy)
	after, knownAfter := b.topics(g.strategy)
	slices.Sort(before)
	slices.Sort(after)
	return knownBefore && knownAfter && slices.Equal(before, after)
}

// succeed gives an instance that has restarted its old assignment, and disturbs nobody else. It hears of its new ID
// only once the log has that, and with it every offset that it committed under the old one.
func (g *group) succeed(m *member) {
	call := m.joining
	g.saveRoster(func(code protocol.Code) {
		switch {
		case m.joining != call || g.phase != stable:
		case code == protocol.None:
			g.answerJoin(m)
		default:
			g.release(m, code)
		}
	})
}

func sameOffer(a, b kmsg.JoinGroupRequestProtocol) bool {
	return a.Name == b.Name && bytes.Equal(a.Metadata, b.Metadata)
}

// commonStrategies is those of the chooser's, in its order, that all members but one offer.
func (g *group) commonStrategies(chooser, but *member) (names []string) {
	for _, offer := range chooser.strategies {
		if offer.Name != "" && !slices.ContainsFunc(g.members, func(m *member) bool {
			_, offered := m.subscription(offer.Name)
			return !offered && m != but
		}) {
			names = append(names, offer.Name)
		}
	}
	return names
}

// electStrategy has each member vote for its favourite of those that all offer, as in Kafka. The first member breaks a tie.
func (g *group) electStrategy() (winner string) {
	candidates, votes := g.commonStrategies(g.members[0], nil), make(map[string]int)
	for _, m := range g.members {
		for _, offer := range m.strategies {
			if slices.Contains(candidates, offer.Name) {
				votes[offer.Name]++
				break
			}
		}
	}
	for _, name := range candidates {
		if votes[name] > votes[winner] {
			winner = name
		}
	}
	return winner
}

// rebalance has every member join again, and begins the next generation once all have.
func (g *group) rebalance() {
	if g.isReconciled {
		g.regroup()
		return
	}
	if c := g.coordinator; g.phase == empty {
		g.heldUntil, c.held = c.now+firstGathering, append(c.held, g)
	}
	if g.phase != gathering {
		g.enter(gathering)
		for _, m := range g.members {
			if m.syncing != nil {
				g.answerSync(m, protocol.RebalanceInProgress)
			}
		}
	}
	if g.heldUntil > 0 || slices.ContainsFunc(g.members, func(m *member) bool { return m.joining == nil }) {
		return
	}
	g.generation++
	if len(g.members) == 0 {
		g.phase, g.strategy, g.deadline = empty, "", g.coordinator.now+emptyLife
		g.saveRoster(func(protocol.Code) {}) // If this is lost, the next coordinator times the silent members out again.
		return
	}
	g.enter(assigning)
	g.strategy = g.electStrategy()
	for _, m := range g.members {
		m.assignment = nil
		g.answerJoin(m)
	}
}

func (g *group) enter(next phase) {
	g.phase, g.saving, g.deadline = next, false, g.coordinator.now
	for _, m := range g.members {
		g.deadline = max(g.deadline, g.coordinator.now+m.rebalanceTimeout)
	}
}

func (g *group) answerJoin(m *member) {
	call := m.joining
	m.joining, m.heardAt = nil, g.coordinator.now
	response := call.Body.ResponseKind().(*kmsg.JoinGroupResponse)
	response.Generation, response.ProtocolType, response.Protocol = int32(g.generation), new(g.kind), new(g.strategy)
	response.LeaderID, response.MemberID = g.members[0].id, m.id
	if m == g.members[0] {
		for _, each := range g.members {
			subscription, _ := each.subscription(g.strategy)
			response.Members = append(response.Members, kmsg.JoinGroupResponseMember{
				MemberID: each.id, InstanceID: protocol.Nullable(each.instance), ProtocolMetadata: subscription,
			})
		}
	}
	call.Answer(response)
}

func refuseJoin(call Call, id string, code protocol.Code) {
	response := call.Body.ResponseKind().(*kmsg.JoinGroupResponse)
	response.ErrorCode, response.MemberID = code, id
	call.Answer(response)
}

// wasInterrupted reports whether a SyncGroup may belong to a generation that an earlier coordinator began, and never logged. Its
// member need only join again. Told that it was unknown, franz-go would give up its partitions, and report an error.
func (c *Coordinator) wasInterrupted(request *kmsg.SyncGroupRequest) bool {
	loaded := 0
	if g := c.groups[request.Group]; g != nil {
		loaded = g.loadedGeneration
	}
	issue, firstHere := issueOf(request.MemberID), []uint64{uint64(c.term), c.tenures[wire.ShardOfGroup(request.Group)].Grant << grantShift}
	return int(request.Generation) > loaded && issue[0] != 0 && slices.Compare(issue, firstHere) < 0
}

func (c *Coordinator) sync(call Call, request *kmsg.SyncGroupRequest) {
	g, m, code := c.hear(request.Group, request.MemberID, request.InstanceID, request.Generation)
	if (code == protocol.UnknownMemberID || code == protocol.IllegalGeneration) && c.wasInterrupted(request) {
		code = protocol.RebalanceInProgress
	}
	differs := func(claimed *string, agreed string) bool { return claimed != nil && *claimed != agreed }
	if code == protocol.None && (differs(request.ProtocolType, g.kind) || differs(request.Protocol, g.strategy)) {
		code = protocol.InconsistentGroupProtocol
	}
	if code == protocol.None && g.phase == gathering {
		code = protocol.RebalanceInProgress
	}
	if code == protocol.None && g.phase == assigning && !c.reserve(call.User, call.Bytes) {
		code = protocol.GroupMaxSizeReached
	}
	if code != protocol.None {
		response := request.ResponseKind().(*kmsg.SyncGroupResponse)
		response.ErrorCode = code
		call.Answer(response)
		return
	}
	g.release(m, protocol.RebalanceInProgress)
	m.syncing = &call
	switch {
	case g.phase == stable && g.callsForRebalance(m, request.GroupAssignment):
		g.rebalance()
	case g.phase == stable:
		m.restored = false
		m.scrutiny = nothing
		g.answerSync(m, protocol.None)
	case m == g.members[0] && !g.saving:
		g.assign(request.GroupAssignment)
	}
}

// assign tells the members their assignments once the log has them. Every offset that the last generation was allowed
// to commit is then in the log too, so a partition's new owner starts where the old one stopped.
func (g *group) assign(assignments []kmsg.SyncGroupRequestGroupAssignment) {
	given := byMember(assignments)
	for _, m := range g.members {
		m.assignment = bytes.Clone(given[m.id]) // Or it would keep the whole request.
	}
	g.saving = true
	generation := g.generation
	g.saveRoster(func(code protocol.Code) {
		if g.coordinator.groups[g.name] != g || g.generation != generation || g.phase != assigning {
			return
		}
		if g.turnAway(code); code == protocol.None {
			g.phase = stable
		} else {
			g.rebalance()
		}
	})
}

func (g *group) answerSync(m *member, code protocol.Code) {
	call := m.syncing
	m.syncing, m.heardAt = nil, g.coordinator.now
	response := call.Body.ResponseKind().(*kmsg.SyncGroupResponse)
	if response.ErrorCode = code; code == protocol.None {
		response.ProtocolType, response.Protocol, response.MemberAssignment = new(g.kind), new(g.strategy), m.assignment
	}
	call.Answer(response)
}

func (c *Coordinator) heartbeat(call Call, request *kmsg.HeartbeatRequest) {
	response := request.ResponseKind().(*kmsg.HeartbeatResponse)
	g, _, code := c.hear(request.Group, request.MemberID, request.InstanceID, request.Generation)
	if response.ErrorCode = code; code == protocol.None && g.phase == gathering {
		response.ErrorCode = protocol.RebalanceInProgress
	}
	if c.mayHaveBeenReplaced(request.Group, request.MemberID) {
		response.ErrorCode = protocol.NotCoordinator
	}
	call.Answer(response)
}
