package producers

import "tideline/internal/core/wire"

// Inherited bounds the Kafka batches of which an older version of the state left no times. Version 2 kept none in its rows, and
// neither times nor users for what it forgot. Version 3 does not show whether it came from version 2.
//
// It is set when such a state is read, which makes that safe at once. But replicas read their states at different frames, so
// the first leader has them all set it again at one frame: see wire.BoundForgotten. A replica that had no checkpoint reads no
// such state. If it leads, it goes by the log's first term, and by a bound of its own until that frame is applied.
type Inherited struct {
	Until     int64  // The date of the upgrade, or 0 if there was none.
	HighestID uint64 // Summary.Forgotten, as of then. No later producer is in doubt on this account.
	Latest    int64  // The latest time of any entry as of then, which a writer's clock can have put after that date.
	Issued    uint64 // Summary.Issued, as of then.
	Settled   bool   // A wire.BoundForgotten has been applied, so no frame of an older version is to come.
}

// inherited is the state's, unless that has yet to get one.
func (p *Plan) inherited() Inherited {
	if p.table.summary.Inherited.Until == 0 {
		return p.doubts.provisional
	}
	return *p.table.summary.Inherited
}

// rulesOut reports whether a batch with this time is too new to be one of those. A producer's clock may be wrong, so the present
// must be well past the upgrade too.
func (i Inherited) rulesOut(time, now int64) bool {
	return i.Settled && min(time, now) > i.Until+wire.MaxTimeAhead
}

// mayBePostdated reports whether a batch may be one that was saved before the upgrade, although it is dated after it. The index
// has always kept the latest time in each stream, so this doubts nobody unless the stream has an entry that is dated as late.
func (p *Plan) mayBePostdated(producerID uint64, stream string, time int64) bool {
	if i := p.inherited(); producerID > i.Issued || time <= i.Until || time > i.Latest {
		return false
	}
	head := p.log.Head(stream)
	return head.Offset > 0 && time <= head.Time
}

func (i *Inherited) Fields(c *wire.Codec) {
	wire.Int(c, &i.Until)
	wire.Uint(c, &i.HighestID)
	wire.Int(c, &i.Latest)
	wire.Uint(c, &i.Issued)
	c.Bool(&i.Settled)
	c.Require(i.Until >= 0)
}
