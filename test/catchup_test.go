package test

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
)

// alone starts a replica and acts on it before any other can say a word to it.
func (c cluster) alone(node *local.Node, act func()) {
	c.t.Helper()
	others := c.roles()
	for _, other := range others {
		must(c.t, other.Pause())
	}
	c.start(node)
	act()
	for _, other := range others {
		must(c.t, other.Resume())
	}
}

func TestInterruptedCatchUpGoesOn(t *testing.T) {
	lag := beyondTheCache(t)
	load := startCluster(t).startLoad()
	straggler := load.roles()[4]
	straggler.Kill()
	load.grow(lag)
	// With a slow disk the gap lasts for several of the seconds at which progress is saved.
	load.alone(straggler, func() { must(t, straggler.SlowDisk(100*time.Millisecond)) })
	gap := until(t, straggler, "has a gap", func(s *wire.Status) bool { return s.MissingBytes > 0 }).MissingBytes
	until(t, straggler, "has filled most of it", func(s *wire.Status) bool { return s.MissingBytes < gap/3 })
	straggler.Kill()
	run(t, "", "inspect", straggler.Config.DataDir).done()
	load.alone(straggler, func() {
		if left := load.status(straggler).MissingBytes; left == 0 || left >= gap {
			t.Errorf("of a gap of %d bytes, %d are left after the restart", gap, left)
		}
	})
	load.whole(straggler)
	load.flows()
	load.audit()
}
