package cleaner

import (
	"time"

	"tideline/internal/core/storage/packs"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// A stream's base is only a copy. If a pack of it is given up, an empty base takes its place, and the stream is read and compacted from
// its own index again. All of it must go, since its later packs may lack the tombstones of the values that come back.
// See journal/bugs/archive/t-backup-9-a-lost-pack-hid-a-table.md.

// baseCheck is how far the bases have been searched for lost packs.
type baseCheck struct {
	spans    int // How many had been given up when it began.
	slot     int
	isDue    bool
	resumeAt time.Duration
}

func (k *baseCheck) isReady(c *Cleaner) bool {
	if spans := len(c.State.GivenUp); spans != k.spans {
		*k = baseCheck{spans: spans, isDue: true}
	}
	return k.isDue && c.now >= k.resumeAt
}

func (m *compaction) checkBases(c *Cleaner) {
	m.check.resumeAt = c.now + slicePause
	for range sliceRows {
		stream, base, found := c.State.BaseAt(m.check.slot)
		if m.check.isDue = found; !found {
			return
		}
		if _, may := base.MayBeLost(c.State.GivenUp); may {
			m.replaceIfLost(c, stream, base)
			return
		}
		m.check.slot++
	}
}

// replaceIfLost leaves the check at a base that it replaces, since that pass may be abandoned.
func (m *compaction) replaceIfLost(c *Cleaner, stream string, base packs.Base) {
	whole, floor := c.State.Cleaning.Whole, c.State.Cleaning.Expired.Start()
	var isLost, isWholeLost bool
	check := m.check
	m.isChecking = true
	c.read(func(reader *store.Reader) (err error) {
		if isLost, err = base.IsLost(reader, reader.GivenUp, floor); isLost {
			isWholeLost, err = whole.IsLost(reader, reader.GivenUp, floor)
		}
		return err
	}, func(err error) {
		switch m.isChecking = false; {
		case err != nil || m.check != check || !m.isIdle() || c.State.Base(stream).Began != base.Began:
			m.check.resumeAt = c.now + c.config.period()
		case isWholeLost || isLost && isCarried(base, c.State.Cleaning.Expired.Start()): // What is left of the base may be the last copy of some entries.
			job := m.begin(c, stream, topicconfig.Policy{})
			job.lostPacks, job.relisting = c.State.GivenUp, packs.NewRelisting(base, c.State.GivenUp, job.view.Moved)
		case isLost:
			m.add(c, stream, wire.Compaction{}).writer.Flush(&wire.Rebase{Ripened: true})
		default:
			m.check.slot++
		}
	})
}
