package topics

import (
	"slices"

	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// SetDate gives the leader's date, in milliseconds, by which batches are stamped and records' own dates are judged.
func (p *Plan) SetDate(date int64) { p.date = date }

// MayScreenRows reports whether any topic's settings could refuse or change a small append.
func (p *Plan) MayScreenRows() bool { return p.table.policies.screeningRows > 0 || len(p.planned) > 0 }

// MayScreenRow is the same for one row. That of a Kafka producer has its batch's true latest date, which is all that Kafka's usual limit needs.
func (p *Plan) MayScreenRow(topic string, row *wire.Row) bool {
	policy := p.Policy(topic)
	if row.IsProduce() && policy.AdmitsDate(row.MaxTime(), p.date) {
		policy.AfterMillis = topicconfig.Unlimited
	}
	return policy.ScreensRows()
}

// policyOfStream also gives the topic's name and the partition. A stream that can be no partition is its own name, and has no settings.
func (p *Plan) policyOfStream(stream string) (topic string, partition int, policy topicconfig.Policy) {
	if topic, partition, isPartition := wire.StreamPartition(stream); isPartition {
		return topic, partition, p.Policy(topic)
	}
	return stream, 0, topicconfig.PolicyOf(nil)
}

// CheckBatches returns the refusal of the first of these batches of a request that its topic's settings forbid, or nil.
func (p *Plan) CheckBatches(request *wire.AppendRequest, batches []wire.StreamBatch) *wire.Result {
	if p.table.policies.screening == 0 && len(p.planned) == 0 && !request.HasLarge || request.IsPiece() {
		return nil
	}
	// What the request says of its records spares a look at them, unless it has several batches.
	has := func(said bool, batch wire.Batch, is func(wire.RawRecord) bool) bool {
		return said && (len(request.Batches) == 1 || hasRecord(batch, is))
	}
	commitsTxn := request.Rider != nil && request.Rider.Txn != nil && !request.Stages()
	for _, part := range batches {
		name, partition, policy := p.policyOfStream(part.Stream)
		if policy.RefusesAppends {
			if row, _, _ := p.Row(name); partition < len(row.Starts) { // Or the topic never had this partition.
				return new(wire.Refusal(wire.NoTopic, "topic %q was deleted, and an append would bring it back without its partitions and settings: create it again", name))
			}
		}
		keyless := has(policy.Compacted && request.Keyless, part.Batch, func(record wire.RawRecord) bool { return record.Key == nil })
		if refusal := CheckPolicy(name, policy, part.Batch, keyless); refusal != nil {
			return refusal
		}
		if commitsTxn { // The rest was judged as each batch was staged.
			continue
		}
		isOver := request.HasLarge && int64(len(part.Batch)) > policy.MaxLargeBytes
		if has(isOver, part.Batch, func(record wire.RawRecord) bool { return record.Size() > wire.MaxEntryBytes }) {
			return new(wire.Refusal(wire.TooLarge, "too large: an entry for %q has over %d bytes, in a batch of %d as it is sent: "+
				"for more than %d, give its topic a max.message.bytes", name, wire.MaxEntryBytes, len(part.Batch), policy.MaxLargeBytes))
		}
		if policy.LimitsDates() && p.isMisdated(policy, part.Batch, request.ToTopic) {
			refusal := wire.Refusal(wire.Invalid, "a record's date is further from the leader's, %d, than topic %q allows by "+
				"message.timestamp.before.max.ms or message.timestamp.after.max.ms", p.date, name)
			refusal.Offset = wire.Misdated
			return &refusal
		}
	}
	return nil
}

// isMisdated takes the latest date from the header if Check has made that true, as it does for Kafka's producers.
func (p *Plan) isMisdated(policy topicconfig.Policy, batch wire.Batch, isHeaderTrue bool) bool {
	if isHeaderTrue && policy.BeforeMillis == topicconfig.Unlimited {
		return !policy.AdmitsDate(batch.MaxTime(), p.date)
	}
	return hasRecord(batch, func(record wire.RawRecord) bool { return !policy.AdmitsDate(record.Time, p.date) })
}

// CheckPolicy is the part of CheckBatches that a transaction's commit repeats.
func CheckPolicy(topic string, policy topicconfig.Policy, batch wire.Batch, keyless bool) *wire.Result {
	if int64(len(batch)) > policy.MaxBatchBytes {
		return new(wire.Refusal(wire.TooLarge, "the batch has %d bytes, and topic %q has max.message.bytes=%d", len(batch), topic, policy.MaxBatchBytes))
	}
	if policy.Compacted && keyless {
		return new(wire.Refusal(wire.Invalid, "topic %q is compacted, so each of its records needs a key", topic))
	}
	return nil
}

func hasRecord(batch wire.Batch, is func(wire.RawRecord) bool) (found bool) {
	_ = batch.Scan(func(record wire.RawRecord) { found = found || is(record) }) // It has passed Check.
	return found
}

// Stamp dates those batches of an admitted append whose topics ask for that. It replaces them with copies, since a door may send
// the originals again, and other nodes may hold them.
func (p *Plan) Stamp(saving *wire.Append) {
	if p.table.policies.stamping == 0 && len(p.planned) == 0 {
		return
	}
	isOwn := false
	for i, part := range saving.Batches {
		if _, _, policy := p.policyOfStream(part.Stream); policy.Stamps {
			if !isOwn {
				saving.Batches, saving.Copy, isOwn = slices.Clone(saving.Batches), nil, true
			}
			saving.Batches[i].Batch = part.Batch.Stamped(p.date)
		}
	}
}
