package feed_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/upkeep"
	"tideline/internal/core/wire"
	"tideline/internal/sim/lockstep"
)

var shrink = flag.Int("shrink", 2, "divide the crowd tests' load, readers, sizes and disk by this; 1 is Harrowgate's size")

// longestPause is the longest that a reader may be given nothing while there is something for it.
const longestPause = 1500 * time.Millisecond

// crowd is one follower's share of Harrowgate: a steady log, and readers that each follow one stream or all.
type crowd struct {
	*rig
	random    *rand.Rand
	perSecond int
	streams   []string
	writer    *client
	appended  int
	began     time.Duration
	followers []*follower
}

type follower struct {
	*client
	next     wire.Index
	servedAt time.Duration
	paused   time.Duration // Its longest pause.
	stalled  bool
}

// newCrowd has a disk that can read so many times as fast as the log grows, in large steps.
func newCrowd(t *testing.T, diskOverLog float64) *crowd {
	limits := replica.DefaultLimits()
	limits.CacheBytes /= *shrink * upkeep.CacheStretch // These tests are about reads that have left the cache.
	limits.ChunkBytes /= *shrink
	limits.FrameBytes /= *shrink
	c := newCrowdWith(t, limits, 150_000 / *shrink, 500 / *shrink)
	c.device = &device{Disk: c.devices.Disk, seek: 200 * time.Microsecond * time.Duration(*shrink), stepBytes: 256 << 10 / *shrink}
	c.device.bytesPerSecond = int(diskOverLog * 1100 * float64(c.perSecond) / float64(len(c.device.freeAt)))
	return c
}

func newCrowdWith(t *testing.T, limits replica.Limits, perSecond, streams int) *crowd {
	c := &crowd{rig: newRig(t, limits), random: rand.New(rand.NewPCG(1, 2)), perSecond: perSecond, streams: names(streams)}
	c.writer = c.connect()
	c.began = c.now
	return c
}

func (c *crowd) follow(from wire.Index, streams ...string) *follower {
	f := &follower{client: c.connect(), next: from, servedAt: c.now}
	f.send(&wire.ReadRequest{ID: 1, Streams: streams, From: uint64(from), Until: wire.Forever, Credit: uint32(8 << 20 / *shrink)})
	c.followers = append(c.followers, f)
	return f
}

// followStreams adds readers of one stream each.
func (c *crowd) followStreams(count int, from wire.Index) {
	for i := range count {
		c.follow(from, c.streams[i%len(c.streams)])
	}
}

func (c *crowd) stall(f *follower, stalled bool) {
	f.stalled = stalled
	c.inbox = append(c.inbox, replica.ClientClogged{Connection: f.connection, Clogged: stalled})
}

// run appends and reads for a while. A few streams are much busier than the rest, as in Harrowgate.
func (c *crowd) run(length time.Duration) {
	value := make([]byte, 1000)
	for end := c.now + length; c.now < end; {
		for ; c.appended < int((c.now-c.began).Seconds()*float64(c.perSecond)); c.appended++ {
			stream := int(math.Pow(float64(len(c.streams)+1), c.random.Float64())) - 1
			c.writer.send(lockstep.Append("", 0, c.streams[stream], value))
		}
		c.turn()
		c.writer.replies = nil
		for _, f := range c.followers {
			c.consume(f)
		}
	}
}

func (c *crowd) consume(f *follower) {
	if f.stalled {
		f.servedAt = c.now
	}
	f.paused = max(f.paused, c.now-f.servedAt)
	for _, reply := range f.replies {
		entries, ok := reply.(*wire.Entries)
		if !ok || entries.From != f.next {
			c.Fatalf("a reader at %d was sent %+v", f.next, reply)
		}
		f.next, f.servedAt = entries.Next, c.now
		f.send(&wire.Credit{ID: 1, Bytes: uint32(entries.Size())})
	}
	f.replies = nil
}

// lag is how far the last of some readers is behind the log.
func (c *crowd) lag(followers []*follower) (most time.Duration) {
	end := c.replica.Status().Entries
	for _, f := range followers {
		most = max(most, time.Duration(end-f.next)*time.Second/time.Duration(c.perSecond))
	}
	return most
}

// expectToCatchUp fails unless the readers gain on the log in every two seconds, and none of the crowd is ever starved.
func (c *crowd) expectToCatchUp(followers []*follower) {
	c.Helper()
	const level = 300 * time.Millisecond // The quietest stream has an entry about every 20 ms.
	began, read := c.now, c.device.bytesRead
	for before := c.lag(followers); before > level; {
		for end := c.now + 2*time.Second; c.now < end && c.lag(followers) > level; {
			c.run(100 * time.Millisecond)
		}
		after := c.lag(followers)
		if after >= before {
			c.Errorf("in two seconds the lag went from %v to %v", before, after)
			break
		}
		before = after
	}
	var paused time.Duration
	for _, f := range c.followers {
		paused = max(paused, f.paused)
	}
	if paused > longestPause {
		c.Errorf("a reader was given nothing for %v", paused)
	}
	c.Logf("after %v the lag is %v; longest pause %v; %d MB read", c.now-began, c.lag(followers), paused, (c.device.bytesRead-read)/1e6)
}

func TestACrowdThatFallsOutOfTheCacheIsNotStarvedAndCatchesUp(t *testing.T) {
	c := newCrowd(t, 2.5)
	c.follow(0)
	c.followStreams(1400 / *shrink, 0)
	for i, f := range c.followers { // They fall behind one by one, so that they are spread over two seconds of the log.
		c.stall(f, true)
		c.run(c.began + 2*time.Second*time.Duration(i)/time.Duration(len(c.followers)) - c.now)
	}
	c.run(500 * time.Millisecond)
	for _, f := range c.followers {
		c.stall(f, false)
	}
	c.expectToCatchUp(c.followers)
}

func TestACrowdNearTheEndDoesNotWaitForOneThatIsFarBehind(t *testing.T) {
	c := newCrowd(t, 4)
	c.run(5 * time.Second)
	c.followStreams(200 / *shrink, 0)
	far := c.followers
	c.followStreams(750 / *shrink, c.replica.Status().Entries*8/10)
	c.expectToCatchUp(c.followers[len(far):])
	if c.lag(far) < time.Second {
		t.Error("the near crowd came level only with the far one")
	}
	c.expectToCatchUp(far)
}

func TestLiveReadersKeepUpWhenTheReplicaHasFewTurns(t *testing.T) {
	c := newCrowd(t, 2.5)
	c.step = 10 * time.Millisecond // As when a backlog of appends keeps the thread busy.
	c.follow(0)
	c.followStreams(1400 / *shrink, 0)
	c.run(2 * time.Second)
	if lag := c.lag(c.followers); c.device.bytesRead > 0 || lag > 300*time.Millisecond {
		t.Errorf("the readers are %v behind, and have had %d bytes read from the disk", lag, c.device.bytesRead)
	}
}

// Each would read nearly all of the log for itself, which is more than the disk can give. They are too few to queue.
func TestAFewHeavyReadersShareAScan(t *testing.T) {
	c := newCrowd(t, 2.5)
	c.run(2 * time.Second)
	end := c.replica.Status().Entries
	c.follow(0)
	for i := range wire.Index(3) {
		c.follow(end*(i+1)/8, c.streams[0])
	}
	c.expectToCatchUp(c.followers)
}

func TestHeavyReadersAreNotHeldUpByLightOnesFarBehind(t *testing.T) {
	c := newCrowd(t, 4)
	c.appendTo("rare")
	c.run(4 * time.Second)
	end := c.replica.Status().Entries
	heavy := []*follower{c.follow(end * 3 / 4), c.follow(end * 3 / 4)}
	for range 200 {
		light := c.connect()
		light.send(&wire.ReadRequest{ID: 1, Streams: []string{"rare"}, Credit: 1 << 20})
	}
	c.expectToCatchUp(heavy)
	if logBytes := int(end) * 1000; c.device.bytesRead > logBytes/2 {
		t.Errorf("%d MB were read, of a log of %d MB", c.device.bytesRead/1e6, logBytes/1e6)
	}
}
