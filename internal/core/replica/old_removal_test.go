package replica_test

import (
	"slices"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

// A job's read carries its cursor's Since. The only removal after that is in a stream that it does not read.
func TestANewJobPassesAnOlderRemovalThoughTheNodesRestart(t *testing.T) {
	t.Parallel()
	var configs []replica.Config
	c := newCrampedWith(t, func(config *replica.Config) { configs = append(configs, *config) })
	c.archive.Before = nil
	c.appendBatches("t", 3)
	c.must(&wire.TopicRequest{Action: wire.TrimTopic, Name: "t", Before: 1})
	c.appendBatches("other", 3)
	request := wire.ReadRequest{ID: 1, Streams: []string{"t"}, Origin: wire.FromOldest, Since: c.leader().Commit, Credit: 1 << 20}
	c.must(&wire.TopicRequest{Action: wire.TrimTopic, Name: "other", Before: 1})
	c.growTo(12, 0)
	check(t, c.Wait(30*time.Second)) // For checkpoints.
	isOvertaken := func() (overtaken bool) {
		read, done := request, false
		c.Members[0].Tell(&read)
		check(t, c.Until(func() bool {
			for _, reply := range c.Members[0].Replies() {
				if entries, isEntries := reply.(*wire.Entries); isEntries {
					overtaken = overtaken || slices.ContainsFunc(entries.Removed, func(r wire.Removal) bool { return r.Overtook })
					done = entries.Done()
				}
			}
			return done
		}))
		return overtaken
	}
	if isOvertaken() {
		t.Fatal("it is stopped even before the restart")
	}

	c.Cluster = lockstep.Cluster{}
	for i, config := range configs {
		check(t, c.Start(config, store.Devices{Disk: c.disks[i], Archive: c.archive}))
	}
	check(t, c.Wait(5*time.Second))
	if isOvertaken() {
		t.Errorf("it is told that a trim from before its cursor overtook it")
	}
}
