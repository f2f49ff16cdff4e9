package topicconfig

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// Change is ChangeOver in a cluster that has no defaults.
func Change(old wire.Settings, changes []wire.SettingChange) (wire.Settings, error) {
	return ChangeOver(nil, old, changes)
}

// ChangeOver returns a topic's settings after some changes, or says why one of them cannot be honoured.
func ChangeOver(defaults, old wire.Settings, changes []wire.SettingChange) (wire.Settings, error) {
	settings := slices.Clone(old)
	for i, change := range changes {
		key, err := Find(change.Name)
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
		value, err := key.changed(cmp.Or(old.Get(key.Name), defaults.Get(key.Name), key.Default), change)
		if err != nil {
			return nil, err
		}
		settings = append(settings, wire.Setting{Name: key.Name, Value: value})
	}
	if lags := TermsOf(settings); lags != nil && lags.isSet[maxLag] && lags.values[minLag] > lags.values[maxLag] {
		return nil, errors.New("min.compaction.lag.ms is at most max.compaction.lag.ms")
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

// NeedsFormat9 names a setting that a leader of the release before would not honour, or is empty.
func NeedsFormat9(settings wire.Settings) (name string) {
	for _, setting := range settings {
		key, _ := Find(setting.Name)
		isNew := key.term == stamps || key.term == before || key.term == after || key.term == difference || key.term == maxLag
		if setting.Value != key.Default && (isNew || key.term == batchBytes && key.number(setting.Value) > KafkasLargestBatch) {
			return key.Name
		}
	}
	return ""
}
