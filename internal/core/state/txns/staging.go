package txns

import (
	"slices"

	"tideline/internal/core/state/parts"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// A transaction that is not small leaves some of its user's share, so that it fails no small one, and no new producer, group or topic.
const smallTxnBytes, keptForOthersBytes = 1 << 20, 2 << 20

// Stage decides a batch of a transaction. A row outlives every transaction that it has open, so nothing has to be guessed
// about retries, as it has for idempotent producers.
func (p *Plan) Stage(request *wire.AppendRequest, hasRoom bool) parts.Decision {
	rider, part := request.Rider.Txn, request.Batches[0]
	row := p.Row(wire.WithOwner(rider.Name, request.Owner))
	stream := row.stream(part.Stream)
	if answer := p.judgeBatch(&row, &stream, request); answer != nil {
		// The batch before a gap was most likely refused for want of room too.
		switch isGap := answer.Code == wire.SequenceGap; {
		case isGap && !hasRoom:
			return parts.RefuseFull()
		case isGap && p.lacksRoomFor(&row, part.Batch):
			answer = p.refuseUnpublishable()
		}
		return parts.Decision{Result: *answer}
	}
	forecast := p.forecast(part.Stream, stream.records)
	action := wire.StageTxn
	if request.Keyless {
		action = wire.StageKeylessTxn
	}
	decision := p.change(&wire.ChangeTxn{
		Action: action, Name: rider.Name, Owner: request.Owner, Streams: []string{part.Stream},
		Staged: wire.StagedBatch{Batch: part.Batch, Digest: request.Digest, Weight: rider.Weight, Forecast: forecast, IsPromised: rider.PromisesOffset},
	}, hasRoom)
	if decision.Command != nil {
		decision.Result = wire.Result{Offset: forecast}
	}
	return decision
}

// forecast is the offset that a commit would now give the batch which follows so many of its records in a stream.
func (p *Plan) forecast(stream string, records wire.Offset) wire.Offset {
	return p.log.NextPlace(stream) + records
}

// checkPromises refuses a commit that would put a batch elsewhere than its producer was told.
func (p *Plan) checkPromises(row *Row) *wire.Result {
	for _, stream := range row.Streams {
		for staged, before := stream.newest, stream.records; staged != nil; staged = staged.older {
			if before -= wire.Offset(staged.Batch.Count()); staged.IsPromised && staged.Forecast != p.forecast(stream.Name, before) {
				return new(wire.Refusal(wire.Invalid, "another writer has taken offset %d of %q, which the transaction was promised", staged.Forecast, stream.Name))
			}
		}
	}
	return nil
}

func (p *Plan) judgeBatch(row *Row, stream *txnStream, request *wire.AppendRequest) *wire.Result {
	rider := request.Rider.Txn
	mark, _ := request.Batches[0].Batch.Producer()
	if refusal := row.checkProducer(&rider.TxnRef); refusal != nil {
		return refusal
	}
	if refusal := p.checkPartition(stream.Name); refusal != nil {
		return refusal
	}
	_, isKnown := row.find(stream.Name)
	switch {
	case !stream.isAdded && !rider.OwnEpoch:
		return new(wire.Refusal(wire.NoTxn, "partition %q is in no open transaction of %q", stream.Name, rider.Name))
	case row.mayBeLate(&rider.TxnRef, stream.Name):
		return row.askAgain()
	case mark.Sequence != stream.next:
		return stream.judgeRetry(mark, request.Digest)
	case !isKnown && len(row.Streams) >= wire.MaxTxnStreams:
		return refuseManyStreams()
	case row.weight+int(rider.Weight) > wire.MaxTxnBytes: // Told that the batch is too large, Java would split it and try again.
		return new(wire.Refusal(wire.Invalid, "a transaction has at most %d bytes of records, uncompressed, and this batch would bring it to %d: "+
			"commit more often", wire.MaxTxnBytes, row.weight+int(rider.Weight)))
	case row.staged == wire.MaxTxnBatches:
		return new(wire.Refusal(wire.Invalid, "a transaction has at most %d batches: let them grow larger, or commit more often", wire.MaxTxnBatches))
	case p.lacksRoomFor(row, request.Batches[0].Batch):
		return p.refuseUnpublishable()
	case row.bytes > smallTxnBytes && p.Budget.StateBytesLeft(request.Owner) < keptForOthersBytes+int64(len(request.Batches[0].Batch)):
		return new(wire.Refusal(wire.OverQuota, "open transactions fill the share of quotas.total_state_mb that %s has, and this one holds %d bytes: "+
			"commit more often, or ask the operator", quota.DescribeUser(request.Owner), row.bytes))
	case p.log.IsNewStream(stream.Name) && !p.topics.IsGrantedPartition(stream.Name):
		if refusal := p.Budget.Check(request.Owner, quota.StreamCharge(stream.Name)); refusal != nil {
			return refusal
		}
	}
	return p.log.CheckPolicies(request)
}

func (p *Plan) lacksRoomFor(row *Row, batch wire.Batch) bool {
	return p.needsPieces(row) && !p.hasRoomToPublish(row.bytes+int64(len(batch)))
}

// judgeRetry answers a batch that does not have the next number.
func (s *txnStream) judgeRetry(mark wire.Producer, digest wire.Digest) *wire.Result {
	for staged, looked := s.newest, 0; staged != nil && looked < wire.ProducerWindow; staged, looked = staged.older, looked+1 {
		switch original, _ := staged.Batch.Producer(); {
		case original.Sequence != mark.Sequence:
		case staged.Digest == digest:
			return &wire.Result{Repeat: true, Offset: staged.Forecast}
		default:
			return new(wire.Refusal(wire.SequenceConflict, "number %d of producer %d was staged with other contents", mark.Sequence, mark.ID))
		}
	}
	return new(wire.Refusal(wire.SequenceGap, "producer %d sent number %d, but its next is %d", mark.ID, mark.Sequence, s.next))
}

// StageOffsets decides a coordinator's request to put a group's offsets in a transaction.
func (p *Plan) StageOffsets(change *wire.ChangeGroup) *wire.Result {
	staging := change.Txn
	key := wire.WithOwner(staging.Name, staging.TxnOwner)
	row := p.Row(key)
	if refusal := row.checkProducer(&staging.TxnRef); refusal != nil {
		return refusal
	}
	if !row.IsOpen() && !staging.OwnEpoch {
		return new(wire.Refusal(wire.NoTxn, "transactional ID %q has no open transaction", staging.Name))
	}
	if row.MayBeEarlier(&staging.TxnRef) {
		return row.askAgain()
	}
	if row.stageOffsets(change, txnStep{clock: p.table.Clock}); len(row.offsets) > wire.MaxTxnOffsets {
		return new(wire.Refusal(wire.TooLarge, "a transaction has at most %d offsets", wire.MaxTxnOffsets))
	}
	// The commit cannot be refused for the group's limits and quotas, so they are applied now, to all that it would bring.
	whole := wire.ChangeGroup{Name: change.Name, Owner: change.Owner, Group: wire.Group{CommittedOffsets: row.committedOffsetsOf(change.Name)}}
	growth, refused := p.groups.Growth(&whole)
	if refused == nil {
		refused = p.Budget.Check(growth.User, growth.Charge)
	}
	if refused == nil {
		refused = p.planStep(key, quota.Reservation{Command: change, User: staging.TxnOwner}, func(row *Row, step txnStep) { row.stageOffsets(change, step) })
	}
	if refused == nil {
		growth.Command = change
		p.Budget.Reserve(growth)
	}
	return refused
}

// FenceLosers plans the aborts that an admitted roster brings, and reports whether there are any.
func (p *Plan) FenceLosers(roster *wire.ChangeGroup) (anyLost bool) {
	for _, key := range p.losersTo(roster) {
		p.planStep(key, quota.Reservation{}, failTxn)
		anyLost = true
	}
	return anyLost
}

func (p *Plan) losersTo(roster *wire.ChangeGroup) []string {
	return losersTo(roster, p.withPlanned(p.table.index.mayLoseTo(roster)), p.Row)
}

// AwaitLosers holds a roster back while a transaction that it would abort has been decided.
func (p *Plan) AwaitLosers(roster *wire.ChangeGroup) *wire.Result {
	if slices.ContainsFunc(p.losersTo(roster), func(key string) bool { return p.Row(key).Publishing }) {
		return stillPublishing()
	}
	return nil
}

// writersOf lists the open transactions that have records for a topic, in order.
func (p *Plan) writersOf(topic string) []string {
	return slices.DeleteFunc(p.withPlanned(p.table.index.byTopic[topic]), func(key string) bool { return !new(p.Row(key)).writesTopic(topic) })
}

// withPlanned adds to some of the state's transactions each that has a step planned, and puts them in order.
func (p *Plan) withPlanned(keys []string) []string {
	keys = slices.Concat(keys, p.planned.Names)
	slices.Sort(keys)
	return slices.Compact(keys)
}
