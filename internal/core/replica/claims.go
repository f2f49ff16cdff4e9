package replica

import (
	"tideline/internal/core/raft"
	"tideline/internal/core/wire"
)

// claimOf is a write's claim on the reserve of full disks.
func claimOf(r *router, write wire.Write) raft.Claim {
	switch request := write.(type) {
	case *wire.GroupRequest:
		if len(request.Roster) == 0 {
			return raft.ForOffsets
		}
		return raft.ForUpkeep
	case *wire.ShardsRequest:
		return raft.ForUpkeep
	case *wire.UsersRequest:
		return raft.ForDeletions
	case *wire.TxnRequest:
		if r.owner.reclaim(); r.writes.planner.Txns().FreesRecords(request) {
			return raft.ForDeletions
		}
	case *wire.TopicRequest:
		return claimOfAction(request.Action)
	}
	return raft.NoClaim
}

func claimOfAction(action wire.TopicAction) raft.Claim {
	switch action {
	case wire.DeleteTopic, wire.DeleteStream:
		return raft.ForDeletions
	case wire.TrimTopic, wire.TrimStream, wire.EraseStream:
		return raft.ForTrims
	}
	return raft.NoClaim
}

// reserveAdmits is for a frame that takes so much of the disk, behind any that is being drafted.
func reserveAdmits(r *router, claim raft.Claim, slotBytes int) bool {
	return r.node.Space.Admits(claim, r.drafter.bytes+slotBytes)
}

// choresOnFullDisks ends the transactions that have timed out, and loads the rows that admitted writes are waiting for.
func choresOnFullDisks(r *router) (commands []wire.Command) {
	const bytes = wire.BlockBytes / 2 // For each.
	w := &r.writes
	if !reserveAdmits(r, raft.ForDeletions, 2*wire.BlockBytes) {
		return nil
	}
	if r.now >= w.choresAt {
		r.owner.catchUp()
	}
	if r.now >= w.choresAt && !r.lags() {
		w.choresAt = r.now + 2*r.config.Timing.Heartbeat
		commands = w.planner.Txns().Timeouts(r.now, bytes, false)
	}
	if loads := w.planner.Cold().Loads(bytes); loads != nil {
		commands = append(commands, loads)
	}
	return commands
}

// sealFreesRoom reports whether full disks should give up the rest of the open segment, though never the last. With an archive
// a collection needs that once, for a restore point.
func sealFreesRoom(r *router) bool {
	return r.upkeep.DeletionAwaitsSeal() && r.node.Space.ForWrites() > 0 && !r.cleaner.RoomReturns()
}
