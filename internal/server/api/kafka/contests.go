package kafka

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"tideline/internal/core/kafka/quirks"
)

// contestsKept is how many of a user's latest waits are sure to be remembered. Twice as many may be.
const contestsKept = 4096

// contests is one user's quirks.Contests. It keeps hashes, so that a long name costs no more than a short one.
type contests struct {
	seed         maphash.Seed
	begun        atomic.Bool // Most users never have one, and their pollers then need not meet at the mutex.
	mutex        sync.Mutex
	newer, older map[uint64]quirks.Wait
}

func (d *door) contestsOf(user string) *contests {
	kept, _ := d.contests.LoadOrStore(user, &contests{seed: maphash.MakeSeed()})
	return kept.(*contests)
}

func (c *contests) Recall(number quirks.Number) (wait quirks.Wait, found bool) {
	if !c.begun.Load() {
		return wait, false
	}
	key := maphash.Comparable(c.seed, number)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if wait, found = c.newer[key]; !found {
		wait, found = c.older[key]
	}
	return wait, found
}

func (c *contests) Remember(number quirks.Number, wait quirks.Wait) {
	c.begun.Store(true)
	key := maphash.Comparable(c.seed, number)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.newer == nil || len(c.newer) == contestsKept {
		c.newer, c.older = make(map[uint64]quirks.Wait), c.newer
	}
	c.newer[key] = wait
}

func (c *contests) Forget(number quirks.Number) {
	if !c.begun.Load() {
		return
	}
	key := maphash.Comparable(c.seed, number)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.newer, key)
	delete(c.older, key)
}
