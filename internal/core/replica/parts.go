package replica

import (
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/cleaner"
	"tideline/internal/core/raft"
	"tideline/internal/core/retention"
	"tideline/internal/core/state"
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/frameref"
)

// parts is what a Replica shares with its router.
type parts struct {
	config Config
	board  notice.Board
	jobs   store.Jobs
	now    time.Duration // Since the replica's first call.

	node       *raft.Node
	gauge      *strain.Gauge
	store      *store.Store
	state      *state.State
	rows       *coldrows.Keeper
	upkeep     *upkeep.Upkeep
	keeper     *retention.Keeper
	cleaner    *cleaner.Cleaner
	copies     copies
	compressor *frameref.Sender
	expander   *frameref.Receiver
	diskShare  diskShare
	users      userFeed
	exposures  exposures
	formats    formats

	directory
	replies []ToClient
	leaving *leaving // Nil until it is asked to stop.
}

// lags reports whether some committed frame has yet to be applied.
func (p *parts) lags() bool { return p.state.LogID.End < p.node.Log().Commit().End }

// leader is the member that leads, as far as this replica knows. Its ID is 0 if it knows of none.
func (p *parts) leader() wire.Member {
	member, _ := wire.Membership{Members: p.node.Members()}.Find(p.node.Leader())
	member.ID = p.node.Leader()
	return member
}
