package state

import (
	"cmp"
	"iter"
	"slices"

	"tideline/internal/core/state/blocks"
	"tideline/internal/core/state/quota"
	"tideline/internal/core/state/streams"
	"tideline/internal/core/state/table"
	"tideline/internal/core/storage/index"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
)

// ColdPlan is the part of a Planner that moves streams' rows into memory and out of it. No write may be decided until Sift has passed it,
// except by saveUsual, which needs only rows that are at hand.
type ColdPlan struct{ *Planner }

// Cold is cheap.
func (p *Planner) Cold() ColdPlan { return ColdPlan{p} }

// plannedRows is what a planner knows of streams' rows beyond the state.
type plannedRows struct {
	isTurning  bool
	toLoad     []string
	foundLoads []wire.LoadedRow
	expiring   map[string]bool
	sweptSlot  int
}

const (
	// mostRuns stops the turning while merges are far behind, since each search looks at every run.
	mostRuns = 48
	// The older generation lasts until the young one has this part of its size. By then the busy rows have moved over.
	olderLastsDivisor = 3
	// leastCrowdedBytes keeps a generation that is set very small from refusing what one wide append brings.
	leastCrowdedBytes = 1 << 20
)

func (c ColdPlan) isCrowded() bool {
	return c.limits.GenerationBytes > 0 && c.state.Streams.YoungBytes() > max(c.limits.GenerationBytes*5/4, leastCrowdedBytes)
}

// MustSift is false until the first rows are on their way out of memory.
func (c ColdPlan) MustSift() bool {
	cold := &c.state.Cold
	return cold.Generation > 0 || cold.Shelved.Count() > 0 || c.shelf.MovesAny()
}

// Sift says why a write cannot be decided yet, and adds its unknown names to a list. Without room nothing will be saved, so rows
// need only be known.
func (c ColdPlan) Sift(bundle *wire.AppendBundle, at int, hasRoom bool, unknown *[]string) (worst streams.Obstacle) {
	check := func(name string) {
		obstacle := c.obstacleTo(name, hasRoom)
		if worst = max(worst, obstacle); obstacle == streams.Unfetched {
			*unknown = append(*unknown, name)
		}
	}
	client := ""
	switch whole := bundle.WholeAt(at).(type) {
	case nil:
		for id, name := range namesOf(bundle, at, at+1) {
			client = cmp.Or(client, id)
			c.withTopic(name, check)
		}
		if rows, _ := bundle.Between(at, at+1); c.producers.HighestShelved > 0 && rows.At(0).HasProducer() {
			worst = max(worst, c.shelf.ObstacleToProducer(bundle.Write(at).(*wire.AppendRequest), hasRoom, unknown))
		}
	case *wire.GroupRequest:
		if staging := whole.Txn; staging != nil {
			worst = c.shelf.ObstacleToTxn(staging.Name, staging.TxnOwner, hasRoom, unknown)
		}
		for i := 0; i < len(whole.CommittedOffsets) && !c.state.KnowsStarts(); i++ { // For raisedPastDeletions.
			if offset := &whole.CommittedOffsets[i]; offset.Partition == 0 && offset.Offset >= 0 && c.obstacleTo(offset.Topic, false) == streams.Unfetched {
				worst, *unknown = max(worst, streams.Unfetched), append(*unknown, offset.Topic)
			}
		}
		return max(worst, c.shelf.ObstacleToGroup(&whole.ChangeGroup, hasRoom, unknown))
	case *wire.TxnRequest:
		c.eachName(whole, check)
		return max(worst, c.shelf.ObstacleToTxn(whole.Name, whole.Owner, hasRoom, unknown))
	case *wire.ClientRequest:
		client = whole.Client
	case *wire.AppendRequest:
		client = whole.Client
		c.eachName(whole, check)
		worst = max(worst, c.shelf.ObstacleToProducer(whole, hasRoom, unknown))
		if whole.Rider != nil && whole.Rider.Txn != nil {
			worst = max(worst, c.shelf.ObstacleToTxn(whole.Rider.Txn.Name, whole.Owner, hasRoom, unknown))
		}
	default:
		if c.eachName(whole, check); c.limits.KeepsTrail && trail.Concerns(whole) {
			worst = max(worst, obstacleToTrail(c, unknown))
		}
	}
	return max(worst, c.shelf.ObstacleToClient(client, hasRoom, unknown))
}

// namesOf yields the client ID and the stream of each of some writes' rows.
func namesOf(bundle *wire.AppendBundle, from, to int) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		rows, names := bundle.Between(from, to)
		for i := 0; i < rows.Len() && yield(rows.At(i).Names(names)); i++ {
			names = names[rows.At(i).NameBytes():]
		}
	}
}

func (c ColdPlan) obstacleTo(name string, hasRoom bool) streams.Obstacle {
	rows, k := &c.state.Streams, table.KeyOf(name)
	if name == "" || streams.IsShelfName(name) || rows.InMemory(k) {
		return streams.NoObstacle
	}
	value, isFetched := rows.Found.Get(k)
	isPinned := rows.IsPinned(name)
	if !isFetched && c.state.Cold.Generation > 0 && (isPinned || len(c.state.Cold.Runs) == 0) {
		// It has no row. A Placement must still know that once the first file has been adopted, or the topic deleted.
		rows.Found.Add(k, nil)
	}
	mustArrive := hasRoom && c.offsets.Newcomers.Get(k.Hash, name) == nil
	switch {
	case isPinned:
	case mustArrive && c.isCrowded():
		return streams.Crowded
	case !isFetched && len(c.state.Cold.Runs) > 0:
		return streams.Unfetched
	case mustArrive && value != nil:
		c.toLoad = append(c.toLoad, name)
		return streams.Unloaded
	}
	return streams.NoObstacle
}

// eachName visits every stream that deciding a write may look up.
func (c ColdPlan) eachName(write wire.Write, visit func(string)) {
	switch request := write.(type) {
	case *wire.AppendRequest:
		for i, part := range request.Batches {
			if rest := request.Batches[i:]; i%table.PrefetchGroup == 0 && len(rest) > 1 {
				c.prefetchStreams(rest[:min(len(rest), table.PrefetchGroup)])
			}
			if c.withTopic(part.Stream, visit); i < len(request.Targets) && request.Targets[i].Addressing == wire.AsTopic {
				c.unpinnedPartitions(part.Stream, 0, visit)
			}
		}
		for _, condition := range request.Conditions {
			visit(condition.Stream)
		}
		if request.Rider != nil && request.Rider.Txn != nil && !request.Stages() {
			c.stagedStreams(request.Rider.Txn.Name, request.Owner, visit)
		}
	case *wire.TxnRequest:
		for _, name := range request.Streams {
			c.withTopic(name, visit)
		}
		if request.Action == wire.CommitTxn {
			c.stagedStreams(request.Name, request.Owner, visit)
		}
	case *wire.TopicRequest:
		visit(request.Name)
		c.unpinnedPartitions(request.Name, min(request.Partitions, wire.MaxPartitions), visit)
	}
}

func (c ColdPlan) stagedStreams(txn, owner string, visit func(string)) {
	for _, staged := range c.Txns().Row(wire.WithOwner(txn, owner)).Streams {
		c.withTopic(staged.Name, visit)
	}
}

// withTopic also visits partition 0, if the name is of another. A topic that nobody created exists if that has entries.
func (c ColdPlan) withTopic(name string, visit func(string)) {
	if visit(name); wire.MayBeLaterPartition(name) {
		topic, _, _ := wire.StreamPartition(name)
		visit(topic)
	}
}

// unpinnedPartitions visits those that a topic is planned or asked to have, and has not got in the state.
func (c ColdPlan) unpinnedPartitions(name string, asked uint32, visit func(string)) {
	planned, _, _ := c.topics.Row(name)
	for partition := c.state.Topics.Get(name).Partitions; partition < max(asked, planned.Partitions); partition++ {
		visit(wire.PartitionStream(name, int(partition)))
	}
}

// Load asks for some rows that have just been fetched to be loaded, which spares their writes a round.
func (c ColdPlan) Load(names []string) { c.toLoad = append(c.toLoad, names...) }

// Loads plans the loading of up to about maxBytes of the rows that writes are waiting for. It returns nil if there are none.
func (c ColdPlan) Loads(maxBytes int) *wire.LoadRows {
	loaded := make([]wire.LoadedRow, 0, min(len(c.toLoad), blocks.BacklogRows))
	done := 0
	for ; done < len(c.toLoad) && maxBytes > 0; done++ {
		name := c.toLoad[done]
		if value := c.rowToLoad(name); value != nil {
			loaded = append(loaded, wire.LoadedRow{Name: name, Value: value})
			maxBytes -= loaded[len(loaded)-1].Size()
		}
	}
	if c.toLoad = slices.Delete(c.toLoad, 0, done); len(loaded) == 0 {
		return nil
	}
	return &wire.LoadRows{Rows: loaded}
}

// rowToLoad plans the loading of a row and returns it, or nil if that is not called for.
func (c ColdPlan) rowToLoad(name string) streams.Encoded {
	if streams.IsShelfName(name) {
		return c.shelf.PlanReturn(name)
	}
	rows, k := &c.state.Streams, table.KeyOf(name)
	value, _ := rows.Found.Get(k)
	if value == nil || c.offsets.Newcomers.Get(k.Hash, name) != nil || rows.InMemory(k) {
		return nil
	}
	c.offsets.Newcomers.Put(k.Hash, name, 0)
	return value
}

// usualCell is where the next offset of a stream is planned. It is nil if an append to it could be refused, would be charged, or must be sifted.
func (c ColdPlan) usualCell(stream table.Key) (planned *wire.Offset, head index.Head) {
	slot, head, isYoung := c.state.Streams.YoungHead(stream)
	if isYoung {
		planned = c.offsets.BySlot.At(slot)
	} else if planned, head = c.cellBeyondYoung(stream); head.Offset == 0 {
		return nil, head
	}
	if c.mayHaveEnded() {
		if life := c.lifeOf(stream); life.HasEnded() {
			return nil, head
		}
	}
	return planned, head
}

// beginUsual charges the open order for a stream that is known to be new, and returns its cell. Otherwise it returns nil.
func (c ColdPlan) beginUsual(stream table.Key) *wire.Offset {
	rows, newcomers := &c.state.Streams, &c.offsets.Newcomers
	if value, isFetched := rows.Found.Get(stream); value != nil || !isFetched && len(c.state.Cold.Runs) > 0 {
		return nil
	}
	if c.topics.MayChange() || newcomers.Get(stream.Hash, stream.Name) != nil || rows.InMemory(stream) || c.isCrowded() {
		return nil
	}
	charge := quota.StreamCharge(stream.Name)
	if charge.Add(c.order.charge); c.budget.Check(c.order.user, charge) != nil {
		return nil
	}
	c.order.charge = charge
	newcomers.Put(stream.Hash, stream.Name, 0)
	return newcomers.Get(stream.Hash, stream.Name)
}

// cellBeyondYoung gives a zero head unless the row is in the older generation, or is being loaded.
func (c ColdPlan) cellBeyondYoung(stream table.Key) (planned *wire.Offset, head index.Head) {
	var value streams.Encoded
	if slot, inOlder, found := c.state.Streams.Older.FindSlot(stream); found {
		planned, value = c.offsets.ByOlderSlot.At(slot), inOlder
		if cached := c.state.Streams.CachedInOlder(stream); cached != nil {
			return planned, cached.Head()
		}
	} else if planned = c.offsets.Newcomers.Get(stream.Hash, stream.Name); planned != nil {
		value, _ = c.state.Streams.Found.Get(stream)
	}
	return planned, value.Head()
}

// Turn plans the end of the older generation, or a new one, if that is due. Rows change their slots and some leave memory, so nothing
// more may be planned until it has been applied.
func (c ColdPlan) Turn() *wire.TurnRows {
	cold, young, full := &c.state.Cold, c.state.Streams.YoungBytes(), c.limits.GenerationBytes
	if full == 0 || young < full/olderLastsDivisor || cold.Flushing != 0 {
		return nil
	}
	keepsYoung := young < full || len(cold.Runs) > mostRuns
	if keepsYoung && c.state.Streams.Older.Slots() == 0 {
		return nil
	}
	c.isTurning = true
	return &wire.TurnRows{FileBytes: uint64(c.limits.RowFileBytes), KeepsYoung: keepsYoung}
}

// IsTurning reports whether a turn is planned and not yet applied.
func (c ColdPlan) IsTurning() bool { return c.isTurning }

// beginGeneration is called when nothing is planned.
func (c ColdPlan) beginGeneration() {
	c.isTurning = false
	if c.offsets.Follow(&c.state.Streams.Young.OnAdd, c.state.Streams.HeadOf); c.state.Streams.Older.Slots() > 0 {
		c.offsets.Older = &c.state.Streams.Older
	}
}

func (c ColdPlan) settle(command wire.Command) {
	switch command := command.(type) {
	case *wire.TurnRows:
		c.beginGeneration()
	case *wire.LoadRows:
		for _, row := range command.Rows {
			if streams.IsShelfName(row.Name) {
				c.shelf.EndMoving(row.Name)
				continue
			}
			c.blocks.NotePointers(row.Name, streams.Encoded(row.Value).Head()) // No block could be made while it was not in memory.
		}
	case *wire.ShelveRows:
		for _, row := range command.Rows {
			c.shelf.EndMoving(row.Name)
		}
	case *wire.ExpireStreams:
		for _, name := range command.Names {
			delete(c.expiring, name)
			c.blocks.Settle(name)
		}
	}
}

func (c ColdPlan) hasRow(stream table.Spot[index.Head, wire.Offset]) bool {
	return stream.Exists || c.state.Streams.BeyondYoung(stream.Key) != nil
}
