package topics

import (
	"maps"
	"slices"

	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// policies counts the topics whose settings need anything done, so that a log with none pays nothing for them.
type policies struct {
	screening, screeningRows, stamping, expiring, compacted int
	changes                                                 uint64
	// outliving were promised more than age. They are counted from the first time that anyone asks.
	outliving int
	age       int64
	asked     bool
}

// policyOf is that of a row with these terms. One that is of no topic now has none.
func policyOf(topic *wire.Topic, own, defaults *topicconfig.Terms) topicconfig.Policy {
	if topic.Partitions == 0 {
		own = nil
	}
	if !topic.WasCreated() {
		defaults = nil
	}
	policy := own.Over(defaults)
	policy.RefusesAppends = topic.AwaitsCreation
	return policy
}

func (t *Table) policyOf(r *row) topicconfig.Policy { return policyOf(&r.Topic, r.terms, t.defaults) }

// Defaults hold for every topic that was created, wherever that has no setting of its own.
func (t *Table) Defaults() wire.Settings { return t.Get(wire.TopicDefaults).Settings }

// followDefaults counts all topics again, if the defaults may have changed their policies.
func (t *Table) followDefaults() {
	old := t.defaults
	if t.defaults = topicconfig.TermsOf(t.Defaults()); old == nil && t.defaults == nil {
		return
	}
	t.policies = policies{changes: t.policies.changes + 1}
	for slot := range t.rows.Slots() {
		t.policies.count(t.policyOf(&t.rows.At(slot).Value), 1)
	}
}

func (p *policies) count(policy topicconfig.Policy, change int) {
	if policy.ScreensAppends() {
		p.screening += change
	}
	if policy.ScreensRows() {
		p.screeningRows += change
	}
	if policy.Stamps {
		p.stamping += change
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
	return row.Name, int(row.Value.Partitions), t.policyOf(&row.Value), true
}

// Outliving is how many topics were told that their records last longer than so many milliseconds.
func (t *Table) Outliving(age int64) int {
	p := &t.policies
	if !p.asked || p.age != age {
		p.asked, p.age, p.outliving = true, age, 0
		for slot := range t.rows.Slots() {
			if t.policyOf(&t.rows.At(slot).Value).PromisedMillis > age {
				p.outliving++
			}
		}
	}
	return p.outliving
}

// Changes rises whenever the defaults are changed, or a topic that existed is and then has a promise of time. Replicas differ in it.
func (t *Table) Changes() uint64 { return t.policies.changes }

// MayOutlive reports whether a change that is planned, and not yet applied, may promise a topic more than so many milliseconds.
func (p *Plan) MayOutlive(age int64) bool {
	return p.IsPlanned(wire.TopicDefaults) ||
		slices.ContainsFunc(slices.Sorted(maps.Keys(p.planned)), func(name string) bool { return p.Policy(name).PromisedMillis > age })
}

// Policy is a topic's, as it will be once all that is planned has been applied.
func (p *Plan) Policy(name string) topicconfig.Policy {
	if planned, found := p.planned[name]; found {
		return policyOf(&planned.command.Topic, planned.terms, p.defaults())
	}
	if stored := p.table.rows.Get(name); stored != nil {
		return policyOf(&stored.Topic, stored.terms, p.defaults())
	}
	return topicconfig.PolicyOf(nil)
}

func (p *Plan) defaults() *topicconfig.Terms {
	if planned, found := p.planned[wire.TopicDefaults]; found {
		return planned.terms
	}
	return p.table.defaults
}

// PolicyWith is that of a topic once it is given these settings.
func (p *Plan) PolicyWith(topic wire.Topic, settings wire.Settings) topicconfig.Policy {
	return policyOf(&topic, topicconfig.TermsOf(settings), p.defaults())
}

// ChangeSettings returns what a request makes of a topic's settings or of the defaults, or its refusal.
func (p *Plan) ChangeSettings(topic wire.Topic, request *wire.TopicRequest) (wire.Settings, *wire.Result) {
	old := topic.Settings
	if len(old) == 0 && len(request.Changes) == 0 { // As for most creations.
		return old, nil
	}
	base, defaults := old, wire.Settings(nil)
	if request.Action == wire.ReplaceSettings {
		base = nil
	}
	if request.Action == wire.CreateTopic || topic.WasCreated() {
		row, _, _ := p.Row(wire.TopicDefaults)
		defaults = row.Settings
	}
	settings, err := topicconfig.ChangeOver(defaults, base, request.Changes)
	if err != nil {
		return nil, &wire.Result{Code: wire.BadSetting, Detail: err.Error()}
	}
	if name := topicconfig.NeedsFormat9(settings); name != "" && p.log.Format() < 9 {
		return nil, refuseUnfinalized("that value of " + name)
	}
	// Such a promise stops all deletion, so one user could fill the disks with it. One that was made earlier may stay.
	promise := func(settings wire.Settings) int64 {
		return topicconfig.TermsOf(settings).Over(topicconfig.TermsOf(defaults)).PromisedMillis
	}
	if (p.Limits.DeleteOld || p.log.MayDeleteOld()) && promise(settings) > max(p.Limits.LeastAgeMillis, promise(old)) {
		return nil, new(wire.Refusal(wire.BadSetting, "with delete_old this cluster is sure to keep a record for only %d ms, so no topic "+
			"can be compacted or have a longer retention.ms: ask the operator for an archive", p.Limits.LeastAgeMillis))
	}
	return settings, nil
}

func refuseUnfinalized(what string) *wire.Result {
	return new(wire.Refusal(wire.BadSetting, "%s needs format 9: run 'tideline upgrade finalize' first", what))
}

// Policy is a topic's.
func (t *Table) Policy(topic string) topicconfig.Policy {
	if stored := t.rows.Get(topic); stored != nil {
		return t.policyOf(stored)
	}
	return topicconfig.PolicyOf(nil)
}
