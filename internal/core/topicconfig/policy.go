package topicconfig

import (
	"math"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// Unlimited is the value of a limit that is not set.
const Unlimited = math.MaxInt64

// Policy is what a topic's settings ask of the log.
type Policy struct {
	Compacted bool // So every record needs a key.
	// MaxBatchBytes bounds a batch as it is sent, and MaxLargeBytes one that has an entry of over wire.MaxEntryBytes.
	MaxBatchBytes, MaxLargeBytes int64
	// RefusesAppends comes from no setting. See wire.Topic.AwaitsCreation.
	RefusesAppends bool
	// Stamps says that the leader dates each batch. Otherwise a record's own date may be so far before the leader's, or after it.
	Stamps                    bool
	BeforeMillis, AfterMillis int64
	// Compaction is zero unless it is Compacted. A pass is due when DirtyPermille of a partition's records are new and older than the lag,
	// or one of those is older than MaxLagMillis. One that is younger than SettleMillis may be left alone, as in Kafka's active segment.
	Compaction                                wire.Compaction
	DirtyPermille, SettleMillis, MaxLagMillis int64
	// A partition's records are trimmed once they are older than RetainMillis, or RetainBytes of newer ones follow them.
	RetainMillis, RetainBytes int64
	// PromisedMillis is how long the topic was explicitly told that its records last, or 0.
	PromisedMillis int64
}

// term is a setting that has an effect.
type term uint8

const (
	noTerm term = iota
	cleanup
	batchBytes
	stamps
	before
	after
	difference
	tombstoneLife
	minLag
	maxLag
	dirtyPermille
	settle
	retainMillis
	retainBytes
	termCount
)

// The bits of the term cleanup.
const deletes, compacts = 1, 2

// Terms are settings as numbers, so that an append can lay a topic's over the cluster's without reading any text. Nil sets nothing.
type Terms struct {
	isSet  [termCount]bool
	values [termCount]int64
}

// builtIn has every default.
var builtIn = func() (values [termCount]int64) {
	for _, key := range keys {
		if key.term != noTerm {
			values[key.term] = key.number(key.Default)
		}
	}
	return values
}()

// TermsOf interprets settings that Change has made.
func TermsOf(settings wire.Settings) (terms *Terms) {
	for _, setting := range settings {
		if key, err := Find(setting.Name); err == nil && key.term != noTerm {
			if terms == nil {
				terms = new(Terms)
			}
			terms.isSet[key.term], terms.values[key.term] = true, key.number(setting.Value)
		}
	}
	return terms
}

func (k Key) number(value string) (number int64) {
	switch {
	case k.term == cleanup:
		if strings.Contains(value, "delete") {
			number |= deletes
		}
		if strings.Contains(value, "compact") {
			number |= compacts
		}
	case k.term == stamps:
		if value == logAppendTime {
			number = 1
		}
	case k.term == dirtyPermille:
		whole, decimals, _ := strings.Cut(value, ".")
		number, _ = strconv.ParseInt(whole+(decimals + "000")[:3], 10, 64)
	case value == "-1":
		number = Unlimited
	default:
		number, _ = strconv.ParseInt(value, 10, 64)
	}
	return number
}

// PolicyOf is that of a topic with these settings, in a cluster that has no defaults.
func PolicyOf(settings wire.Settings) Policy { return TermsOf(settings).Over(nil) }

// plain is the policy of most topics.
var plain = Terms{values: builtIn}.policy()

// Over is the policy of a topic with these terms, in a cluster with those defaults.
func (t *Terms) Over(defaults *Terms) Policy {
	if t == nil && defaults == nil {
		return plain
	}
	all := Terms{values: builtIn}
	for _, layer := range [...]*Terms{defaults, t} {
		for i := 0; layer != nil && i < len(layer.isSet); i++ {
			if layer.isSet[i] {
				all.isSet[i], all.values[i] = true, layer.values[i]
			}
		}
	}
	return all.policy()
}

func (t Terms) policy() Policy {
	v := &t.values
	policy := Policy{
		Compacted: v[cleanup]&compacts != 0, MaxBatchBytes: v[batchBytes], MaxLargeBytes: v[batchBytes], Stamps: v[stamps] != 0,
		BeforeMillis: Unlimited, AfterMillis: Unlimited, RetainMillis: Unlimited, RetainBytes: Unlimited,
	}
	if policy.MaxBatchBytes == wire.MaxAppendBytes { // The log's own limit enforces that, and does not count the framing.
		policy.MaxBatchBytes, policy.MaxLargeBytes = Unlimited, Unlimited
	}
	if !t.isSet[batchBytes] {
		policy.MaxLargeBytes = KafkasLargestBatch
	}
	if !policy.Stamps { // As in Kafka, the older setting stands for either of the newer that is at its default.
		policy.BeforeMillis, policy.AfterMillis = limitOr(v[before], v[difference]), limitOr(v[after], v[difference])
	}
	if policy.Compacted {
		policy.Compaction = wire.Compaction{Compacts: true, LagMillis: v[minLag], TombstoneMillis: v[tombstoneLife]}
		policy.DirtyPermille, policy.SettleMillis, policy.MaxLagMillis = v[dirtyPermille], v[settle], v[maxLag]
	}
	if v[cleanup]&deletes != 0 { // As in Kafka, retention belongs to the policy "delete".
		policy.RetainMillis, policy.RetainBytes = v[retainMillis], v[retainBytes]
	}
	if policy.Compacted || t.isSet[retainMillis] {
		policy.PromisedMillis = policy.RetainMillis
	}
	return policy
}

func limitOr(limit, otherwise int64) int64 {
	if limit == Unlimited {
		return otherwise
	}
	return limit
}

// LimitsDates reports whether the policy refuses any record for its date.
func (p Policy) LimitsDates() bool { return p.BeforeMillis != Unlimited || p.AfterMillis != Unlimited }

// AdmitsDate judges a record's date by the leader's. Kafka's -1 stands for none.
func (p Policy) AdmitsDate(record, leader int64) bool {
	// The differences are unsigned, so that no date can overflow them.
	isEarly := record < leader && p.BeforeMillis != Unlimited && uint64(leader)-uint64(record) > uint64(p.BeforeMillis)
	isLate := record > leader && p.AfterMillis != Unlimited && uint64(record)-uint64(leader) > uint64(p.AfterMillis)
	return record == -1 || !isEarly && !isLate
}

// ScreensAppends reports whether the policy refuses or changes any append that a stream with no settings would take as it is.
func (p Policy) ScreensAppends() bool { return p.ScreensRows() || p.MaxBatchBytes != Unlimited }

// ScreensRows is the same for the small appends that travel as wire.Rows.
func (p Policy) ScreensRows() bool {
	return p.RefusesAppends || p.Compacted || p.Stamps || p.LimitsDates() || p.MaxBatchBytes < wire.MaxPlainBytes
}

// Expires reports whether the policy ever trims.
func (p Policy) Expires() bool { return p.RetainMillis != Unlimited || p.RetainBytes != Unlimited }
