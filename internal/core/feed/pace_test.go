package feed_test

import (
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// newBackfill is a small log with 20 s of history, on a disk that could replay it in a moment.
func newBackfill(t *testing.T) *crowd {
	limits := replica.DefaultLimits()
	limits.CacheBytes, limits.ChunkBytes, limits.FrameBytes = 512<<10, 32<<10, 32<<10
	c := newCrowdWith(t, limits, 1000, 20)
	c.device = &device{Disk: c.devices.Disk, seek: 20 * time.Microsecond, stepBytes: 256 << 10, bytesPerSecond: 1e9}
	c.run(20 * time.Second)
	return c
}

// speedOf is how many times faster than the log a reader moves on.
func (c *crowd) speedOf(f *follower, length time.Duration) float64 {
	from := f.next
	c.run(length)
	return float64(f.next-from) / length.Seconds() / float64(c.perSecond)
}

func TestAReplayThatSlowsCommitsIsHeldToAFewTimesTheLogsRate(t *testing.T) {
	c := newBackfill(t)
	c.flushTime = 5 * time.Millisecond
	whole := c.follow(0)
	if speed := c.speedOf(whole, 2*time.Second); speed < 3 || speed > 4.5 {
		t.Errorf("it moved at %.1f times the log's rate", speed)
	}
	c.expectToCatchUp(c.followers)
}

func TestAReplayThatDoesNoHarmSpeedsUp(t *testing.T) {
	c := newBackfill(t)
	if speed := c.speedOf(c.follow(0), 2*time.Second); speed < 5 {
		t.Errorf("it moved at only %.1f times the log's rate", speed)
	}
}

func TestStrainHoldsBackNoReaderThatIsCheapOrNearTheEnd(t *testing.T) {
	c := newBackfill(t)
	c.flushTime = 5 * time.Millisecond
	near := c.follow(c.replica.Status().Entries - wire.Index(4*c.perSecond))
	if speed := c.speedOf(near, 500*time.Millisecond); speed < 6 {
		t.Errorf("one near the end moved at only %.1f times the log's rate", speed)
	}
	if speed := c.speedOf(c.follow(0, c.streams[len(c.streams)-1]), time.Second); speed < 15 {
		t.Errorf("one of a quiet stream moved at only %.1f times the log's rate", speed)
	}
}

func TestAPacedCrowdIsNotStarvedAndCatchesUp(t *testing.T) {
	c := newBackfill(t)
	c.flushTime = 5 * time.Millisecond
	for i := range 100 {
		c.follow(wire.Index(i*100), c.streams[i%len(c.streams)])
	}
	c.expectToCatchUp(c.followers)
}

// The crowd is further on, so no convoy of its own comes back for the reader of everything.
func TestAReplayOfTheWholeLogKeepsItsPaceBesideACrowd(t *testing.T) {
	c := newBackfill(t)
	c.flushTime = 5 * time.Millisecond
	whole := c.follow(0)
	for i := range 300 {
		c.follow(wire.Index(8*c.perSecond+i*10), c.streams[i%len(c.streams)])
	}
	if speed := c.speedOf(whole, 2*time.Second); speed < 3 {
		t.Errorf("it moved at only %.1f times the log's rate", speed)
	}
	c.expectToCatchUp(c.followers)
}
