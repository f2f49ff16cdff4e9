package topics

import (
	"time"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// Log is what a plan needs to know of the rest of the state, as that will be once all that is planned has been applied.
type Log interface {
	Entries() wire.Index
	// Format is the one that has been applied.
	Format() wire.Format
	NextOffset(stream string) wire.Offset
	// IsUnused reports whether a name could be a stream's and has never been.
	IsUnused(name string) bool
	// IsNewStream is also true of a stream that has been deleted, or has expired.
	IsNewStream(name string) bool
	// Implied is a topic as clients see it, given its row.
	Implied(name string, row wire.Topic) wire.Topic
	// MayDeleteOld reports whether any replica has consented to delete old segments.
	MayDeleteOld() bool
	// AwaitDeletion returns the answer to a deletion that must wait for another part, or nil.
	AwaitDeletion(topic string) *wire.Result
	// PlanDeletion tells every plan of one.
	PlanDeletion(topic string)
}

// Plan decides changes to topics, and which partition takes an append.
type Plan struct {
	parts.Leader
	table   *Table
	log     Log
	planned map[string]plannedTopic
	date    int64
}

// NewPlan makes the plan for a term.
func NewPlan(applied *Table, leader parts.Leader, log Log) Plan {
	return Plan{Leader: leader, table: applied, log: log, planned: make(map[string]plannedTopic)}
}

// Decide takes a wire.TopicRequest that creates, grows, configures or deletes a topic. Its other actions are about streams.
func (p *Plan) Decide(write wire.Write, _ time.Duration, hasRoom bool) (decision parts.Decision, isOwn bool) {
	if request, isOwn := write.(*wire.TopicRequest); isOwn {
		return p.decide(request, hasRoom), true
	}
	return decision, false
}

func (p *Plan) Settle(command wire.Command) {
	if change, isOwn := command.(*wire.SetTopic); isOwn && p.planned[change.Name].command == change {
		delete(p.planned, change.Name)
	}
}

// TopicDeleted has nothing to add. A deletion that changes a row is one that this plan has decided.
func (p *Plan) TopicDeleted(string) {}

// plannedTopic is a topic as it will be once a command is applied.
type plannedTopic struct {
	command *wire.SetTopic
	user    string // Who is then charged for it.
	terms   *topicconfig.Terms
}

// Row is a topic's row as it will be, and who is charged for it.
func (p *Plan) Row(name string) (row wire.Topic, user string, exists bool) {
	if planned, found := p.planned[name]; found {
		return planned.command.Topic, planned.user, true
	}
	if stored := p.table.rows.Get(name); stored != nil {
		return stored.Topic, p.table.Accounts.User(stored.account), true
	}
	return wire.Topic{}, "", false
}

func (p *Plan) decide(request *wire.TopicRequest, hasRoom bool) parts.Decision {
	if request.ChangesDefaults() {
		return p.decideDefaults(request, hasRoom)
	}
	old, oldUser, exists := p.Row(request.Name)
	topic, isFresh := old, !exists && p.log.IsUnused(request.Name)
	if !isFresh {
		topic = p.log.Implied(request.Name, old)
	}
	if refusal := CheckRequest(request, topic); refusal.Code != wire.OK {
		return parts.Decision{Result: refusal}
	}
	if !hasRoom && !request.DryRun {
		return parts.RefuseFull()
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
		settings, refusal := p.ChangeSettings(topic, request)
		if refusal != nil {
			return parts.Decision{Result: *refusal}
		}
		topic.Settings = settings
	case wire.DeleteTopic:
		if refusal := p.log.AwaitDeletion(request.Name); refusal != nil {
			return parts.Decision{Result: *refusal}
		}
		starts := make([]wire.Offset, max(len(topic.Starts), int(topic.Partitions)))
		copy(starts, topic.Starts)
		for partition := range int(topic.Partitions) {
			starts[partition] = p.log.NextOffset(wire.PartitionStream(request.Name, partition))
		}
		topic, trimmed = wire.Topic{Starts: starts, AwaitsCreation: topic.Partitions > 1 || len(topic.Settings) > 0}, topic.Partitions
	}
	if request.Action == wire.CreateTopic || request.Action == wire.DeleteTopic {
		topic.Birth = wire.Birth(request.Ticket.Mark(request.Name))
	}
	topic.WasImplied = topic.WasImplied && p.log.Format() >= 9
	command := &wire.SetTopic{Name: request.Name, Topic: topic, Owner: request.Owner, Trimmed: trimmed}
	growth := growthOf(command, old, oldUser, exists)
	if isFresh || !exists && p.log.IsNewStream(request.Name) {
		growth.Charge.Add(quota.StreamCharge(request.Name))
	}
	if more := growth.Charge[quota.PartitionCount]; more > 0 && p.Budget.UsedByAll(quota.PartitionCount)+more > wire.MaxAllPartitions {
		return parts.Decision{Result: wire.Refusal(wire.Invalid, "all topics together have at most %d partitions", wire.MaxAllPartitions)}
	}
	if refusal := p.checkQuota(command, growth, hadPartitions); refusal != nil {
		return parts.Decision{Result: *refusal}
	}
	if request.DryRun {
		return parts.Decision{}
	}
	if p.Budget.Reserve(growth); request.Action == wire.DeleteTopic {
		p.log.PlanDeletion(request.Name)
	}
	p.planned[request.Name] = plannedTopic{command, growth.User, topicconfig.TermsOf(topic.Settings)}
	return parts.Decision{Command: command, Result: wire.Result{Sequence: wire.Sequence(topic.Birth)}}
}

// decideDefaults checks no quota. Only the cluster's administrators may ask, and there is one such row.
func (p *Plan) decideDefaults(request *wire.TopicRequest, hasRoom bool) parts.Decision {
	if p.log.Format() < 9 {
		return parts.Decision{Result: *refuseUnfinalized("a default for topics")}
	}
	old, oldUser, exists := p.Row(wire.TopicDefaults)
	settings, refusal := p.ChangeSettings(old, request)
	switch {
	case refusal != nil:
		return parts.Decision{Result: *refusal}
	case request.DryRun:
		return parts.Decision{}
	case !hasRoom:
		return parts.RefuseFull()
	}
	command := &wire.SetTopic{Name: wire.TopicDefaults, Topic: wire.Topic{Settings: settings}, Owner: request.Owner}
	p.Budget.Reserve(growthOf(command, old, oldUser, exists))
	p.planned[command.Name] = plannedTopic{command, command.Owner, topicconfig.TermsOf(settings)}
	return parts.Decision{Command: command}
}

// growthOf foresees what the table will charge for the topic's row, given that as Row has it.
func growthOf(command *wire.SetTopic, old wire.Topic, oldUser string, exists bool) quota.Reservation {
	growth := quota.Reservation{Command: command, User: command.Owner, Charge: charge(command.Name, command.Topic)}
	if old.Partitions > 0 {
		growth.User = oldUser
	}
	if exists && growth.User == oldUser {
		growth.Charge = growth.Charge.Minus(charge(command.Name, old))
	}
	return growth
}

func CheckRequest(request *wire.TopicRequest, topic wire.Topic) wire.Result {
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

// IsGrantedPartition reports whether a stream is a partition of a topic that was created. Its row is made and charged at its first
// append, but to its users it exists already, so no quota refuses that.
func (p *Plan) IsGrantedPartition(stream string) bool {
	name, partition, isPartition := wire.StreamPartition(stream)
	if !isPartition || partition == 0 { // The first gets its row with the topic.
		return false
	}
	row, _, _ := p.Row(name)
	return partition < int(row.Partitions)
}

// checkQuota is Check for a change to a topic in which clients saw so many partitions.
func (p *Plan) checkQuota(command *wire.SetTopic, growth quota.Reservation, hadPartitions uint32) *wire.Result {
	cost := growth.Charge
	switch {
	case command.Partitions > max(hadPartitions, 1) && cost[quota.StreamCount] == 0:
		// Granted partitions can take a user past its quota of streams, so one that has reached it is granted no more.
		cost.Add(quota.StreamCharge(command.Name))
	case command.Partitions == hadPartitions && p.Budget.UsedByAll(quota.PartitionCount) < wire.MaxAllPartitions/2:
		// An implied topic's partition is first counted now, but it is not new. The other half is kept for users within their quotas.
		cost[quota.PartitionCount] = 0
	}
	return p.Budget.Check(growth.User, cost)
}

// MayChange reports whether a change to any topic is planned and not yet applied.
func (p *Plan) MayChange() bool { return len(p.planned) > 0 }

// IsPlanned is the same, for one topic.
func (p *Plan) IsPlanned(name string) bool { return p.planned[name].command != nil }

// OwnerOf is the user who is charged for a topic.
func (p *Plan) OwnerOf(topic string) string {
	_, user, _ := p.Row(topic)
	return user
}
