package replica_test

import (
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

func TestOneLongerRetentionDoesNotKeepTheWholeArchive(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "K47")
	oldestBeside := func(setting, value string) wire.Segment {
		c, archive := newExpiringTrio(t, 4, 0, 0, 1, 2)
		c.do(t, &wire.TopicRequest{Name: "t", Partitions: 1}, configure("t", setting, value))
		request := lockstep.Append("", 0, "t", nil)
		request.Batches[0].Batch = wire.NewBatch(wire.Record{Key: []byte("k"), Value: []byte("v")})
		c.do(t, request)
		c.grow(40)
		check(t, c.Wait(time.Minute))
		return oldestIn(archive)
	}
	if oldestBeside("cleanup.policy", "delete") == 0 {
		t.Fatal("nothing is deleted even beside a plain topic")
	}
	for _, setting := range [][2]string{{"cleanup.policy", "compact"}, {"retention.ms", "86400000"}} {
		if oldestBeside(setting[0], setting[1]) == 0 {
			bug.Errorf("for one record under %s=%s, the archive keeps every segment", setting[0], setting[1])
		}
	}
}
