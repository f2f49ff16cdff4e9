package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// A group with the consumer protocol of KIP-848 has no rounds. The coordinator works out a target for each member, and moves the member
// towards it at its heartbeats: first it gives up what is meant for others, and then it gains what nobody holds any longer.
//
// As in a classic group, a member hears of a change only once the log has a roster with it. So no partition ever has two holders, whichever
// coordinator is asked, and a new holder finds every offset that the old one was allowed to commit.

// DefaultConsumerSession is Kafka's group.consumer.session.timeout.ms.
const DefaultConsumerSession = 45 * time.Second

const (
	// A member is asked for so many heartbeats in a session, and for one every hurriedHeartbeat while it is short of its target.
	heartbeatsPerSession = 30
	hurriedHeartbeat     = 100 * time.Millisecond

	joins, leavesForAWhile = 0, -2 // What a heartbeat's epoch can mean. Any other that is negative leaves for good.
)

// reconciliation is a KIP-848 group's state beyond its roster.
type reconciliation struct {
	// held is the partitions that some member has, or is giving up. It is nil when the members' targets are out of date.
	held     map[partition]bool
	assignAt time.Duration

	version, savedVersion int // They count changes to the roster.
	isSaving              bool
	waiting               []heldAnswer
}

// heldAnswer is a response that tells of a version which the log may not have yet.
type heldAnswer struct {
	call     Call
	response kmsg.Response
	version  int
}

func refuseHeartbeat(call Call, code protocol.Code, detail string) {
	response := call.Body.ResponseKind().(*kmsg.ConsumerGroupHeartbeatResponse)
	response.ErrorCode, response.ErrorMessage = code, protocol.Nullable(detail)
	call.Answer(response)
}

func (c *Coordinator) consumerHeartbeat(call Call, request *protocol.ResolvedHeartbeat) {
	if assignor := protocol.Text(request.ServerAssignor); assignor != "" && assignor != uniformAssignor && assignor != rangeAssignor {
		refuseHeartbeat(call, protocol.UnsupportedAssignor, "the assignors are uniform and range")
		return
	}
	if c.mayHaveBeenReplaced(request.Group, request.MemberID) {
		refuseHeartbeat(call, protocol.NotCoordinator, "")
		return
	}
	g, code := c.find(request.Group, protocol.UnknownMemberID)
	if request.MemberEpoch == joins {
		g, code = c.findOrCreate(request.Group)
	}
	if g != nil && !g.isReconciled && request.MemberEpoch == joins && !g.isIdle() {
		refuseHeartbeat(call, protocol.GroupIDNotFound, "this group has members with the classic protocol: stop them all first")
		return
	}
	var m *member
	if g != nil {
		m, code = g.findConsumer(request)
	}
	if m != nil && request.MemberEpoch >= joins {
		code = g.admitConsumer(m, call, request)
	}
	if code != protocol.None {
		refuseHeartbeat(call, code, "")
		return
	}
	m.heardAt, m.unheard = c.now, false
	response := request.ResponseKind().(*kmsg.ConsumerGroupHeartbeatResponse)
	// From version 1 a member chooses its ID, and need not be told it. librdkafka reads past its end, into an epoch of 2^24 or more.
	if request.Version == 0 || request.MemberID != m.id {
		response.MemberID = new(m.id)
	}
	if response.MemberEpoch = request.MemberEpoch; request.MemberEpoch < joins {
		g.letGo(m, request.MemberEpoch)
	} else {
		// One that has missed an answer is only told that again, so it sees each of its assignments before the next.
		if request.MemberEpoch == joins || request.MemberEpoch == m.epoch {
			g.reconcile(m, request.Topics)
		}
		g.instruct(m, response)
	}
	g.answerOnceSaved(heldAnswer{call, &protocol.HeartbeatAnswer{ConsumerGroupHeartbeatResponse: response, Subscription: m.Subscription}, m.changedAt})
}

// findConsumer returns the member that a heartbeat speaks for. For a newcomer it is one that has no epoch and is not yet in the group.
func (g *group) findConsumer(request *protocol.ResolvedHeartbeat) (*member, protocol.Code) {
	var m *member
	for _, each := range g.members {
		if each.instance != "" && each.instance == protocol.Text(request.InstanceID) || m == nil && each.id == request.MemberID {
			m = each
		}
	}
	switch isJoin := request.MemberEpoch == joins; {
	case m == nil && isJoin:
		return &member{consumer: new(consumer), instance: protocol.Text(request.InstanceID)}, protocol.None
	case m == nil || !g.isReconciled:
		return nil, protocol.UnknownMemberID
	case m.id != request.MemberID && !isJoin:
		return nil, protocol.FencedInstanceID
	case m.id != request.MemberID && (!m.away || slices.ContainsFunc(g.members, func(other *member) bool { return other.id == request.MemberID })):
		return nil, protocol.UnreleasedInstanceID
	case request.MemberEpoch > m.epoch || m.away && request.MemberEpoch > joins:
		return nil, protocol.FencedMemberEpoch
	}
	return m, protocol.None
}

// admitConsumer takes in what a heartbeat says of its member, unless that would pass a limit.
func (g *group) admitConsumer(m *member, call Call, request *protocol.ResolvedHeartbeat) protocol.Code {
	c, subscription, matches := g.coordinator, m.Subscription, m.matches
	if request.MemberEpoch == joins || request.SubscribedTopicNames != nil {
		subscription.Names = request.SubscribedTopicNames
	}
	if request.MemberEpoch == joins || request.SubscribedTopicRegex != nil {
		subscription.Pattern = protocol.Text(request.SubscribedTopicRegex)
	}
	if request.Matches != nil && request.Of.Equals(subscription) { // A new connection may have known only a part of it.
		matches = request.Matches
	}
	assignor := cmp.Or(protocol.Text(request.ServerAssignor), m.assignor)
	if request.MemberEpoch != joins && subscription.Equals(m.Subscription) && slices.Equal(matches, m.matches) && assignor == m.assignor {
		return protocol.None
	}
	bytes, partitions := subscriptionBytes(subscription, matches)+len(call.Client), 0
	for _, topic := range matches {
		partitions += int(topic.Partitions)
	}
	more := memberBytes + bytes + partitionBytes*partitions/(len(g.members)+1)
	if m.epoch != 0 && m.user == call.User {
		more -= m.size()
	}
	isTooLarge := partitions > wire.MaxGroupOffsets || g.offeredBytes(m)+bytes > wire.MaxGroupBytes/2
	if isTooLarge || m.epoch == 0 && len(g.members) >= maxMembers || !c.reserve(call.User, more) {
		return protocol.GroupMaxSizeReached
	}
	m.setMatches(matches)
	m.Subscription, m.assignor, m.user, m.requestBytes = subscription, assignor, call.User, bytes
	if request.MemberEpoch == joins {
		g.enrol(m, call, request)
	}
	g.held = nil
	g.noteChange(m)
	return protocol.None
}

// enrol begins a member afresh. One that joins again has dropped all that it had, but is given back what is still meant for it.
func (g *group) enrol(m *member, call Call, request *protocol.ResolvedHeartbeat) {
	if m.epoch == 0 {
		g.members = append(g.members, m)
	}
	if m.id = request.MemberID; m.id == "" {
		m.id = g.newMemberID(call.Client)
	}
	g.isReconciled, g.kind, g.phase = true, "consumer", stable
	m.client, m.host, m.rack, m.away = call.Client, call.Host, protocol.Text(request.RackID), false
	m.sessionTimeout = g.coordinator.ConsumerSession
	m.rebalanceTimeout = max(time.Duration(request.RebalanceTimeoutMillis)*time.Millisecond, minSession)
	g.finishRevoking(m)
}

func (g *group) noteChange(m *member) {
	g.version++
	m.changedAt = g.version
}

func (g *group) raiseEpoch(m *member) {
	g.generation++
	m.epoch = int32(g.generation)
	g.noteChange(m)
}

func (g *group) finishRevoking(m *member) {
	for _, p := range m.revoking {
		delete(g.held, p)
	}
	g.raiseEpoch(m)
	m.revoking, m.unfencedFrom = nil, m.epoch
}

func (g *group) letGo(m *member, epoch int32) {
	if epoch == leavesForAWhile && m.instance != "" {
		m.away = true
		g.finishRevoking(m)
		return
	}
	g.noteChange(m)
	g.dismiss(protocol.UnknownMemberID, func(other *member) bool { return other == m })
}

// regroup follows the removal of members.
func (g *group) regroup() {
	if g.held = nil; len(g.members) == 0 {
		g.phase, g.deadline = empty, g.coordinator.now+emptyLife
	}
	g.version++
	g.saveChanges()
}

// reconcile takes a member one step towards its target, given what it says that it owns.
func (g *group) reconcile(m *member, owned []kmsg.ConsumerGroupHeartbeatRequestTopic) {
	if len(m.revoking) > 0 && m.hasRevoked(owned) {
		g.finishRevoking(m)
	}
	if g.retarget(); g.held == nil || len(m.revoking) > 0 || m.isSettled() {
		return
	}
	var next, surplus []partition
	for _, p := range m.assigned {
		if has(m.target, p) {
			next = append(next, p)
		} else {
			surplus = append(surplus, p)
		}
	}
	if len(surplus) > 0 {
		m.assigned, m.revoking, m.revokeBy = next, surplus, g.coordinator.now+m.rebalanceTimeout
		if g.noteChange(m); m.hasRevoked(owned) { // It never began on them, so it will have no change to report.
			g.finishRevoking(m)
		}
		return
	}
	for _, p := range m.target {
		if !g.held[p] {
			next, g.held[p] = append(next, p), true
		}
	}
	if len(next) > len(m.assigned) {
		m.assigned = slices.SortedFunc(slices.Values(next), partition.compare)
		g.raiseEpoch(m)
	}
}

// retarget brings the targets up to date, unless that would take more than a small share of the coordinator's time.
func (g *group) retarget() {
	const restPerStep = 10 * time.Microsecond
	now := g.coordinator.now
	if g.held != nil || now < g.assignAt {
		return
	}
	votes := make(map[string]int)
	g.held = make(map[partition]bool)
	for _, m := range g.members {
		votes[m.assignor]++
		for _, p := range slices.Concat(m.assigned, m.revoking) {
			g.held[p] = true
		}
	}
	if g.strategy = uniformAssignor; votes[rangeAssignor] > votes[uniformAssignor] {
		g.strategy = rangeAssignor
	}
	g.assignAt = now + restPerStep*time.Duration(setTargets(g.members, g.strategy))
}

func (g *group) instruct(m *member, response *kmsg.ConsumerGroupHeartbeatResponse) {
	interval := m.sessionTimeout / heartbeatsPerSession
	if g.held == nil || !m.isSettled() {
		interval = min(interval, hurriedHeartbeat)
	}
	response.MemberEpoch, response.HeartbeatIntervalMillis = m.epoch, int32(interval.Milliseconds())
	response.Assignment = new(kmsg.ConsumerGroupHeartbeatResponseAssignment)
	for topic, numbers := range byTopic(m.assigned) {
		response.Assignment.Topics = append(response.Assignment.Topics,
			kmsg.ConsumerGroupHeartbeatResponseAssignmentTopic{TopicID: m.topicID(topic), Partitions: numbers})
	}
}

func (g *group) answerOnceSaved(answer heldAnswer) {
	if answer.version <= g.savedVersion {
		answer.call.Answer(answer.response)
		return
	}
	g.waiting = append(g.waiting, answer)
	g.saveChanges()
}

// saveChanges has one write in flight, since each holds the whole roster. What changes meanwhile shares the next.
func (g *group) saveChanges() {
	if g.isSaving || g.version == g.savedVersion {
		return
	}
	version := g.version
	finish := func(code protocol.Code) {
		waiting := g.waiting
		if g.isSaving, g.waiting = false, nil; code != protocol.None {
			for _, answer := range waiting {
				refuseHeartbeat(answer.call, code, "")
			}
			return
		}
		g.savedVersion = version
		for _, answer := range waiting {
			g.answerOnceSaved(answer)
		}
		g.saveChanges()
	}
	g.isSaving = true
	g.saveRoster(finish)
}

// hearCommitter is hear for a commit of offsets, which a member of either protocol may send. ifStale is the code for an old epoch.
func (c *Coordinator) hearCommitter(name, id string, instance *string, epoch int32, ifStale protocol.Code) (*group, protocol.Code) {
	g := c.groups[name]
	if g == nil || !g.isReconciled {
		g, _, code := c.hear(name, id, instance, epoch)
		return g, code
	}
	switch at := slices.IndexFunc(g.members, func(m *member) bool { return m.id == id }); {
	case at < 0:
		return nil, protocol.UnknownMemberID
	case epoch < g.members[at].unfencedFrom || epoch > g.members[at].epoch:
		return nil, ifStale
	}
	return g, protocol.None
}
