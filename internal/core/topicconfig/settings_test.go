package topicconfig

import (
	"math"
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

func set(text string) (changes []wire.SettingChange) {
	for pair := range strings.SplitSeq(text, ";") {
		name, value, _ := strings.Cut(pair, "=")
		changes = append(changes, wire.SettingChange{Setting: wire.Setting{Name: name, Value: value}})
	}
	return changes
}

// Tools copy a description into a new topic.
func TestEveryDefaultCanBeSet(t *testing.T) {
	for _, key := range Keys() {
		if _, err := Change(nil, set(key.Name+"="+key.Default)); err != nil {
			t.Error(err)
		}
	}
}

func TestARefusalNamesTheSetting(t *testing.T) {
	for _, text := range []string{
		"retention.ms=-3", "retention.ms=", "retention.ms=1;retention.ms=2", "retention.bytes=1e9", "cleanup.policy=", "cleanup.policy=none",
		"segment.bytes=4294967296", "min.cleanable.dirty.ratio=NaN", "preallocate=1", "compression.type=brotli", "retention=1",
		"message.timestamp.type=logappendtime", "compression.gzip.level=0", "message.timestamp.after.max.ms=-1", "max.compaction.lag.ms=5;min.compaction.lag.ms=6",
	} {
		name, _, _ := strings.Cut(text, "=")
		if _, err := Change(nil, set(text)); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

// policyWith is the policy of a topic that has no settings, after an edit.
func policyWith(edit func(*Policy)) Policy {
	policy := Policy{
		MaxBatchBytes: Unlimited, MaxLargeBytes: KafkasLargestBatch, BeforeMillis: Unlimited, AfterMillis: Unlimited,
		RetainMillis: Unlimited, RetainBytes: Unlimited,
	}
	edit(&policy)
	return policy
}

func compacted(p *Policy) {
	const day, week = 86_400_000, 604_800_000
	p.Compacted, p.Compaction = true, wire.Compaction{Compacts: true, TombstoneMillis: day}
	p.DirtyPermille, p.SettleMillis, p.MaxLagMillis, p.PromisedMillis = 500, week, Unlimited, Unlimited
}

func TestPolicies(t *testing.T) {
	for text, edit := range map[string]func(*Policy){
		"segment.ms=1;compression.type=lz4":             func(*Policy) {},
		"retention.ms=-1;retention.bytes=0":             func(p *Policy) { p.RetainBytes, p.PromisedMillis = 0, Unlimited },
		"cleanup.policy=compact ;retention.ms=5":        compacted,
		"cleanup.policy=compact,compact;retention.ms=5": compacted,
		"cleanup.policy=delete, compact;retention.ms=5": func(p *Policy) { compacted(p); p.RetainMillis, p.PromisedMillis = 5, 5 },
		"cleanup.policy=compact;min.cleanable.dirty.ratio=.01;segment.ms=9;min.compaction.lag.ms=7;delete.retention.ms=8;max.compaction.lag.ms=70": func(p *Policy) {
			compacted(p)
			p.Compaction.LagMillis, p.Compaction.TombstoneMillis, p.DirtyPermille, p.SettleMillis, p.MaxLagMillis = 7, 8, 10, 9, 70
		},
		"max.message.bytes=10485760": func(p *Policy) { p.MaxBatchBytes, p.MaxLargeBytes = 10<<20, 10<<20 },
		"max.message.bytes=8388608":  func(p *Policy) { p.MaxLargeBytes = Unlimited },
		"message.timestamp.difference.max.ms=9;message.timestamp.after.max.ms=1": func(p *Policy) { p.BeforeMillis, p.AfterMillis = 9, 1 },
		"message.timestamp.type=LogAppendTime;message.timestamp.after.max.ms=1":  func(p *Policy) { p.Stamps = true },
	} {
		if settings, err := Change(nil, set(text)); err != nil || PolicyOf(settings) != policyWith(edit) {
			t.Errorf("%s gave %+v, %v", text, PolicyOf(settings), err)
		}
	}
}

func TestATopicsOwnSettingsLieOverTheDefaults(t *testing.T) {
	defaults, _ := Change(nil, set("retention.ms=5;retention.bytes=6"))
	for text, edit := range map[string]func(*Policy){
		"flush.ms=1":             func(p *Policy) { p.RetainMillis, p.PromisedMillis, p.RetainBytes = 5, 5, 6 },
		"retention.ms=-1":        func(p *Policy) { p.PromisedMillis, p.RetainBytes = Unlimited, 6 },
		"cleanup.policy=compact": compacted,
	} {
		own, err := ChangeOver(defaults, nil, set(text))
		if got := TermsOf(own).Over(TermsOf(defaults)); err != nil || got != policyWith(edit) {
			t.Errorf("%s gave %+v, %v", text, got, err)
		}
	}
}

func TestNoDateOverflowsALimit(t *testing.T) {
	const now = 1000
	policy := Policy{BeforeMillis: 10, AfterMillis: 20}
	for date, want := range map[int64]bool{math.MinInt64: false, -1: true, 989: false, 990: true, 1020: true, 1021: false, math.MaxInt64: false} {
		if policy.AdmitsDate(date, now) != want || !PolicyOf(nil).AdmitsDate(date, now) {
			t.Errorf("%d is misjudged", date)
		}
	}
}

func TestDefaultsThatAreWrittenBackTakeNothingAway(t *testing.T) {
	var described []wire.SettingChange
	for _, key := range Keys() {
		if key.IsRetention() {
			key.Default = LeftToCluster
		}
		described = append(described, wire.SettingChange{Op: wire.SetValue, Setting: wire.Setting{Name: key.Name, Value: key.Default}})
	}
	settings, err := Change(nil, described)
	want := policyWith(func(p *Policy) { p.MaxLargeBytes = Unlimited }) // The size that is shown then holds for any entry.
	if got := PolicyOf(settings); err != nil || got != want {
		t.Errorf("the policy was %+v, and is %+v: %v", want, got, err)
	}
}
