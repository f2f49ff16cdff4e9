package topicconfig

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// Change returns a topic's settings after some changes, or says why one of them cannot be honoured.
func Change(old wire.Settings, changes []wire.SettingChange) (wire.Settings, error) {
	settings := slices.Clone(old)
	for i, change := range changes {
		key, err := findKey(change.Name)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(changes[:i], func(earlier wire.SettingChange) bool { return earlier.Name == key.Name }) {
			return nil, fmt.Errorf("the request names %s twice", key.Name)
		}
		settings = slices.DeleteFunc(settings, func(setting wire.Setting) bool { return setting.Name == key.Name })
		isLeftToCluster := change.Op == wire.SetValue && key.IsRetention() && strings.TrimSpace(change.Value) == LeftToCluster
		if change.Op == wire.ResetValue || isLeftToCluster {
			continue
		}
		value, err := key.changed(cmp.Or(old.Get(key.Name), key.Default), change)
		if err != nil {
			return nil, err
		}
		settings = append(settings, wire.Setting{Name: key.Name, Value: value})
	}
	slices.SortFunc(settings, func(a, b wire.Setting) int { return cmp.Compare(a.Name, b.Name) })
	return settings, nil
}

func (k Key) changed(old string, change wire.SettingChange) (string, error) {
	switch {
	case change.Op == wire.SetValue:
		return k.normalize(change.Value)
	case change.Op > wire.SubtractItems:
		return "", fmt.Errorf("the change of %s has an unknown operation", k.Name)
	case k.Type != List:
		return "", fmt.Errorf("%s is not a list, so nothing can be appended to it or subtracted", k.Name)
	case change.Op == wire.AppendItems:
		return k.normalize(strings.Join(splitList(old+","+change.Value), ","))
	}
	unwanted := splitList(change.Value)
	kept := slices.DeleteFunc(splitList(old), func(item string) bool { return slices.Contains(unwanted, item) })
	return k.normalize(strings.Join(kept, ","))
}

// Unlimited is the value of a limit that is not set.
const Unlimited = math.MaxInt64

// Policy is what a topic's settings ask of the log.
type Policy struct {
	Compacted     bool // So every record needs a key.
	MaxBatchBytes int64
	// RefusesAppends comes from no setting. See wire.Topic.AwaitsCreation.
	RefusesAppends bool
	// Compaction is zero unless it is Compacted. A pass is due when DirtyPermille of a partition's records are new and older than the lag.
	// One that is younger than SettleMillis may be left alone too, as in Kafka's active segment.
	Compaction                  wire.Compaction
	DirtyPermille, SettleMillis int64
	// A partition's records are trimmed once they are older than RetainMillis, or RetainBytes of newer ones follow them.
	RetainMillis, RetainBytes int64
	// PromisedMillis is how long the topic was explicitly told that its records last, or 0.
	PromisedMillis int64
}

// PolicyOf interprets settings that Change has made.
func PolicyOf(settings wire.Settings) Policy {
	if len(settings) == 0 { // As for most topics.
		return Policy{MaxBatchBytes: Unlimited, RetainMillis: Unlimited, RetainBytes: Unlimited}
	}
	limit := func(name string) int64 {
		if value := settings.Get(name); value != "" && value != "-1" {
			number, _ := strconv.ParseInt(value, 10, 64)
			return number
		}
		return Unlimited
	}
	cleanup := settings.Get(CleanupPolicy)
	policy := Policy{
		Compacted: strings.Contains(cleanup, "compact"), MaxBatchBytes: limit(MaxMessageBytes),
		RetainMillis: limit(RetentionMillis), RetainBytes: limit(RetentionBytes),
	}
	if policy.MaxBatchBytes == wire.MaxAppendBytes { // The default, which the log's own limit enforces.
		policy.MaxBatchBytes = Unlimited
	}
	if policy.Compacted {
		policy.Compaction = wire.Compaction{
			Compacts: true, LagMillis: numberIn(settings, "min.compaction.lag.ms"), TombstoneMillis: numberIn(settings, "delete.retention.ms"),
		}
		policy.SettleMillis = numberIn(settings, "segment.ms")
		whole, decimals, _ := strings.Cut(valueIn(settings, "min.cleanable.dirty.ratio"), ".")
		policy.DirtyPermille, _ = strconv.ParseInt(whole+(decimals + "000")[:3], 10, 64)
	}
	if cleanup == "compact" { // As in Kafka, retention belongs to the policy "delete".
		policy.RetainMillis, policy.RetainBytes = Unlimited, Unlimited
	}
	if policy.Compacted || settings.Get(RetentionMillis) != "" {
		policy.PromisedMillis = policy.RetainMillis
	}
	return policy
}

func valueIn(settings wire.Settings, name string) string {
	key, _ := findKey(name)
	return cmp.Or(settings.Get(name), key.Default)
}

func numberIn(settings wire.Settings, name string) int64 {
	number, _ := strconv.ParseInt(valueIn(settings, name), 10, 64)
	return number
}

// ScreensAppends reports whether the policy refuses any append that the log would otherwise take.
func (p Policy) ScreensAppends() bool {
	return p.RefusesAppends || p.Compacted || p.MaxBatchBytes != Unlimited
}

// Expires reports whether the policy ever trims.
func (p Policy) Expires() bool { return p.RetainMillis != Unlimited || p.RetainBytes != Unlimited }
