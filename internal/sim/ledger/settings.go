package ledger

import (
	"maps"
	"strconv"

	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// topicSettings has the own settings of each topic that has been created or configured, and the cluster's defaults.
type topicSettings map[string]ownSettings

type ownSettings struct {
	values   map[string]string
	inherits bool
}

func (all *topicSettings) set(command *wire.SetTopic) {
	if *all == nil {
		*all = topicSettings{}
	}
	if delete(*all, command.Name); command.Partitions == 0 && command.Name != wire.TopicDefaults {
		return
	}
	(*all)[command.Name] = ownSettings{map[string]string{}, command.WasCreated()}
	for _, setting := range command.Settings {
		(*all)[command.Name].values[setting.Name] = setting.Value
	}
}

// of is those that hold for a topic.
func (all topicSettings) of(topic string) map[string]string {
	own, defaults := all[topic], all[wire.TopicDefaults].values
	if !own.inherits || len(defaults) == 0 {
		return own.values
	}
	settings := maps.Clone(defaults)
	maps.Copy(settings, own.values)
	return settings
}

// checkDatesAndSizes holds a committed batch to its topic's settings. The leader went by its date at some time before it sealed the frame.
func checkDatesAndSizes(l *Ledger, part wire.StreamBatch, frame *sealed) {
	topic, _, _ := wire.StreamPartition(part.Stream)
	settings := l.removals.topics.of(topic)
	stamps := settings["message.timestamp.type"] == "LogAppendTime"
	if stamps != part.Batch.IsStamped() {
		l.fail(failure.SettingsHold, "in the frame %v a batch of %q is stamped: %t, under %v", frame.LogID(), part.Stream, !stamps, settings)
	}
	if topic != TrimmedTopic && !stamps {
		return
	}
	slack := l.removals.widestSkew().Milliseconds() + sealingMillis
	isBeyond := func(setting string, by int64) bool {
		limit, err := strconv.ParseInt(settings[setting], 10, 64)
		return stamps && by > slack || !stamps && err == nil && by-slack > limit
	}
	_ = part.Batch.Scan(func(record wire.RawRecord) { // addBatch has parsed it.
		ahead := record.Time - frame.Time()
		if !l.WasHastened && (isBeyond("message.timestamp.after.max.ms", ahead) || isBeyond("message.timestamp.before.max.ms", -ahead)) {
			l.fail(failure.SettingsHold, "the frame %v has a record of %q that is dated %d ms after it, under %v", frame.LogID(), part.Stream, ahead, settings)
		}
		if record.Size() > wire.MaxEntryBytes && l.Formats.Present() < 9 {
			l.fail(failure.Bridged, "the frame %v has an entry of %d bytes", frame.LogID(), record.Size())
		}
	})
}

// sealingMillis is more than a leader takes from a decision to its frame, even one that is paused in between.
const sealingMillis = 20_000
