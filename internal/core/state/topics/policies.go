package topics

import (
	"maps"
	"slices"

	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// policies counts the topics whose settings need anything done, so that a log with none pays nothing for them.
type policies struct {
	screening, expiring, compacted int
	changes                        uint64
	// outliving were promised more than age. They are counted from the first time that anyone asks.
	outliving int
	age       int64
	asked     bool
}

func policyOf(topic *wire.Topic) topicconfig.Policy {
	policy := topicconfig.PolicyOf(topic.Settings)
	policy.RefusesAppends = topic.AwaitsCreation
	return policy
}

func (p *policies) count(policy topicconfig.Policy, change int) {
	if policy.ScreensAppends() {
		p.screening += change
	}
	if policy.Compacted {
		p.compacted += change
	}
	if policy.Expires() {
		p.expiring += change
	}
	if p.asked && policy.PromisedMillis > p.age {
		p.outliving += change
	}
}

// HasExpiring reports whether any topic has a limit on its records' age or size.
func (t *Table) HasExpiring() bool { return t.policies.expiring > 0 }

// HasCompacted reports whether any topic is.
func (t *Table) HasCompacted() bool { return t.policies.compacted > 0 }

// PolicyAt describes the topic in a slot, or reports that the slot is past the last.
func (t *Table) PolicyAt(slot int) (name string, partitions int, policy topicconfig.Policy, found bool) {
	if slot >= t.rows.Slots() {
		return "", 0, policy, false
	}
	row := t.rows.At(slot)
	return row.Name, int(row.Value.Partitions), row.Value.policy, true
}

// Outliving is how many topics were told that their records last longer than so many milliseconds.
func (t *Table) Outliving(age int64) int {
	p := &t.policies
	if !p.asked || p.age != age {
		p.asked, p.age, p.outliving = true, age, 0
		for slot := range t.rows.Slots() {
			if t.rows.At(slot).Value.policy.PromisedMillis > age {
				p.outliving++
			}
		}
	}
	return p.outliving
}

// Changes rises whenever a topic that existed is changed, and then has a promise of time. Replicas differ in it.
func (t *Table) Changes() uint64 { return t.policies.changes }

// MayOutlive reports whether a change that is planned, and not yet applied, promises a topic more than so many milliseconds.
func (p *Plan) MayOutlive(age int64) bool {
	return slices.ContainsFunc(slices.Sorted(maps.Keys(p.planned)), func(name string) bool { return p.Policy(name).PromisedMillis > age })
}

// Policy is a topic's, as it will be once all that is planned has been applied.
func (p *Plan) Policy(name string) topicconfig.Policy {
	if planned, found := p.planned[name]; found {
		return policyOf(&planned.command.Topic)
	}
	return p.table.Policy(name)
}

// MayScreen reports whether any topic's settings could refuse a batch.
func (p *Plan) MayScreen() bool { return p.table.policies.screening > 0 || len(p.planned) > 0 }

// CheckBatches returns the refusal of the first of these batches of a request that its topic's settings forbid, or nil.
func (p *Plan) CheckBatches(request *wire.AppendRequest, batches []wire.StreamBatch) *wire.Result {
	if !p.MayScreen() || request.IsPiece() {
		return nil
	}
	for _, part := range batches {
		name, partition, isPartition := wire.StreamPartition(part.Stream)
		if !isPartition {
			continue
		}
		policy := p.Policy(name)
		if policy.RefusesAppends {
			if row, _, _ := p.Row(name); partition >= len(row.Starts) {
				continue // The topic never had this partition.
			}
			return new(wire.Refusal(wire.NoTopic, "topic %q was deleted, and an append would bring it back without its partitions and settings: create it again", name))
		}
		keyless := policy.Compacted && request.Keyless && (len(request.Batches) == 1 || hasKeylessRecord(part.Batch))
		if refusal := CheckPolicy(name, policy, part.Batch, keyless); refusal != nil {
			return refusal
		}
	}
	return nil
}

func CheckPolicy(topic string, policy topicconfig.Policy, batch wire.Batch, keyless bool) *wire.Result {
	if int64(len(batch)) > policy.MaxBatchBytes {
		return new(wire.Refusal(wire.TooLarge, "the batch has %d bytes, and topic %q has max.message.bytes=%d", len(batch), topic, policy.MaxBatchBytes))
	}
	if policy.Compacted && keyless {
		return new(wire.Refusal(wire.Invalid, "topic %q is compacted, so each of its records needs a key", topic))
	}
	return nil
}

func hasKeylessRecord(batch wire.Batch) (found bool) {
	_ = batch.Scan(func(record wire.RawRecord) { found = found || record.Key == nil }) // It has passed Check.
	return found
}

// ChangeSettings returns what a request makes of a topic's settings, or its refusal.
func (p *Plan) ChangeSettings(old wire.Settings, request *wire.TopicRequest) (wire.Settings, *wire.Result) {
	if len(old) == 0 && len(request.Changes) == 0 { // As for most creations.
		return old, nil
	}
	base := old
	if request.Action == wire.ReplaceSettings {
		base = nil
	}
	settings, err := topicconfig.Change(base, request.Changes)
	if err != nil {
		return nil, &wire.Result{Code: wire.BadSetting, Detail: err.Error()}
	}
	// Such a promise stops all deletion, so one user could fill the disks with it. One that was made earlier may stay.
	allowed := max(p.Limits.LeastAgeMillis, topicconfig.PolicyOf(old).PromisedMillis)
	if (p.Limits.DeleteOld || p.log.MayDeleteOld()) && topicconfig.PolicyOf(settings).PromisedMillis > allowed {
		return nil, new(wire.Refusal(wire.BadSetting, "with delete_old this cluster is sure to keep a record for only %d ms, so no topic "+
			"can be compacted or have a longer retention.ms: ask the operator for an archive", p.Limits.LeastAgeMillis))
	}
	return settings, nil
}

// Policy is a topic's.
func (t *Table) Policy(topic string) topicconfig.Policy {
	if stored := t.rows.Get(topic); stored != nil {
		return stored.policy
	}
	return topicconfig.PolicyOf(nil)
}
