package store_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/raft"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

const segmentBytes, sealPause = 4 * wire.BlockBytes, 50 * time.Millisecond

var owner = store.Owner{Cluster: 7, Node: 1}

// rig drives a Store as a replica would, and keeps a model of what it has been asked and what it has promised.
type rig struct {
	t       *testing.T
	disk    *disk.Disk
	board   notice.Board
	jobs    store.Jobs
	store   *store.Store
	now     time.Duration
	random  *rand.Rand
	anchor  *store.Anchor // Nil if it has none.
	isHasty bool          // It has several flushes in flight.
	// acknowledgesUnsealed leaves the disks that 59dc9c7f did, which must still recover.
	acknowledgesUnsealed bool

	log  []wire.Frame // From position 0, even where a snapshot has left a gap on the disk.
	term wire.Term
	// logs has every log that there has been, and promised is the part of the latest that was reported durable.
	logs      [][]wire.Frame
	promised  []wire.Frame
	savedTerm wire.Term
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{t: t, disk: disk.New(seed), random: rand.New(rand.NewPCG(seed, 1))}
	r.must(store.Found(r.disk, owner, stateAt(wire.LogID{})))
	r.open()
	return r
}

func stateAt(mark wire.LogID) []byte { return []byte("the state at " + mark.String()) }

func (r *rig) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) open() *store.Recovered {
	var witnessed wire.LogID
	if r.anchor != nil {
		witnessed = r.anchor.Furthest()
	}
	noDigest := func([]byte) wire.Digest128 { return wire.Digest128{} }
	recovered, err := store.RecoverAgainst(witnessed, func(*store.Manifest) {}, noDigest, r.disk, owner, 99, &r.board)
	r.must(err)
	r.jobs.Take()
	limits := store.Limits{SegmentBytes: segmentBytes, UnsyncedBytes: 1 << 20, MissingRanges: store.MaxRanges}
	if r.isHasty {
		limits.FlushesInFlight, limits.FlushBytes = 4, wire.BlockBytes
	}
	if r.anchor != nil {
		limits.HasAnchor, limits.SealPause = true, sealPause
		*r.anchor = recovered.CheckAnchor(*r.anchor, r.random.Uint64()|1, &r.board)
	}
	r.store = store.New(recovered, limits, &r.jobs, &r.board)
	return recovered
}

func (r *rig) devices() store.Devices {
	devices := store.Devices{Disk: r.disk}
	if r.anchor != nil {
		devices.Anchor = func(frame wire.LogID, voted wire.Term) func() error {
			*r.anchor = r.anchor.Holding(frame).Voting(voted)
			return func() error { return nil }
		}
	}
	return devices
}

func lastOf(log []wire.Frame) wire.LogID {
	if len(log) == 0 {
		return wire.LogID{}
	}
	return log[len(log)-1].LogID()
}

func historyOf(log []wire.Frame) (history wire.History) {
	for _, frame := range log {
		history = history.Extend(frame)
	}
	return history
}

func (r *rig) enterTerm() {
	r.term++
	r.store.SaveState(raft.HardState{Term: r.term, Standing: wire.Proven})
	if r.acknowledgesUnsealed {
		r.store.AcknowledgeUnsealed()
	}
}

// seal extends the model's log by frames of so many blocks each.
func (r *rig) seal(blocks ...int) []wire.Frame {
	for _, size := range blocks {
		after := lastOf(r.log)
		padding := &wire.IndexBlock{Data: bytes.Repeat([]byte{byte(r.term)}, size*wire.BlockBytes-200)}
		r.log = append(slices.Clip(r.log), wire.SealFrame(wire.FrameHeader{
			Cluster: owner.Cluster, Term: r.term, After: after,
			EndsSegment: int(after.End.Within())+size*wire.BlockBytes >= segmentBytes,
		}, []wire.Command{padding}))
	}
	r.logs = append(r.logs, r.log)
	return r.log[len(r.log)-len(blocks):]
}

func (r *rig) append(blocks ...int) {
	for _, frame := range r.seal(blocks...) {
		r.store.Append(frame)
	}
}

func (r *rig) forget(frames int) {
	r.log = r.log[:len(r.log)-frames]
	r.promised = r.promised[:min(len(r.promised), len(r.log))]
}

func (r *rig) truncate(frames int) {
	r.forget(frames)
	r.store.Truncate(lastOf(r.log))
}

func (r *rig) writeCheckpoint() store.Checkpoint {
	written, err := r.store.Manifest().Checkpoint.WriteNext(r.disk, lastOf(r.log), stateAt(lastOf(r.log)))
	r.must(err)
	return written
}

// begin starts the jobs that are due, and returns what runs them, so that a test can act while they are in flight.
func (r *rig) begin() (finish func() bool) {
	r.now += time.Second
	r.store.Advance(r.now)
	jobs := r.jobs.Take()
	if r.isHasty {
		r.random.Shuffle(len(jobs), func(i, j int) { jobs[i], jobs[j] = jobs[j], jobs[i] })
	}
	return func() bool {
		for _, job := range jobs {
			job.Run(r.devices())
			job.Finish()
			r.notePromises()
		}
		return len(jobs) > 0
	}
}

func (r *rig) drain() {
	for r.begin()() {
	}
}

func (r *rig) notePromises() {
	if r.store.StateSaved() {
		r.savedTerm = r.term
	}
	durable := r.store.Durable()
	if r.acknowledgesUnsealed {
		durable = r.store.AcknowledgeUnsealed()
	}
	for len(r.promised) < len(r.log) && r.log[len(r.promised)].End() <= durable {
		r.promised = r.log[:len(r.promised)+1]
	}
}

// follows reports whether the log passes through the recovered checkpoint and then through every recovered frame.
func follows(log []wire.Frame, recovered *store.Recovered) bool {
	base := recovered.Manifest.Checkpoint.LogID
	at := slices.IndexFunc(log, func(frame wire.Frame) bool { return frame.LogID() == base }) + 1
	return (at > 0 || base == wire.LogID{}) && len(recovered.Frames) <= len(log)-at &&
		slices.EqualFunc(log[at:at+len(recovered.Frames)], recovered.Frames, slices.Equal)
}

// checkIntact holds a recovery to all that was promised before the crash.
func (r *rig) checkIntact(recovered *store.Recovered) {
	m := recovered.Manifest
	at := slices.IndexFunc(r.logs, func(log []wire.Frame) bool {
		return follows(log, recovered) && historyOf(log).Passes(lastOf(r.promised), m.Floor.End)
	})
	switch {
	case m.Hard.Standing != wire.Unproven:
		r.t.Fatalf("an intact disk came back %v: %v", m.Hard.Standing, r.board.Take())
	case m.Hard.Term < r.savedTerm:
		r.t.Fatalf("term %d was saved, and %d came back", r.savedTerm, m.Hard.Term)
	case !bytes.Equal(recovered.State, stateAt(m.Checkpoint.LogID)):
		r.t.Fatalf("the checkpoint at %v holds %q", m.Checkpoint.LogID, recovered.State)
	case at < 0 && m.Floor != wire.LogID{} || m.Floor.End < lastOf(r.promised).End:
		r.t.Fatalf("the log to %v never existed, or lacks the promised %v", m.Floor, lastOf(r.promised))
	}
	// The model carries on from what came back, all of which must be readable unless it is listed as absent.
	r.log, r.term = nil, max(r.term, m.Hard.Term)
	for i := 0; lastOf(r.log) != m.Floor; i++ {
		frame := r.logs[at][i]
		r.log = r.logs[at][:i+1]
		within := store.Range{From: frame.Start(), To: frame.End()}
		if frame.Start().Segment() >= m.First && !m.Missing.Overlaps(within) {
			_, err := store.OnDisk(r.disk).Frames(historyOf(r.log), within, 1)
			r.must(err)
		}
	}
	r.promised, r.logs = r.log, [][]wire.Frame{r.log}
}
