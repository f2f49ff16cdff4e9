package wire

import (
	"strconv"
	"strings"
)

const (
	// WholeLogTopic is the read-only topic that shows every entry, with its index as its offset.
	WholeLogTopic = "_all"
	// TopicDefaults is the name under which the cluster's defaults for topics are changed and kept, as the settings of a topic that has
	// no partitions. It needs format 9.
	TopicDefaults = WholeLogTopic
	// MaxPartitions bounds one topic's partitions.
	MaxPartitions = 1024
	// MaxAllPartitions bounds the partitions of all topics that were created, and so the work of describing them.
	MaxAllPartitions = 1 << 18

	maxTopicBytes = 249
	// PartitionMark is not allowed in a topic's name, so no stream belongs to two topics.
	PartitionMark = "#"
)

// IsTopicName reports whether Kafka's rules allow the name, and it is not the whole log's.
func IsTopicName(name string) bool {
	for _, c := range []byte(name) {
		if !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '.' || c == '_' || c == '-') {
			return false
		}
	}
	return name != "" && name != "." && name != ".." && name != WholeLogTopic && len(name) <= maxTopicBytes
}

// IsKafkasOwnTopic reports whether Apache Kafka keeps its own state in a topic of this name. Tideline keeps that elsewhere, and
// an empty topic would tell those who read it that there are no groups or transactions. So none is created.
func IsKafkasOwnTopic(name string) bool {
	return name == "__consumer_offsets" || name == "__transaction_state" || name == "__share_group_state"
}

// PartitionStream names the stream that is a topic's partition: "orders" for partition 0, and then "orders#1".
func PartitionStream(topic string, partition int) string {
	if partition == 0 {
		return topic
	}
	return topic + PartitionMark + strconv.Itoa(partition)
}

// MayBeLaterPartition is a quick test that every partition's stream passes, but for partition 0's.
func MayBeLaterPartition(stream string) bool { return strings.Contains(stream, PartitionMark) }

// StreamPartition undoes PartitionStream, and reports whether that could have made the name.
func StreamPartition(stream string) (topic string, partition int, ok bool) {
	topic, number, marked := strings.Cut(stream, PartitionMark)
	if !marked {
		return topic, 0, IsTopicName(topic)
	}
	partition, err := strconv.Atoi(number)
	return topic, partition, err == nil && '1' <= number[0] && number[0] <= '9' && IsTopicName(topic)
}

// Topic is how Kafka's clients see some streams. It owns no entries. A Topic is never changed in place.
type Topic struct {
	Partitions uint32 // 0 if the topic was never created, or has been deleted.
	// AwaitsCreation says that a deleted topic had settings or several partitions, so no append may bring it back without them.
	AwaitsCreation bool
	// WasImplied says that nobody created it: it began with an append, and was then configured or grown. It is set from format 9 on,
	// and no client is told.
	WasImplied bool
	// Starts hides each partition's entries before an offset. So a topic that is deleted and created again is empty,
	// and an entry still has one offset, whichever door it is read through. Only a Trim hides entries from
	// the other doors. In a TopicView the starts include those.
	Starts   []Offset
	Settings Settings
	Birth    Birth
}

// Birth tells a topic from all others that have had its name. Each creation sets it, and so does each deletion, for the topic that
// an append may then imply. It is 0 until then.
type Birth uint64

// WasCreated is asked of a row, and says whether the cluster's defaults hold for it. They never reach a stream that began with an
// append, or its first setting could cost it its history. One that was configured before format 9 is known by having no Birth.
func (t Topic) WasCreated() bool { return t.Partitions > 0 && !t.WasImplied && t.Birth != 0 }

// Start is the first offset that the partition shows.
func (t Topic) Start(partition int) Offset {
	if partition < len(t.Starts) {
		return t.Starts[partition]
	}
	return 0
}

const tagSetTopicV3, tagSetTopic = 104, 180

// SetTopic is the command that creates, changes or deletes a topic.
type SetTopic struct {
	Name string
	Topic
	Owner string // The user who asked, if there is security.
	// Trimmed is how many partitions a deleted topic had. The command is also a Trim of each of them to its start.
	Trimmed uint32

	oldTag uint8 // If it was read from the log under one. The first two have no settings or trims, and the first has no owner.
}

// IsOld reports whether the command was written under an older tag, which leaves offsets and transactions alone.
func (s *SetTopic) IsOld() bool { return s.oldTag != 0 }

// FirstFormat holds back the flag that an older node cannot parse.
func (s *SetTopic) FirstFormat() Format {
	if s.WasImplied {
		return 9
	}
	return BaseFormat
}

// size is no less than the encoding. One request can bring tens of thousands of these, so it encodes nothing.
func (s *SetTopic) size() int {
	const framing = 27
	size := framing + len(s.Name) + len(s.Owner) + s.Settings.Size()
	for _, start := range s.Starts {
		size += uintBytes(uint64(start))
	}
	return size
}

// TopicAction is what a TopicRequest does.
type TopicAction uint8

const (
	// CreateTopic makes a topic of so many Partitions, with Changes to the default settings. Result.Sequence is its Birth.
	CreateTopic TopicAction = iota
	// GrowTopic raises the number of its Partitions.
	GrowTopic
	// DeleteTopic removes the topic and all that it holds.
	DeleteTopic
	// TrimTopic removes the entries of one Partition that come Before an offset. Result.Offset is the new start.
	TrimTopic
	// ChangeSettings makes Changes to the topic's settings.
	ChangeSettings
	// ReplaceSettings first resets them all.
	ReplaceSettings
	// TrimStream is TrimTopic for the stream of any Name.
	TrimStream
	// EraseStream erases the Ranges of the stream of any Name. Result.Sequence is the erasure's number.
	// A DryRun gives instead, as Result.Index, the number of the newest open transaction with records for that stream's topic, or 0.
	// With Staged it takes one step of that search. For both, with Partitions of 1, only that stream counts.
	EraseStream
	// CloseStream makes a stream refuse all further appends, provided that its next offset is Before.
	CloseStream
	// DeleteStream removes a stream and its entries, on the same condition.
	DeleteStream
)

// TopicRequest manages a topic.
type TopicRequest struct {
	Route
	Ticket     Ticket
	Action     TopicAction
	DryRun     bool // Answer as usual, but change nothing.
	ToEnd      bool // Before is where the door found the end, and not an offset that its client named.
	Name       string
	Partitions uint32
	Partition  uint32
	Before     Offset
	Ranges     OffsetRanges
	Staged     *StagedSearch
	Changes    []SettingChange
	Birth      *Birth // If not nil, no other topic of that name will do.
	Owner      string // The user who asks, if there is security. The session sets it.
}

// ChangesDefaults reports whether the request is about TopicDefaults.
func (r *TopicRequest) ChangesDefaults() bool {
	return r.Name == TopicDefaults && (r.Action == ChangeSettings || r.Action == ReplaceSettings)
}

// TextBytes is about how much memory the request's names and values take.
func (r *TopicRequest) TextBytes() int {
	const rangeBytes = 20
	bytes := len(r.Name) + len(r.Owner) + rangeBytes*len(r.Ranges)
	for _, change := range r.Changes {
		bytes += change.size()
	}
	if r.Staged != nil {
		bytes += len(r.Staged.Key)
	}
	return bytes
}

func (b *Birth) Fields(c *Codec) { Uint(c, b) }

func (t *Topic) Fields(c *Codec) { t.fieldsWith(c, &t.AwaitsCreation) }

// StoredFields also has what no client is told.
func (t *Topic) StoredFields(c *Codec) { t.fieldsWith(c, &t.AwaitsCreation, &t.WasImplied) }

func (t *Topic) fieldsWith(c *Codec, flags ...*bool) {
	if t.fieldsButBirth(c); c.Since(6) {
		Uint(c, &t.Birth)
		c.Flags(flags...)
	}
}

func (t *Topic) fieldsButBirth(c *Codec) {
	t.codePartitions(c)
	if c.Since(5) {
		List(c, (*[]Setting)(&t.Settings))
	}
}

func (t *Topic) codePartitions(c *Codec) {
	Uint(c, &t.Partitions)
	Each(c, &t.Starts, Uint)
}

func (s *SetTopic) Fields(c *Codec) {
	c.Text(&s.Name)
	if s.oldTag == 0 || s.oldTag == tagSetTopicV3 {
		s.fieldsButBirth(c)
		Uint(c, &s.Trimmed)
	} else {
		s.codePartitions(c)
	}
	if s.oldTag != tagSetTopicV1 {
		c.Text(&s.Owner)
	}
	if s.oldTag == 0 {
		Uint(c, &s.Birth)
		c.Flags(&s.AwaitsCreation, &s.WasImplied)
	}
}

func (r *TopicRequest) Fields(c *Codec) {
	r.code(c)
	r.Ticket.Fields(c)
	Uint(c, &r.Action)
	c.Text(&r.Name)
	Uint(c, &r.Partitions)
	Uint(c, &r.Partition)
	Uint(c, &r.Before)
	List(c, (*[]OffsetRange)(&r.Ranges))
	List(c, &r.Changes)
	hasBirth, hasStaged := r.Birth != nil, r.Staged != nil
	c.Flags(&r.DryRun, &r.ToEnd, &hasBirth, &hasStaged)
	codeIf(c, &r.Birth, hasBirth)
	c.Text(&r.Owner)
	codeIf(c, &r.Staged, hasStaged)
}
