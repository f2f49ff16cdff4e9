package state

import (
	"tideline/internal/core/state/table"
	"tideline/internal/core/wire"
)

// inherited bounds the Kafka batches of which an older version of the state left no times. Version 2 kept none in its rows, and
// neither times nor users for what it forgot. Version 3 does not show whether it came from version 2.
//
// It is set when such a state is read, which makes that safe at once. But replicas read their states at different frames, so
// the first leader has them all set it again at one frame: see wire.BoundForgotten. A replica that had no checkpoint reads no
// such state. If it leads, it goes by the log's first term, and by a bound of its own until that frame is applied.
type inherited struct {
	until     int64  // The date of the upgrade, or 0 if there was none.
	highestID uint64 // Summary.Forgotten, as of then. No later producer is in doubt on this account.
	latest    int64  // The latest time of any entry as of then, which a writer's clock can have put after that date.
	issued    uint64 // Summary.Issued, as of then.
	settled   bool   // A wire.BoundForgotten has been applied, so no frame of an older version is to come.
}

func (s *State) inherit(settled bool) { s.inherited = s.boundAsOfNow(settled) }

func (s *State) boundAsOfNow(settled bool) inherited {
	until := max(s.inherited.until, s.clock.Date, 1)
	return inherited{until: until, highestID: s.Forgotten, latest: s.Whole.End.Time, issued: s.Issued, settled: settled}
}

func (s *State) awaitsBound() bool {
	return !s.inherited.settled && (s.inherited.until != 0 || s.History.MayBeUpgraded())
}

// inherited is the state's, unless that has yet to get one.
func (p *Planner) inherited() inherited {
	if p.state.inherited.until == 0 {
		return p.doubts.provisional
	}
	return p.state.inherited
}

// rulesOut reports whether a batch with this time is too new to be one of those. A producer's clock may be wrong, so the present
// must be well past the upgrade too.
func (i inherited) rulesOut(time, now int64) bool {
	return i.settled && min(time, now) > i.until+wire.MaxTimeAhead
}

// mayBePostdated reports whether a batch may be one that was saved before the upgrade, although it is dated after it. The index
// has always kept the latest time in each stream, so this doubts nobody unless the stream has an entry that is dated as late.
func (p *Planner) mayBePostdated(producerID uint64, stream string, time int64) bool {
	if i := p.inherited(); producerID > i.issued || time <= i.until || time > i.latest {
		return false
	}
	_, head, _ := p.state.Rows().headOf(table.KeyOf(stream))
	return head.Offset > 0 && time <= head.Time
}

func (i *inherited) Fields(c *wire.Codec) {
	wire.Int(c, &i.until)
	wire.Uint(c, &i.highestID)
	wire.Int(c, &i.latest)
	wire.Uint(c, &i.issued)
	c.Bool(&i.settled)
	c.Require(i.until >= 0)
}
