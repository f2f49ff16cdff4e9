// Package topicconfig knows every setting that a Kafka topic has, and which of its values Tideline honours. Any other value
// is refused. It also says what a topic's settings and the cluster's defaults together ask of the log.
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

// The settings that other packages name.
const (
	CleanupPolicy     = "cleanup.policy"
	CompressionType   = "compression.type"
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

	// Broker is its name among a Kafka broker's settings, which is how Kafka's tools set the cluster's default. It may have none.
	Broker string

	least, most int64    // Of a number. A most of 0 leaves that to the type.
	choices     []string // Of a string.
	fixed       string   // Why no value but the default is honoured. Empty if others are.
	term        term     // Its effect, if it has any.
}

// KafkasLargestBatch is Kafka's default for max.message.bytes: a mebibyte, and a batch's offset and length.
const KafkasLargestBatch = wire.MaxEntryBytes + 12

const (
	longest       = "9223372036854775807"
	logAppendTime = "LogAppendTime"
	noThrottles   = "all topics are replicated together"
)

// keys is sorted by name. Those without a term say only how Kafka lays out, compresses and places its files, how long it waits at
// least, or what it may risk. They change no record that a client gets, so any value is kept.
var keys = []Key{
	{Name: CleanupPolicy, Broker: "log.cleanup.policy", Type: List, Default: "delete", term: cleanup},
	{Name: "compression.gzip.level", Broker: "compression.gzip.level", Type: Int, Default: "-1", least: 1, most: 9, Minor: true},
	{Name: "compression.lz4.level", Broker: "compression.lz4.level", Type: Int, Default: "9", least: 1, most: 17, Minor: true},
	{
		Name: CompressionType, Broker: CompressionType, Type: String, Default: "producer",
		choices: []string{"producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"},
	},
	{Name: "compression.zstd.level", Broker: "compression.zstd.level", Type: Int, Default: "3", least: -131072, most: 22, Minor: true},
	{Name: "delete.retention.ms", Broker: "log.cleaner.delete.retention.ms", Type: Long, Default: "86400000", term: tombstoneLife},
	{Name: "file.delete.delay.ms", Broker: "log.segment.delete.delay.ms", Type: Long, Default: "60000", Minor: true},
	{Name: "flush.messages", Broker: "log.flush.interval.messages", Type: Long, Default: "1", least: 1, Minor: true},
	{Name: "flush.ms", Broker: "log.flush.interval.ms", Type: Long, Default: "0", Minor: true},
	{Name: "follower.replication.throttled.replicas", Type: List, fixed: noThrottles, Minor: true},
	{Name: "index.interval.bytes", Broker: "log.index.interval.bytes", Type: Int, Default: "4096", Minor: true},
	{Name: "leader.replication.throttled.replicas", Type: List, fixed: noThrottles, Minor: true},
	{Name: "local.retention.bytes", Broker: "log.local.retention.bytes", Type: Long, Default: "-2", least: -2, Minor: true},
	{Name: "local.retention.ms", Broker: "log.local.retention.ms", Type: Long, Default: "-2", least: -2, Minor: true},
	{Name: "max.compaction.lag.ms", Broker: "log.cleaner.max.compaction.lag.ms", Type: Long, Default: longest, least: 1, term: maxLag, Minor: true},
	{Name: MaxMessageBytes, Broker: "message.max.bytes", Type: Int, Default: strconv.Itoa(wire.MaxAppendBytes), term: batchBytes},
	{Name: "message.downconversion.enable", Type: Boolean, Default: "false", Minor: true},
	{Name: "message.timestamp.after.max.ms", Broker: "log.message.timestamp.after.max.ms", Type: Long, Default: longest, term: after, Minor: true},
	{Name: "message.timestamp.before.max.ms", Broker: "log.message.timestamp.before.max.ms", Type: Long, Default: longest, term: before, Minor: true},
	{
		Name: "message.timestamp.difference.max.ms", Broker: "log.message.timestamp.difference.max.ms", Type: Long, Default: longest,
		term: difference, Minor: true,
	},
	{
		Name: "message.timestamp.type", Broker: "log.message.timestamp.type", Type: String, Default: "CreateTime",
		choices: []string{"CreateTime", logAppendTime}, term: stamps,
	},
	{Name: "min.cleanable.dirty.ratio", Broker: "log.cleaner.min.cleanable.ratio", Type: Double, Default: "0.5", term: dirtyPermille, Minor: true},
	{Name: "min.compaction.lag.ms", Broker: "log.cleaner.min.compaction.lag.ms", Type: Long, Default: "0", term: minLag},
	{Name: MinInSyncReplicas, Broker: MinInSyncReplicas, Type: Int, Default: "1", least: 1},
	{Name: "preallocate", Broker: "log.preallocate", Type: Boolean, Default: "false", Minor: true},
	{Name: "remote.log.copy.disable", Type: Boolean, Default: "false", Minor: true},
	{Name: "remote.log.delete.on.disable", Type: Boolean, Default: "false", Minor: true},
	{Name: "remote.storage.enable", Type: Boolean, Default: "false", Minor: true},
	{Name: RetentionBytes, Broker: "log.retention.bytes", Type: Long, Default: "-1", least: -1, term: retainBytes},
	{Name: RetentionMillis, Broker: "log.retention.ms", Type: Long, Default: "-1", least: -1, term: retainMillis},
	{Name: "segment.bytes", Broker: "log.segment.bytes", Type: Int, Default: "1073741824", least: 14, Minor: true},
	{Name: "segment.index.bytes", Broker: "log.index.size.max.bytes", Type: Int, Default: "10485760", least: 4, Minor: true},
	{Name: "segment.jitter.ms", Broker: "log.roll.jitter.ms", Type: Long, Default: "0", Minor: true},
	{Name: "segment.ms", Broker: "log.roll.ms", Type: Long, Default: "604800000", least: 1, term: settle, Minor: true},
	{Name: "unclean.leader.election.enable", Broker: "unclean.leader.election.enable", Type: Boolean, Default: "false"},
}

// ForBroker is the topic's setting for which a broker's is the default.
func ForBroker(name string) (Key, error) {
	at := slices.IndexFunc(keys, func(key Key) bool { return key.Broker == name && name != "" })
	if at < 0 {
		return Key{}, fmt.Errorf("%.80q is no default for topics, such as log.retention.ms, and only those can be changed here", name)
	}
	return keys[at], nil
}

// Keys lists every setting, by name.
func Keys() []Key { return slices.Clone(keys) }

// IsRetention reports whether the setting limits the age or the size of what a topic keeps.
func (k Key) IsRetention() bool { return k.Name == RetentionMillis || k.Name == RetentionBytes }

// HasEffect reports whether the setting can change what a client gets.
func (k Key) HasEffect() bool { return k.term != noTerm }

// CheckInSync refuses to promise that more replicas have each record than a commit waits for.
func CheckInSync(value string, replicas int) error {
	majority := replicas/2 + 1
	if wanted, _ := strconv.Atoi(strings.TrimSpace(value)); wanted > majority {
		return fmt.Errorf("%s is at most %d, since a record is saved once a majority of the %d replicas has it", MinInSyncReplicas, majority, replicas)
	}
	return nil
}

// Find is the setting of this name.
func Find(name string) (Key, error) {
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
	case k.Type == String:
		if !slices.Contains(k.choices, value) {
			return "", fmt.Errorf("%s is one of %s, unlike %.80q", k.Name, strings.Join(k.choices, ", "), value)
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
	most = cmp.Or(k.most, most)
	number, err := strconv.ParseInt(value, 10, 64)
	if err != nil || number < k.least || number > most {
		return "", fmt.Errorf("%s is a whole number from %d to %d, unlike %.80q", k.Name, k.least, most, value)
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
