package shelf

import (
	"tideline/internal/core/base/assert"
	"tideline/internal/core/state/groups"
	"tideline/internal/core/state/producers"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// ObstacleToClient is obstacleTo, for a write's client ID.
func (p *Plan) ObstacleToClient(id string, hasRoom bool, unknown *[]string) streams.Obstacle {
	if !p.IsMovingClient(id) && !p.shelf.MayHaveClient(id) {
		return streams.NoObstacle
	}
	return p.obstacleOnShelf(clientPrefix+id, hasRoom, unknown)
}

// ObstacleToProducer is the same, for any producer that a write has.
func (p *Plan) ObstacleToProducer(request *wire.AppendRequest, hasRoom bool, unknown *[]string) streams.Obstacle {
	part := request.Batches[0]
	mark, marked := part.Batch.Producer()
	if !marked || request.Stages() || mark.ID > p.Producers.HighestShelved {
		return streams.NoObstacle
	}
	isAway := func(key string) bool {
		return p.moving[producerPrefix+key] || p.shelf.mayHaveProducer(mark.ID, key)
	}
	own := producers.Key(mark.ID, request.Owner, part.Stream)
	if !isAway(own) {
		return streams.NoObstacle
	}
	worst := p.obstacleOnShelf(producerPrefix+own, hasRoom, unknown)
	for _, other := range p.shelf.Accounts.NamesakesOf(request.Owner) {
		if key := producers.Key(mark.ID, other, part.Stream); isAway(key) {
			worst = max(worst, p.obstacleOnShelf(producerPrefix+key, hasRoom, unknown))
		}
	}
	return worst
}

// RequireOffShelf stops a leader that would take a shelved producer for a new one.
func (p *Plan) RequireOffShelf(id uint64, key string) {
	if rows := p.shelf; id <= p.Producers.HighestShelved {
		name := producerPrefix + key
		assert.That(!p.moving[name] && (!rows.mayHaveProducer(id, key) || rows.Streams.LifeOf(table.KeyOf(name)).Shelved == ""), "a produce has been sifted")
	}
}

// ObstacleToGroup lets a roster change alone, so that a group can still read while the disks are full.
func (p *Plan) ObstacleToGroup(change *wire.ChangeGroup, hasRoom bool, unknown *[]string) streams.Obstacle {
	name := GroupPrefix + change.Name
	if g := p.shelf.Groups.Get(change.Name); g == nil || !g.IsShelved && !p.moving[name] || !groups.NeedsOffsets(change) {
		return streams.NoObstacle
	}
	return p.obstacleOnShelf(name, hasRoom, unknown)
}

// obstacleOnShelf is for a row that is moving, or that its table lacks.
func (p *Plan) obstacleOnShelf(name string, hasRoom bool, unknown *[]string) streams.Obstacle {
	if p.moving[name] {
		return streams.Unapplied
	}
	if !p.shelf.knows(name) {
		*unknown = append(*unknown, name)
		return streams.Unfetched
	}
	switch content := p.shelf.Streams.LifeOf(table.KeyOf(name)); {
	case content.Shelved == "":
		return streams.NoObstacle
	case !hasRoom:
		return streams.Crowded
	case !p.hasMemoryFor(content.Owner):
		p.AwaitExpiry()
		return streams.Crowded
	}
	p.log.Load(name)
	return streams.Unloaded
}

// hasMemoryFor lets a row come back whatever its user's quota, but keeps the last of the pool for those who are within their shares.
func (p *Plan) hasMemoryFor(owner string) bool {
	const lastDivisor = 20
	return p.Budget.SharedBytesLeft(quota.Usage{}) >= p.Limits.Quotas.TotalBytes/lastDivisor || p.Budget.SharedBytesLeft(p.Budget.UsedBy(owner)) >= 0
}

// unshelving plans the loading of a row from the shelf and returns it, or nil if that is not called for.
func (p *Plan) unshelving(name string, isWanted func(streams.Life) bool) streams.Encoded {
	if p.moving[name] || !p.shelf.knows(name) {
		return nil
	}
	row := streams.Row{Life: p.shelf.Streams.LifeOf(table.KeyOf(name))}
	if row.Shelved == "" || !isWanted(row.Life) {
		return nil
	}
	p.beginMoving(name)
	return wire.Marshal(nil, &row)
}

// ObstacleToTxn is obstacleTo, for a write's transactional ID.
func (p *Plan) ObstacleToTxn(name, owner string, hasRoom bool, unknown *[]string) streams.Obstacle {
	key := wire.WithOwner(name, owner)
	if name == "" || !p.moving[txnPrefix+key] && (p.shelf.Cold.Shelved.Txns == 0 || new(p.Txns.Row(key)).Exists()) {
		return streams.NoObstacle
	}
	return p.obstacleOnShelf(txnPrefix+key, hasRoom, unknown)
}

// PlanReturn plans the loading of a row for which there is memory, and returns it. Otherwise it returns nil.
func (p *Plan) PlanReturn(name string) streams.Encoded {
	return p.unshelving(name, func(content streams.Life) bool { return p.hasMemoryFor(content.Owner) })
}
