package fences

import (
	"slices"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/topics"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// stakes says what each call does, and what it would undo if it were late. Both are lists of keys, and a key is that of a subject
// plus a deed. Two that collided would only have a call refused.
type stakes struct {
	log    Log
	topics *topics.Plan
}

// The deeds. A call about some parts of its subject, such as settings or partitions, does somePart and each of its parts.
// One about all of them, or too many to list, does somePart and everyPart.
const (
	created uint64 = iota
	deleted
	grown
	claimed
	released
	regrouped
	somePart
	everyPart
	firstPart
	firstTrim = firstPart + 1<<32
)

// mostParts keeps a precedent small beside its request.
const mostParts = 16

func partNamed(name string) uint64 { return firstPart + uint64(wire.Checksum([]byte(name))) }

func keysOf(about subject, deeds ...uint64) []uint64 {
	key := about.key()
	for i := range deeds {
		deeds[i] += key
	}
	return deeds
}

// doneTo and undoneIn take no parts for all of them.
func doneTo(parts []uint64) []uint64 {
	if len(parts) == 0 {
		return []uint64{somePart, everyPart}
	}
	return append(parts, somePart)
}

func undoneIn(parts []uint64) []uint64 {
	if len(parts) == 0 {
		return []uint64{somePart}
	}
	return append(parts, everyPart)
}

// deedsOf gives no keys for a call that was refused. needsFrame is false for the calls that are too frequent to log for this alone.
func (s stakes) deedsOf(request wire.Write, decision *parts.Decision) (keys []uint64, needsFrame bool) {
	code := decision.Result.Code
	if r, isTopic := request.(*wire.TopicRequest); isTopic && r.Action == wire.DeleteTopic && r.Birth == nil && code == wire.NoTopic {
		code = wire.OK // Its client takes the topic for deleted, and may go on to make another.
	}
	if !code.Saved() {
		return nil, false
	}
	switch r := request.(type) {
	case *wire.TopicRequest:
		return topicDeeds(r), decision.Command != nil || r.Action != wire.TrimTopic && r.Action != wire.TrimStream || r.ToEnd
	case *wire.CursorRequest:
		return cursorDeeds(r), decision.Command != nil || r.Action != wire.ClaimShards
	case *wire.GroupRequest:
		return groupDeeds(r), true
	case *wire.UsersRequest:
		return s.userDeeds(r), true
	case *wire.TxnRequest:
		if wire.TicketOf(r) != nil {
			return keysOf(subjectOf(r), claimed), r.Action == wire.InitTxn
		}
	}
	return nil, false
}

func rivalsOf(request wire.Write) (none rivals) {
	switch r := request.(type) {
	case *wire.TopicRequest:
		return topicRivals(r)
	case *wire.CursorRequest:
		return rivals{slight: cursorRivals(r)}
	case *wire.GroupRequest:
		return rivals{slight: keysOf(groupSubject(r.Name), append(undoneIn(partitionsIn(r)), regrouped)...)}
	case *wire.UsersRequest:
		return userRivals(r)
	case *wire.TxnRequest:
		return rivals{slight: keysOf(subjectOf(r), claimed)}
	}
	return none
}

func settingsIn(r *wire.TopicRequest) (parts []uint64) {
	for i := 0; r.Action == wire.ChangeSettings && i < len(r.Changes) && len(r.Changes) <= mostParts; i++ {
		parts = append(parts, partNamed(r.Changes[i].Name))
	}
	return parts
}

// anyTopic is the subject of calls in bulk.
const anyTopic subject = "topics"

func topicDeeds(r *wire.TopicRequest) []uint64 {
	if r.DryRun {
		return nil
	}
	about, settings := topicSubject(r.Name), settingsIn(r)
	if r.Ticket.Bulk {
		about, settings = anyTopic, nil
	}
	switch r.Action {
	case wire.CreateTopic:
		return keysOf(about, created)
	case wire.GrowTopic:
		return keysOf(about, grown)
	case wire.DeleteTopic, wire.DeleteStream:
		return keysOf(about, deleted)
	case wire.ChangeSettings, wire.ReplaceSettings:
		return keysOf(about, doneTo(settings)...)
	case wire.TrimTopic:
		return keysOf(about, firstTrim+uint64(r.Partition))
	case wire.TrimStream:
		if topic, partition, isPartition := wire.StreamPartition(r.Name); isPartition {
			return keysOf(topicSubject(topic), firstTrim+uint64(partition))
		}
	}
	return nil
}

func topicRivals(r *wire.TopicRequest) (none rivals) {
	var grave, slight []uint64
	switch {
	case r.Action == wire.CreateTopic:
		slight = []uint64{deleted}
	case r.Action == wire.GrowTopic:
		slight = []uint64{deleted, created}
	case r.Action == wire.DeleteTopic && r.Birth != nil: // It names the one topic that it may delete.
		slight = []uint64{grown, somePart}
	case r.Action == wire.DeleteTopic:
		grave, slight = []uint64{deleted}, []uint64{created, grown, somePart}
	case r.Action == wire.TrimTopic && r.ToEnd:
		grave, slight = []uint64{deleted, firstTrim + uint64(r.Partition)}, []uint64{created}
	case r.Action == wire.ChangeSettings, r.Action == wire.ReplaceSettings:
		grave, slight = append(undoneIn(settingsIn(r)), deleted), []uint64{created}
	default:
		return none
	}
	own, bulk := topicSubject(r.Name).key(), anyTopic.key()
	ofBoth := func(deeds []uint64) (keys []uint64) {
		for _, deed := range deeds {
			keys = append(keys, own+deed, bulk+deed)
		}
		return keys
	}
	return rivals{ofBoth(grave), ofBoth(slight)}
}

// narrow goes by the topic as it is. A call has no rivals if it will be refused for a plainer reason, or will change nothing.
func (s stakes) narrow(undone rivals, r *wire.TopicRequest) (none rivals) {
	if r.ChangesDefaults() { // What it removes depends on every topic.
		return undone
	}
	if !wire.IsTopicName(r.Name) {
		return none
	}
	topic := s.log.Topic(r.Name)
	if topics.CheckRequest(r, topic).Code != wire.OK {
		return none
	}
	if r.Action != wire.ChangeSettings && r.Action != wire.ReplaceSettings {
		return undone
	}
	settings, refusal := s.topics.ChangeSettings(topic, r)
	switch {
	case refusal != nil || slices.Equal(settings, topic.Settings):
		return none
	case removesMore(s.topics.PolicyWith(topic, settings), s.topics.Policy(r.Name)):
		return undone
	}
	return rivals{slight: append(undone.slight, undone.grave...)}
}

func removesMore(next, old topicconfig.Policy) bool {
	compactsSooner := next.Compaction.LagMillis < old.Compaction.LagMillis || next.Compaction.TombstoneMillis < old.Compaction.TombstoneMillis
	return next.RetainMillis < old.RetainMillis || next.RetainBytes < old.RetainBytes || next.Compacted && (!old.Compacted || compactsSooner)
}

func cursorDeeds(r *wire.CursorRequest) []uint64 {
	switch r.Action {
	case wire.DeleteCursor:
		return keysOf(subjectOf(r), deleted)
	case wire.ClaimShards:
		return keysOf(subjectOf(r), claimed)
	case wire.ReleaseShards:
		return keysOf(subjectOf(r), released)
	}
	return nil
}

// cursorRivals gives none for a call that names a generation, since no generation ever comes back.
func cursorRivals(r *wire.CursorRequest) (keys []uint64) {
	switch {
	case r.Check() != nil:
	case r.Action == wire.SetCursor && r.Generation == 0:
		return keysOf(subjectOf(r), deleted)
	case r.Action == wire.ReleaseShards:
		return keysOf(subjectOf(r), claimed)
	case r.Action == wire.ClaimShards:
		for _, shard := range r.Names() {
			keys = append(keys, cursorSubject(shard).key()+deleted)
		}
		return append(keys, subjectOf(r).key()+released)
	}
	return keys
}

func groupSubject(name string) subject { return subject("group\x00" + name) }

// partitionsIn lists them all, however many: consumers that assign themselves partitions share a group, and must not be rivals.
func partitionsIn(r *wire.GroupRequest) (parts []uint64) {
	for _, offset := range r.CommittedOffsets {
		parts = append(parts, partNamed(offset.Topic)+uint64(offset.Partition)<<33)
	}
	return parts
}

// groupDeeds lets a change of members stand for all their commits. Nobody else may change the offsets until they have left.
func groupDeeds(r *wire.GroupRequest) []uint64 {
	switch {
	case len(r.Roster) > 0:
		return keysOf(groupSubject(r.Name), regrouped)
	case r.Origin.Connection != 0:
		return keysOf(groupSubject(r.Name), doneTo(partitionsIn(r))...)
	}
	return nil
}

// All changes of users have one subject for their tickets, and tools make many at once. So here each account has one for each aspect.
func accountSubject(name string, aspect wire.Aspect) subject {
	return subject("account\x00" + name + "\x00" + string(rune(aspect)))
}

// anyAccount stands for those of a call that names too many, or none.
const anyAccount = ""

func accountsIn(change *wire.ChangeUsers) []string {
	names := slices.Clone(change.Remove)
	for _, user := range change.Put {
		names = append(names, user.Name)
	}
	return names
}

func resourcesIn(r *wire.UsersRequest) (parts []uint64) {
	for _, checksum := range r.Resources {
		parts = append(parts, firstPart+uint64(checksum))
	}
	return parts
}

func (s stakes) userDeeds(r *wire.UsersRequest) (keys []uint64) {
	names := append(accountsIn(&r.Change), r.Others...)
	switch {
	case r.Change.Imports != 0:
		return nil
	case len(names) == 0 || len(names)*max(len(r.Resources), 1) > mostParts:
		names = []string{anyAccount}
	case r.Aspect == wire.AnyAspect: // To add a user is no rival of the first grants that follow.
		names = slices.DeleteFunc(names, func(name string) bool { return !s.log.HasUser(name) })
	}
	for _, name := range names {
		keys = append(keys, keysOf(accountSubject(name, r.Aspect), doneTo(resourcesIn(r))...)...)
	}
	return keys
}

func userRivals(r *wire.UsersRequest) (none rivals) {
	names := accountsIn(&r.Change)
	if len(names) == 0 {
		return none
	}
	var keys []uint64
	for _, name := range append(names, anyAccount) {
		for other := range wire.UserQuotas + 1 {
			if r.Aspect.Undoes(other) {
				keys = append(keys, keysOf(accountSubject(name, other), undoneIn(resourcesIn(r))...)...)
			}
		}
	}
	if r.Aspect == wire.Revocations || r.Aspect == wire.UserQuotas {
		return rivals{slight: keys}
	}
	return rivals{grave: keys}
}
