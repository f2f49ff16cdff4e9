// Package topicconfig knows every setting that a Kafka topic has, and which of its values Tideline honours. Any other value
// is refused, so a setting that a topic shows is true of it.
package topicconfig

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// The settings that other packages name.
const (
	CleanupPolicy     = "cleanup.policy"
	MaxMessageBytes   = "max.message.bytes"
	MinInSyncReplicas = "min.insync.replicas"
	RetentionBytes    = "retention.bytes"
	RetentionMillis   = "retention.ms"
)

// LeftToCluster is the retention of a topic that has none of its own, where the cluster gives up old entries. To set it is to unset.
// Kafka's local.retention.ms defers to a wider limit by the same number.
const LeftToCluster = "-2"

// Type is the kind of a setting's value, numbered as in Kafka's DescribeConfigs.
type Type int8

// The types that topics' settings have.
const (
	Boolean Type = 1
	String  Type = 2
	Int     Type = 3
	Long    Type = 5
	Double  Type = 6
	List    Type = 7
)

// Key describes one setting.
type Key struct {
	Name    string
	Type    Type
	Default string
	Minor   bool // Its default says nothing about the topic, so a description leaves that out unless asked.

	least int64  // Of a number.
	fixed string // Why no value but the default is honoured. Empty if others are.
}

const (
	longest = "9223372036854775807"
	// largestBatch is Kafka's default for max.message.bytes: a mebibyte, and a batch's offset and length.
	largestBatch = wire.MaxEntryBytes + 12

	storedAsSent = "batches are stored as their producers sent them"
	noTiers      = "the whole log moves to the archive together"
	noThrottles  = "all topics are replicated together"
)

// keys is sorted by name. Those for segments and flushes say only how Kafka lays out its files, or
// how long it waits at least. No client can tell them from the defaults here, so any value is kept.
var keys = []Key{
	{Name: CleanupPolicy, Type: List, Default: "delete"},
	{Name: "compression.gzip.level", Type: Int, Default: "-1", fixed: storedAsSent, Minor: true},
	{Name: "compression.lz4.level", Type: Int, Default: "9", fixed: storedAsSent, Minor: true},
	{Name: "compression.type", Type: String, Default: "producer", fixed: storedAsSent},
	{Name: "compression.zstd.level", Type: Int, Default: "3", fixed: storedAsSent, Minor: true},
	{Name: "delete.retention.ms", Type: Long, Default: "86400000"},
	{Name: "file.delete.delay.ms", Type: Long, Default: "60000", Minor: true},
	{Name: "flush.messages", Type: Long, Default: "1", least: 1, Minor: true},
	{Name: "flush.ms", Type: Long, Default: "0", Minor: true},
	{Name: "follower.replication.throttled.replicas", Type: List, fixed: noThrottles, Minor: true},
	{Name: "index.interval.bytes", Type: Int, Default: "4096", Minor: true},
	{Name: "leader.replication.throttled.replicas", Type: List, fixed: noThrottles, Minor: true},
	{Name: "local.retention.bytes", Type: Long, Default: "-2", fixed: noTiers, Minor: true},
	{Name: "local.retention.ms", Type: Long, Default: "-2", fixed: noTiers, Minor: true},
	{Name: "max.compaction.lag.ms", Type: Long, Default: longest, fixed: "only an erasure says when a record has gone", Minor: true},
	{Name: MaxMessageBytes, Type: Int, Default: strconv.Itoa(wire.MaxAppendBytes)},
	{Name: "message.downconversion.enable", Type: Boolean, Default: "false", Minor: true},
	{Name: "message.timestamp.after.max.ms", Type: Long, Default: longest, fixed: storedAsSent, Minor: true},
	{Name: "message.timestamp.before.max.ms", Type: Long, Default: longest, fixed: storedAsSent, Minor: true},
	{Name: "message.timestamp.difference.max.ms", Type: Long, Default: longest, fixed: storedAsSent, Minor: true},
	{Name: "message.timestamp.type", Type: String, Default: "CreateTime", fixed: storedAsSent},
	{Name: "min.cleanable.dirty.ratio", Type: Double, Default: "0.5", Minor: true},
	{Name: "min.compaction.lag.ms", Type: Long, Default: "0"},
	{Name: MinInSyncReplicas, Type: Int, Default: "1", least: 1},
	{Name: "preallocate", Type: Boolean, Default: "false", Minor: true},
	{Name: "remote.log.copy.disable", Type: Boolean, Default: "false", fixed: noTiers, Minor: true},
	{Name: "remote.log.delete.on.disable", Type: Boolean, Default: "false", fixed: noTiers, Minor: true},
	{Name: "remote.storage.enable", Type: Boolean, Default: "false", fixed: noTiers, Minor: true},
	{Name: RetentionBytes, Type: Long, Default: "-1", least: -1},
	{Name: RetentionMillis, Type: Long, Default: "-1", least: -1},
	{Name: "segment.bytes", Type: Int, Default: "1073741824", least: 14, Minor: true},
	{Name: "segment.index.bytes", Type: Int, Default: "10485760", least: 4, Minor: true},
	{Name: "segment.jitter.ms", Type: Long, Default: "0", Minor: true},
	{Name: "segment.ms", Type: Long, Default: "604800000", least: 1, Minor: true},
	{Name: "unclean.leader.election.enable", Type: Boolean, Default: "false", fixed: "no replica that lacks a saved record leads"},
}

// Keys lists every setting, by name.
func Keys() []Key { return slices.Clone(keys) }

// IsRetention reports whether the setting limits the age or the size of what a topic keeps.
func (k Key) IsRetention() bool { return k.Name == RetentionMillis || k.Name == RetentionBytes }

func findKey(name string) (Key, error) {
	at := slices.IndexFunc(keys, func(key Key) bool { return key.Name == name })
	if at < 0 {
		return Key{}, fmt.Errorf("a topic has no setting %.80q", name)
	}
	return keys[at], nil
}

// normalize checks a value, and spells it as it is stored. Like Kafka it ignores white space, and the case of a flag.
func (k Key) normalize(value string) (string, error) {
	value = strings.TrimSpace(value)
	if k.Type == Boolean {
		value = strings.ToLower(value)
	}
	switch {
	case value == k.Default:
		return value, nil
	case k.fixed != "":
		return "", fmt.Errorf("%s can only be %q in Tideline, where %s", k.Name, k.Default, k.fixed)
	case k.Type == Boolean:
		if value != "true" && value != "false" {
			return "", fmt.Errorf("%s is true or false, unlike %.80q", k.Name, value)
		}
		return value, nil
	case k.Type == Double:
		if !isFraction(value) {
			return "", fmt.Errorf("%s is a plain decimal from 0 to 1, unlike %.80q", k.Name, value)
		}
		return value, nil
	case k.Name == CleanupPolicy:
		policies := splitList(value)
		if len(policies) == 0 || slices.ContainsFunc(policies, func(policy string) bool { return policy != "delete" && policy != "compact" }) {
			return "", fmt.Errorf("%s is delete, compact or both, unlike %.80q", k.Name, value)
		}
		return strings.Join(policies, ","), nil
	}
	return k.normalizeNumber(value)
}

func (k Key) normalizeNumber(value string) (string, error) {
	most := int64(math.MaxInt64)
	if k.Type == Int {
		most = math.MaxInt32
	}
	number, err := strconv.ParseInt(value, 10, 64)
	switch {
	case err != nil || number < k.least || number > most:
		return "", fmt.Errorf("%s is a whole number from %d to %d, unlike %.80q", k.Name, k.least, most, value)
	case k.Name == MaxMessageBytes && number > largestBatch:
		return "", fmt.Errorf("%s is unset or at most %d in Tideline, where a record has at most %d bytes", k.Name, largestBatch, wire.MaxEntryBytes)
	}
	return strconv.FormatInt(number, 10), nil
}

// splitList leaves out repeats.
func splitList(value string) (items []string) {
	for item := range strings.SplitSeq(value, ",") {
		if item = strings.TrimSpace(item); item != "" && !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	return items
}

func isFraction(value string) bool {
	const longestSpelling = 24
	whole, decimals, _ := strings.Cut(value, ".")
	isBelowOne := strings.Trim(whole, "0") == "" && strings.Trim(decimals, "0123456789") == "" && whole+decimals != ""
	isOne := whole == "1" && strings.Trim(decimals, "0") == ""
	return (isBelowOne || isOne) && len(value) <= longestSpelling
}
