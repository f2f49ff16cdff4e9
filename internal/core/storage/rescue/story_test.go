package rescue

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
	"tideline/internal/sim/lockstep"
)

// A story is a cluster's life, its death and its rescue, up to three times over, all drawn from one seed. This file tells the
// lives, story_rescue_test.go the rescues, and story_oracle_test.go judges them by the bytes on the devices.

var (
	// Finds new faults: about one in 2,000 fresh stories. Unset, so that CI tells the same ones each time. Use it after a
	// change to a rescue. See journal/decisions/archive/rescue-stories.md.
	storySeeds = flag.String("stories", "", "tell the stories FIRST..LAST instead of the usual ones")
	storyTrace = flag.Bool("stories.trace", false, "print each step")
)

// usualStories each failed with a part of the fix for that bug undone.
var usualStories = map[string][]uint64{
	"L32": {318, 1205},
	"L33": {54, 126, 1148},
	"L34": {9, 1224, 3462},
	"L35": {36, 59, 206, 263, 626, 1189, 3041},
	"L50": {701888, 813650, 814472, 900467},
	"L59": {1200338},
	"L60": {1201112},
	"H45": {1100010},
	"W21": {208, 211, 214, 801991, 813731},
	"W36": {801459},
	"W38": {702261},
}

func TestStories(t *testing.T) { tellStories(t, false) }

// tellStories tells the usual stories and some more, or else those that the flag names.
func tellStories(t *testing.T, strict bool, more ...uint64) {
	seeds := slices.Sorted(slices.Values(append(slices.Concat(slices.Collect(maps.Values(usualStories))...), more...)))
	if *storySeeds != "" {
		var first, last uint64
		_, err := fmt.Sscanf(*storySeeds, "%d..%d", &first, &last)
		must(t, err)
		for seeds = nil; first <= last; first++ {
			seeds = append(seeds, first)
		}
	}
	counts := map[string]int{}
	for _, seed := range slices.Compact(seeds) {
		for _, fault := range tellUnder(strict, seed, counts) {
			t.Errorf("story %d: %s", seed, fault)
		}
	}
	t.Log(counts)
}

// A reverted leader holds its own frames in doubt beneath a snapshot. The archive has the committed ones, beyond a segment that it lacks.
func TestFramesInDoubtGiveWayToThoseInTheArchive(t *testing.T) {
	counts := map[string]int{}
	for _, fault := range append(tell(1511149, counts), tell(7400311, counts)...) {
		t.Error(fault)
	}
	if counts[refusedForDoubt] == 0 {
		t.Error("a change in the replicas' timing has changed these stories: find another that meets the refusal")
	}
}

const refusedForDoubt = "refusals of frames in doubt"

// What a story may have is given by its seed, modulo 3.
const (
	plain       = iota
	withReverts // Of a minority, with their memory.
	withForks   // Of a majority too, which goes on to commit.
)

// story is what all the tellings of one seed share.
type story struct {
	strict bool // Recovery is as by default, and an operator resumes.
	seed   uint64
	frames tree
	ghosts map[int]*ghost // By the step at which each parts from the main telling.
	counts map[string]int
	faults []string
	// hasTwins says that two tellings have sealed the same bytes after different frames, so a frame no longer names its log.
	hasTwins  bool
	ghostsLag time.Duration // How long each ghost idles when it has parted.
}

// ghost is some disks from another telling, which was the same up to one step. Lockstep is deterministic, so those are the
// disks of machines that were reverted to that step with their memory.
type ghost struct {
	disks    map[wire.NodeID]*disk.Disk
	isForked bool // They were a majority, and so have committed their own frames.
}

// world is one telling.
type world struct {
	*story
	lockstep.Cluster
	*rand.Rand
	step     int
	partsAt  int       // 0 in the main telling.
	partedAt int       // 0 until then.
	mixedTo  wire.Term // A ghost's disk may have brought in frames up to this term.

	id      wire.ClusterID
	voters  []wire.NodeID
	nextID  wire.NodeID
	disks   map[wire.NodeID]*disk.Disk
	running map[wire.NodeID]*lockstep.Member
	archive *disk.Archive // Nil if there is none.
	limits  replica.Limits
	retain  int64

	committed *sealed    // The last frame that is known to be.
	reports   []*Salvage // Those that a cluster has carried on from.
	overruled []*sealed  // The committed frames that those gave up for a leader's lone tail, which forked the log.
	vouched   bool       // A directory was founded for one of those on the operator's word.
	wasHarmed bool       // The devices of one of those were damaged.
	haunting  []*ghost
	requests  wire.RequestID
}

// theEnd unwinds a telling.
type theEnd struct{}

func tell(seed uint64, counts map[string]int) []string { return tellUnder(false, seed, counts) }

func tellUnder(strict bool, seed uint64, counts map[string]int) []string {
	s := &story{seed: seed, strict: strict, ghosts: map[int]*ghost{}, counts: counts}
	s.tell(0)
	if !s.hasTwins {
		return s.faults
	}
	// The oracle knows a frame by its bytes, so it could not judge the rest. Twins need clocks that agree to the millisecond.
	again := &story{seed: seed, strict: strict, ghosts: map[int]*ghost{}, counts: counts, ghostsLag: 7 * time.Millisecond}
	again.tell(0)
	return append(s.faults, again.faults...)
}

func (s *story) tell(partsAt int) {
	w := &world{story: s, partsAt: partsAt, Rand: rand.New(rand.NewPCG(s.seed, 0))}
	w.Attended = s.strict
	defer func() {
		if cause := recover(); cause != nil && cause != (theEnd{}) {
			w.trace("FAULT panic: %v", cause)
			s.faults = append(s.faults, fmt.Sprintf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	w.found()
	for range 1 + w.IntN(3) {
		for range 2 + w.IntN(9) {
			w.step++
			w.live()
		}
		w.rescue()
	}
}

func (w *world) trace(format string, args ...any) {
	if *storyTrace && w.partsAt == 0 {
		fmt.Printf("%8v %s\n", w.Now(), fmt.Sprintf(format, args...))
	}
}

func (w *world) count(what string) {
	if w.partsAt == 0 {
		w.counts[what]++
	}
}

// end stops a story that has left what the oracle can judge.
func (w *world) end(why string) {
	w.trace("the end: %s", why)
	w.count("ended: " + why)
	panic(theEnd{})
}

func (w *world) fail(format string, args ...any) {
	w.faults = append(w.faults, fmt.Sprintf(format, args...))
	w.trace("FAULT "+format, args...)
	w.end("failed")
}

func (w *world) must(err error) {
	if err != nil {
		w.fail("unexpected: %v", err)
	}
}

func (w *world) oneIn(n int) bool { return w.IntN(n) == 0 }

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

func membersOf(ids []wire.NodeID) (list []wire.Member) {
	for _, id := range ids {
		list = append(list, wire.Member{ID: id, Addr: fmt.Sprintf("host%d:1", id)})
	}
	return list
}

func (w *world) found() {
	w.id, w.disks, w.running = 0xa<<56, map[wire.NodeID]*disk.Disk{}, map[wire.NodeID]*lockstep.Member{}
	w.limits = replica.DefaultLimits()
	w.limits.BlankedSegments = 0
	w.limits.SegmentBytes = pick(w, 4, 4, 8, 16) * wire.BlockBytes
	w.limits.IndexFanout = pick(w, 16, 16, 64)
	w.limits.CheckpointBytes = pick(w, 16<<10, 64<<10, 1<<20)
	w.limits.CacheBytes = pick(w, 1, 64<<10, 1<<20)
	if !w.oneIn(3) {
		w.archive = disk.NewArchive(w.seed)
	}
	if w.oneIn(2) {
		w.retain = int64(pick(w, 2, 6) * w.limits.SegmentBytes)
	}
	for range pick(w, 3, 3, 5) {
		w.voters = append(w.voters, w.newDisk())
	}
	w.trace("voters %v, archive %t, retain %d, segments of %d", w.voters, w.archive != nil, w.retain, w.limits.SegmentBytes)
	for _, id := range w.voters {
		w.must(replica.Found(w.disks[id], w.id, id, membersOf(w.voters)))
		w.start(id)
	}
	w.write(1)
}

func (w *world) newDisk() wire.NodeID {
	w.nextID++
	w.disks[w.nextID] = disk.New(uint64(w.nextID))
	return w.nextID
}

func (w *world) start(id wire.NodeID) {
	if w.running[id] != nil {
		return
	}
	config := replica.Config{
		Cluster: w.id, Node: id, Seeds: w.voters, HasArchive: w.archive != nil, Limits: w.limits, Timing: replica.DefaultTiming(),
		RetainBytes: w.retain, DeleteOld: w.archive == nil && w.retain > 0,
	}
	devices := store.Devices{Disk: w.disks[id]}
	if w.archive != nil {
		devices.Archive = w.archive
	}
	w.frames.watch(w.disks[id], func(f *sealed) { w.hasTwins = w.hasTwins || f.Cluster() == w.id && f.Term() > w.mixedTo })
	if err := w.Start(config, devices); err != nil {
		w.trace("replica %d does not start: %v", id, err)
		return
	}
	w.running[id] = w.Members[len(w.Members)-1]
}

func (w *world) stop(id wire.NodeID) {
	w.Members = slices.DeleteFunc(w.Members, func(m *lockstep.Member) bool { return m == w.running[id] })
	delete(w.running, id)
}

// until reports whether the condition was met in time. A replica that halts is stopped, and the others go on.
func (w *world) until(limit time.Duration, met func() bool) bool {
	for end := w.Now() + limit; ; {
		err := w.Until(func() bool { return w.Now() >= end || met() })
		if err == nil {
			w.noteCommits()
			return w.Now() < end
		}
		var id wire.NodeID
		if _, unknown := fmt.Sscanf(err.Error(), "replica %d:", &id); unknown != nil {
			w.must(err)
		}
		w.trace("%v", err)
		w.stop(id)
	}
}

func (w *world) wait(length time.Duration) { w.until(length, func() bool { return false }) }

// leader is 0 if none is elected in time.
func (w *world) leader() (id wire.NodeID) {
	w.until(8*time.Second, func() bool {
		for _, m := range w.Members {
			if status := m.Status(); status.Role == wire.Leader && status.Standing == wire.Proven {
				id = status.Node
			}
		}
		return id != 0
	})
	return id
}

// ask returns nil if there is no answer.
func (w *world) ask(request wire.Write) (answer *wire.Result) {
	leader := w.running[w.leader()]
	if leader == nil {
		return nil
	}
	w.requests++
	request.Routing().ID = w.requests
	leader.Submit(request)
	w.until(5*time.Second, func() bool {
		for _, result := range leader.Results() {
			if result.ID == w.requests {
				answer = result
			}
		}
		return answer != nil
	})
	return answer
}

// drawWrite gives a request that no other telling makes. Of four, as many as topics says make a frame without entries.
func (w *world) drawWrite(topics int) wire.Write {
	w.requests++
	name := fmt.Sprintf("telling%d-%d", w.partedAt, w.requests)
	if w.IntN(4) < topics {
		return &wire.TopicRequest{Name: name, Partitions: 1}
	}
	if w.oneIn(12) {
		name += strings.Repeat(".", wire.BlockBytes)
	}
	return lockstep.Append("", 0, "s", []byte(name))
}

func (w *world) write(count int) bool {
	topics := pick(w, 0, 0, 0, 1, 4)
	for range count {
		if result := w.ask(w.drawWrite(topics)); result == nil || result.Code != wire.OK {
			return false
		}
	}
	return true
}

// sealAlone cuts off the leader, perhaps with a follower, and has it seal frames that it cannot commit.
func (w *world) sealAlone(leader wire.NodeID) (cutOff []wire.NodeID) {
	cutOff = []wire.NodeID{leader}
	if other := pick(w, w.voters...); len(w.voters) > 3 && other != leader && w.running[other] != nil && w.oneIn(2) {
		cutOff = append(cutOff, other)
	}
	all, topics, m := w.Members, pick(w, 0, 0, 1, 4), w.running[leader]
	w.Members = nil
	for _, id := range cutOff {
		w.Members = append(w.Members, w.running[id])
	}
	for range pick(w, 1, 2, 5, 12, 30) {
		end := m.Status().Durable
		m.Submit(w.drawWrite(topics))
		w.until(20*time.Millisecond, func() bool { return m.Status().Durable > end })
	}
	w.Members = slices.DeleteFunc(all, func(m *lockstep.Member) bool { return w.running[m.Status().Node] == nil })
	return cutOff
}

func (w *world) live() {
	leader := w.leader()
	if leader == 0 {
		w.trace("no leader: all start")
		w.startAll()
		return
	}
	switch some := pick(w, w.voters...); w.IntN(14) {
	case 0, 1, 2:
		w.haunt(leader)
	case 3, 4:
		if 2*(len(w.running)-1) > len(w.voters) {
			w.trace("replica %d stops, and %d leads", some, leader)
			w.stop(some)
		}
	case 5:
		w.trace("all start")
		w.startAll()
		w.wait(pick(w, 5*time.Millisecond, 50*time.Millisecond, time.Second))
	case 6:
		w.trace("leader %d seals frames alone, and stops", leader)
		cutOff := w.sealAlone(leader)
		w.startAll()
		for _, id := range cutOff {
			w.stop(id)
		}
	case 7:
		w.replace(some)
	case 8:
		w.hamperArchive()
	case 9:
		w.revert(true)
	case 10:
		w.wait(pick(w, 100*time.Millisecond, time.Second, 3*time.Second))
	}
	w.write(pick(w, 0, 1, 3, 8, 20, 40))
	w.trace("committed %v", w.committed)
}

func (w *world) startAll() {
	for _, id := range w.voters {
		w.start(id)
	}
}

// replace leaves the old replica's disk among those that may survive.
func (w *world) replace(old wire.NodeID) {
	w.startAll()
	added := w.newDisk()
	w.start(added)
	w.trace("replica %d replaces %d", added, old)
	if result := w.ask(&wire.MemberRequest{Add: membersOf([]wire.NodeID{added})[0], MayFork: true}); result == nil || result.Code != wire.OK {
		w.stop(added)
		return
	}
	w.voters = append(slices.Clone(w.voters), added)
	w.wait(time.Second)
	result := w.ask(&wire.MemberRequest{Remove: old, MayFork: true})
	if result != nil && result.Code == wire.Busy { // The leader has called the roll.
		w.until(5*time.Millisecond, func() bool { return false })
		result = w.ask(&wire.MemberRequest{Remove: old, MayFork: true})
	}
	if result != nil && result.Code == wire.OK {
		w.count("replacements")
		w.voters = slices.DeleteFunc(w.voters, func(id wire.NodeID) bool { return id == old })
		w.stop(old)
	}
}

// hamperArchive makes the archive refuse every upload, or those of the next segment, or none.
func (w *world) hamperArchive() {
	if w.archive == nil || w.committed == nil {
		return
	}
	suffix := pick(w, ".segment", store.SegmentName(w.committed.End().Segment()), "nothing")
	w.trace("the archive refuses *%s", suffix)
	w.archive.Before = func(o disk.Operation) error {
		// A put that fails may yet succeed, so it is the look beforehand that must fail.
		if o.Verb == disk.Get && strings.HasSuffix(o.Name, suffix) {
			return disk.ErrDevice
		}
		return nil
	}
}

// haunt has another telling part from this one here.
func (w *world) haunt(leader wire.NodeID) {
	if w.seed%3 == plain {
		return
	}
	if w.step == w.partsAt {
		w.part(leader)
	}
	if w.ghosts[w.step] == nil {
		w.story.tell(w.step)
	}
	if g := w.ghosts[w.step]; g != nil {
		w.trace("a ghost of leader %d parts at %v; forked: %t", leader, w.committed, g.isForked)
		w.haunting = append(w.haunting, g)
	}
}

func (w *world) part(leader wire.NodeID) {
	w.Rand, w.partedAt = rand.New(rand.NewPCG(w.seed, uint64(w.step))), w.step
	g, ids := &ghost{disks: map[wire.NodeID]*disk.Disk{}, isForked: w.seed%3 == withForks && !w.oneIn(3)}, w.voters
	if w.ghostsLag > 0 {
		w.wait(w.ghostsLag)
	}
	if g.isForked {
		if w.oneIn(2) {
			w.stop(leader)
		}
		w.write(pick(w, 1, 5, 25, 50))
		w.wait(pick(w, 0, 300*time.Millisecond))
	} else {
		ids = w.sealAlone(leader)
	}
	for _, id := range ids {
		g.disks[id] = w.disks[id]
	}
	w.ghosts[w.step] = g
	panic(theEnd{})
}

// revert puts a ghost's disks in place. Those of a fork are never started beside the others, which is the promises' exception.
func (w *world) revert(restart bool) {
	if len(w.haunting) == 0 {
		return
	}
	g := pick(w, w.haunting...)
	if g.isForked && restart {
		return
	}
	w.haunting = slices.DeleteFunc(w.haunting, func(other *ghost) bool { return other == g })
	for _, id := range w.voters {
		if g.disks[id] == nil || g.isForked && w.oneIn(2) {
			continue
		}
		w.trace("replica %d is reverted; forked: %t", id, g.isForked)
		w.count("reverts")
		w.stop(id)
		w.disks[id], w.mixedTo = g.disks[id].AfterCrash(1), w.committed.Term()
		if restart {
			w.start(id)
			m := w.running[id]
			w.until(3*time.Second, func() bool { return m == nil || m.Status().MissingBytes > 0 && m.Status().Durable >= m.Status().Commit })
			if !w.oneIn(3) {
				w.stop(id)
			}
		}
	}
}
