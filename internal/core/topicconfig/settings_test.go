package topicconfig

import (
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
		"segment.bytes=4294967296", "min.cleanable.dirty.ratio=NaN", "preallocate=1", "compression.type=zstd", "retention=1",
	} {
		name, _, _ := strings.Cut(text, "=")
		if _, err := Change(nil, set(text)); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestPolicies(t *testing.T) {
	const day, week = 86_400_000, 604_800_000
	usual := wire.Compaction{Compacts: true, TombstoneMillis: day}
	for text, want := range map[string]Policy{
		"segment.ms=1":                                  {false, Unlimited, false, wire.Compaction{}, 0, 0, Unlimited, Unlimited, 0},
		"retention.ms=-1;retention.bytes=0":             {false, Unlimited, false, wire.Compaction{}, 0, 0, Unlimited, 0, Unlimited},
		"cleanup.policy=compact ;retention.ms=5":        {true, Unlimited, false, usual, 500, week, Unlimited, Unlimited, Unlimited},
		"cleanup.policy=compact,compact;retention.ms=5": {true, Unlimited, false, usual, 500, week, Unlimited, Unlimited, Unlimited},
		"cleanup.policy=delete, compact;retention.ms=5": {true, Unlimited, false, usual, 500, week, 5, Unlimited, 5},
		"cleanup.policy=compact;min.cleanable.dirty.ratio=.01;segment.ms=9;min.compaction.lag.ms=7;delete.retention.ms=8": {
			true, Unlimited, false, wire.Compaction{Compacts: true, LagMillis: 7, TombstoneMillis: 8}, 10, 9, Unlimited, Unlimited, Unlimited,
		},
	} {
		if settings, err := Change(nil, set(text)); err != nil || PolicyOf(settings) != want {
			t.Errorf("%s gave %+v, %v", text, PolicyOf(settings), err)
		}
	}
}

func TestDefaultsThatAreWrittenBackChangeNothing(t *testing.T) {
	var described []wire.SettingChange
	for _, key := range Keys() {
		if key.IsRetention() {
			key.Default = LeftToCluster
		}
		described = append(described, wire.SettingChange{Op: wire.SetValue, Setting: wire.Setting{Name: key.Name, Value: key.Default}})
	}
	settings, err := Change(nil, described)
	if got, want := PolicyOf(settings), PolicyOf(nil); err != nil || got != want {
		t.Errorf("the policy was %+v, and is %+v: %v", want, got, err)
	}
}
