package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/table"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// topic is the row of a topic that has been created, even if it has since been deleted.
type topic struct {
	wire.Topic
	account    quota.AccountID    // Of the user who last created it.
	policy     topicconfig.Policy // What its settings mean. It is not stored.
	offsetDrop uint64             // The latest of Summary.offsetDrops that was for this topic.
}

func (t *topic) Fields(c *wire.Codec) {
	t.fieldsV2(c)
	if wire.Uint(c, &t.account); c.Since(6) {
		wire.Uint(c, &t.offsetDrop)
	}
}

func (t *topic) fieldsV2(c *wire.Codec) {
	if t.Topic.Fields(c); c.Decoding() {
		t.policy = policyOf(&t.Topic)
	}
}

// plannedTopic is a topic as it will be once a command is applied.
type plannedTopic struct {
	command *wire.SetTopic
	user    string // Who is then charged for it.
}

// implied is a topic as clients see it. One that nobody has created exists all the same, with one partition, once
// another door has written to the stream of its name.
func implied(name string, topic wire.Topic, stream life, end wire.Offset) wire.Topic {
	if !stream.deleted && end > topic.Start(0) && wire.IsTopicName(name) {
		topic.Partitions, topic.Birth = 1, topic.Birth^stream.birth
	}
	return topic
}

func (s *State) storedTopic(name string) wire.Topic {
	if topic := s.topics.Get(name); topic != nil {
		return topic.Topic
	}
	return wire.Topic{}
}

func (s *State) topic(name string) wire.Topic {
	if name == wire.WholeLogTopic {
		return wire.Topic{Partitions: 1}
	}
	return topicOfRow(s, name, s.storedTopic(name))
}

func topicOfRow(s *State, name string, topic wire.Topic) wire.Topic {
	if topic.Partitions > 0 {
		return topic
	}
	return implied(name, topic, s.Rows().lifeOf(table.KeyOf(name)), s.EndOffset(name))
}

// Topic describes a topic whose name is known. One that does not exist has no partitions.
func (s *State) Topic(name string) wire.TopicView {
	view := wire.TopicView{Name: name, Topic: s.withTrims(name, s.topic(name))}
	if name == wire.WholeLogTopic {
		view.Ends = []wire.Offset{wire.Offset(s.Entries())}
		return view
	}
	for partition := range int(view.Partitions) {
		view.Ends = append(view.Ends, s.EndOffset(wire.PartitionStream(name, partition)))
	}
	return view
}

func (s *State) setTopic(command *wire.SetTopic) {
	row, created := s.topics.Create(command.Name)
	isMadeAgain := !created && topicOfRow(s, command.Name, row.Topic).Partitions == 0
	if !created {
		s.accounts.Refund(row.account, topicCharge(command.Name, row.Topic))
		s.policies.count(row.policy, -1)
	}
	if row.Partitions == 0 {
		row.account = s.accounts.Open(command.Owner)
	}
	row.Topic, row.policy = command.Topic, policyOf(&command.Topic)
	s.policies.count(row.policy, 1)
	s.accounts.Charge(row.account, topicCharge(command.Name, row.Topic))
	stream := table.KeyOf(command.Name) // It gets a row, so that listing the streams finds an empty topic too.
	if _, quiet := s.Rows().editQuiet(stream, command.Owner); quiet == nil {
		s.Rows().edit(stream, command.Owner)
	}
	for partition := range int(command.Trimmed) {
		s.trim(&wire.Trim{Stream: wire.PartitionStream(command.Name, partition), Before: command.Start(partition), Owner: command.Owner})
		if at := s.LogID.End + wire.StampBytes; command.Start(partition) > 0 { // Even if it was all trimmed before.
			s.Cleaning.LastRemoval, s.Cleaning.LastDeletion = at, at
		}
	}
	if command.IsOld() {
		return
	}
	switch {
	case command.Partitions == 0:
		endTopic(s, command.Name)
	case isMadeAgain: // An earlier release's deletion only hid them.
		dropOffsetsIn(s, command.Name)
	}
}

// topicRow is a topic's row as it will be, and who is charged for it.
func (p *Planner) topicRow(name string) (row wire.Topic, user string, exists bool) {
	if planned, found := p.topics[name]; found {
		return planned.command.Topic, planned.user, true
	}
	if stored := p.state.topics.Get(name); stored != nil {
		return stored.Topic, p.state.accounts.User(stored.account), true
	}
	return wire.Topic{}, "", false
}

func (p *Planner) topic(name string) wire.Topic {
	row, _, _ := p.topicRow(name)
	return p.topicOfRow(name, row)
}

func (p *Planner) topicOfRow(name string, topic wire.Topic) wire.Topic {
	if topic.Partitions > 0 || isShelfName(name) {
		return topic
	}
	return implied(name, topic, p.Cold().lifeOf(table.KeyOf(name)), p.nextOffset(name))
}

// Topic decides a request about a topic.
func (p *Planner) Topic(request *wire.TopicRequest, hasRoom bool) Decision {
	if request.Action == wire.EraseStream {
		return planErasure(p, request, hasRoom)
	}
	if request.Action == wire.TrimStream {
		return p.trimStream(request, hasRoom)
	}
	if request.Action == wire.CloseStream || request.Action == wire.DeleteStream {
		return p.Cold().endStream(request, hasRoom)
	}
	old, oldUser, exists := p.topicRow(request.Name)
	topic, isFresh := old, !exists && !isShelfName(request.Name) && hasNoRow(p, request.Name)
	if !isFresh {
		topic = p.topicOfRow(request.Name, old)
	}
	if refusal := checkTopicRequest(request, topic); refusal.Code != wire.OK {
		return Decision{Result: refusal}
	}
	if !hasRoom && !request.DryRun {
		return RefuseFull()
	}
	var trimmed uint32
	hadPartitions := topic.Partitions
	switch request.Action {
	case wire.GrowTopic:
		topic.Partitions = request.Partitions
	case wire.CreateTopic:
		topic.Partitions, topic.AwaitsCreation = request.Partitions, false
		fallthrough
	case wire.ChangeSettings, wire.ReplaceSettings:
		settings, refusal := p.changeSettings(topic.Settings, request)
		if refusal != nil {
			return Decision{Result: *refusal}
		}
		topic.Settings = settings
	case wire.DeleteTopic:
		if refusal := p.Txns().awaitPiecesFor(request.Name); refusal != nil {
			return Decision{Result: *refusal}
		}
		p.partitions = nil
		starts := make([]wire.Offset, max(len(topic.Starts), int(topic.Partitions)))
		copy(starts, topic.Starts)
		for partition := range int(topic.Partitions) {
			starts[partition] = p.nextOffset(wire.PartitionStream(request.Name, partition))
		}
		topic, trimmed = wire.Topic{Starts: starts, AwaitsCreation: topic.Partitions > 1 || len(topic.Settings) > 0}, topic.Partitions
	case wire.TrimTopic:
		if refusal := p.Tickets().Overtaking().check(request); refusal != nil {
			return Decision{Result: *refusal}
		}
		decision := p.trim(wire.PartitionStream(request.Name, int(request.Partition)), request)
		decision.Result.Offset = max(decision.Result.Offset, topic.Start(int(request.Partition)))
		return decision
	}
	if request.Action == wire.CreateTopic || request.Action == wire.DeleteTopic {
		topic.Birth = wire.Birth(request.Ticket.Mark(request.Name))
	}
	command := &wire.SetTopic{Name: request.Name, Topic: topic, Owner: request.Owner, Trimmed: trimmed}
	growth := topicGrowth(command, old, oldUser, exists)
	if isFresh || !exists && p.isNewStream(request.Name) {
		growth.Charge.Add(streamCharge(request.Name))
	}
	if more := growth.Charge[quota.PartitionCount]; more > 0 && p.budget.UsedByAll(quota.PartitionCount)+more > wire.MaxAllPartitions {
		return Decision{Result: wire.Refusal(wire.Invalid, "all topics together have at most %d partitions", wire.MaxAllPartitions)}
	}
	if refusal := checkTopicQuota(p, command, growth, hadPartitions); refusal != nil {
		return Decision{Result: *refusal}
	}
	if request.DryRun {
		return Decision{}
	}
	if p.budget.Reserve(growth); request.Action == wire.DeleteTopic {
		p.Txns().endTopic(request.Name)
	}
	p.topics[request.Name] = plannedTopic{command, growth.User}
	return Decision{Command: command, Result: wire.Result{Sequence: wire.Sequence(topic.Birth)}}
}

// topicGrowth foresees what setTopic will charge for the topic's row, given that as topicRow has it.
func topicGrowth(command *wire.SetTopic, old wire.Topic, oldUser string, exists bool) quota.Reservation {
	growth := quota.Reservation{Command: command, User: command.Owner, Charge: topicCharge(command.Name, command.Topic)}
	if old.Partitions > 0 {
		growth.User = oldUser
	}
	if exists && growth.User == oldUser {
		growth.Charge = growth.Charge.Minus(topicCharge(command.Name, old))
	}
	return growth
}

func checkTopicRequest(request *wire.TopicRequest, topic wire.Topic) wire.Result {
	switch action := request.Action; {
	case !wire.IsTopicName(request.Name):
		return wire.Refusal(wire.Invalid, "a topic's name has up to 249 ASCII letters, digits, dots, hyphens and underscores, and is not _all, . or ..")
	case action > wire.ReplaceSettings:
		return wire.Refusal(wire.Invalid, "unknown action on a topic")
	case action == wire.CreateTopic && topic.Partitions > 0:
		return wire.Refusal(wire.TopicExists, "topic %q already exists", request.Name)
	case action == wire.CreateTopic && wire.IsKafkasOwnTopic(request.Name):
		return wire.Refusal(wire.Invalid, "Kafka's topic %q has no counterpart here: ask for groups and transactions by the admin calls", request.Name)
	case action != wire.CreateTopic && topic.Partitions == 0:
		return wire.Refusal(wire.NoTopic, "there is no topic %q", request.Name)
	case request.Birth != nil && *request.Birth != topic.Birth:
		return wire.Refusal(wire.NoTopic, "that topic has been deleted, and %q is another", request.Name)
	case action == wire.TrimTopic && request.Partition >= topic.Partitions:
		return wire.Refusal(wire.NoTopic, "topic %q has no partition %d", request.Name, request.Partition)
	case action <= wire.GrowTopic && (request.Partitions <= topic.Partitions || request.Partitions > wire.MaxPartitions):
		return wire.Refusal(
			wire.Invalid,
			"topic %q can have from %d to %d partitions",
			request.Name,
			topic.Partitions+1,
			wire.MaxPartitions,
		)
	}
	return wire.Result{}
}

// isGrantedPartition reports whether a stream is a partition of a topic that was created. Its row is made and charged at its first
// append, but to its users it exists already, so no quota refuses that.
func isGrantedPartition(p *Planner, stream string) bool {
	name, partition, isPartition := wire.StreamPartition(stream)
	if !isPartition || partition == 0 { // The first gets its row with the topic.
		return false
	}
	row, _, _ := p.topicRow(name)
	return partition < int(row.Partitions)
}

// checkTopicQuota is Check for a change to a topic in which clients saw so many partitions.
func checkTopicQuota(p *Planner, command *wire.SetTopic, growth quota.Reservation, hadPartitions uint32) *wire.Result {
	charge := growth.Charge
	switch {
	case command.Partitions > max(hadPartitions, 1) && charge[quota.StreamCount] == 0:
		// Granted partitions can take a user past its quota of streams, so one that has reached it is granted no more.
		charge.Add(streamCharge(command.Name))
	case command.Partitions == hadPartitions && p.budget.UsedByAll(quota.PartitionCount) < wire.MaxAllPartitions/2:
		// An implied topic's partition is first counted now, but it is not new. The other half is kept for users within their quotas.
		charge[quota.PartitionCount] = 0
	}
	return p.budget.Check(growth.User, charge)
}
