package state

import (
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// plannedLog is the Log of every part's plan: all that they may ask of the rest of the planner.
type plannedLog struct{ p *Planner }

func (l plannedLog) Entries() wire.Index { return l.p.entries }

func (l plannedLog) Format() wire.Format { return l.p.state.Format() }

func (l plannedLog) Outset() wire.Outset { return presentOutset(l.p.state) }

func (l plannedLog) NextOffset(stream string) wire.Offset { return l.p.nextOffset(stream) }

func (l plannedLog) IsUnused(name string) bool {
	return !streams.IsShelfName(name) && hasNoRow(l.p, name)
}

func (l plannedLog) IsNewStream(name string) bool { return l.p.isNewStream(name) }

func (l plannedLog) Implied(name string, row wire.Topic) wire.Topic { return l.p.topicOfRow(name, row) }

func (l plannedLog) MayDeleteOld() bool { return len(l.p.state.Consents) > 0 }

func (l plannedLog) AwaitDeletion(topic string) *wire.Result { return l.p.Txns().AwaitPiecesFor(topic) }

func (l plannedLog) PlanDeletion(topic string) { l.p.planTopicDeletion(topic) }

func (l plannedLog) Topic(name string) wire.Topic { return l.p.topic(name) }

func (l plannedLog) NextPlace(stream string) wire.Offset {
	return wire.Lift(l.p.floor, l.p.nextOffset(stream))
}

func (l plannedLog) CheckPolicies(request *wire.AppendRequest) *wire.Result {
	return l.p.checkPolicies(request, request.Batches)
}

func (l plannedLog) RefuseClosed(stream string) *wire.Result {
	return l.p.Cold().refuseClosed([]wire.StreamBatch{{Stream: stream}})
}

func (l plannedLog) RefuseNewTxn(user string) *wire.Result {
	return l.p.shelf.RefuseUnkeepable("transactional IDs", user, l.p.shelf.ShelfRoom)
}

func (l plannedLog) Applied() wire.LogID { return l.p.state.LogID }

func (l plannedLog) DatedFrom() wire.LogID { return l.p.state.Precedents.Horizon }

func (l plannedLog) Issued() uint64 { return l.p.clients.Issued }

func (l plannedLog) Append(request *wire.AppendRequest, hasRoom bool, charge quota.Usage) Decision {
	return l.p.append(request, hasRoom, charge)
}

func (l plannedLog) RequireOffShelf(id uint64, key string) { l.p.shelf.RequireOffShelf(id, key) }

func (l plannedLog) Head(stream string) index.Head {
	_, head, _ := l.p.state.Streams.HeadOf(table.KeyOf(stream))
	return head
}

func (l plannedLog) AppliedEntries() wire.Index { return l.p.state.Entries() }

func (l plannedLog) ForgetBusyClient(id string) { l.p.familiar.forgetClient(id) }

func (l plannedLog) Cursor(name string) wire.Cursor { return l.p.cursors.Cursor(name) }

func (l plannedLog) HasUser(name string) bool { return l.p.state.Users.Find(name) != nil }

func (l plannedLog) IsCrowded() bool { return l.p.Cold().isCrowded() }

func (l plannedLog) DeletesStreams() bool { return len(l.p.deletions) > 0 }

func (l plannedLog) Load(name string) { l.p.toLoad = append(l.p.toLoad, name) }
