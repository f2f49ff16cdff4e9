package upkeep

import (
	"errors"
	"math"
	"slices"
	"time"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/strain"
	"tideline/internal/core/wire"
)

// fillChunks is the size of one step, in chunks.
const fillChunks = 2

// repairer fills in whatever is missing, by its fillers, and serves those of other nodes.
type repairer struct {
	*shared
	owner *Upkeep

	fillers  []*filler
	budget   strain.Budget
	hadGap   bool
	serving  int
	putOff   []putOffFetch
	serveAt  time.Duration // When the first of those is served, at the latest.
	fetches  uint64        // How many have been sent.
	patience fetchPatience
	refusal  *refusal
}

// refusal is a read that met a gap. Its client tries other replicas, but each of them may be filling in too.
type refusal struct {
	segment wire.Segment
	at      time.Duration
}

// filler works through one missing range of one segment. It stays with a source for as long as that yields frames, and
// then tries the next, so copies that are each damaged in different places still add up to a whole one.
type filler struct {
	rest     store.Range
	sources  []source // The first is in use.
	busy     bool     // A job is running.
	asked    bool     // A peer has been asked.
	stuck    bool     // Every source has failed since it last made progress.
	failures int      // How many times they all have.
	// unnotedFrom starts what it has filled, and is still listed as missing.
	unnotedFrom wire.Position
	// isForReader says that it was hired out of turn.
	isForReader bool
	// unfoundTo is where the log can be found again, or 0 if that has not been measured.
	unfoundTo wire.Position
	// searchedArchive says that the archive was searched for that.
	searchedArchive bool

	fetchID  uint64
	askedAt  time.Duration
	resumeAt time.Duration
	archive  *store.ArchiveReader // Set while a job reads the archive.
	doubt    doubt
}

// source is a peer, or with the ID 0, the archive. The replica's own ID stands for its own disk.
type source = wire.NodeID

const (
	archiveSource source = 0
	// lastResort stands for a frame on the replica's own disk that is in doubt. See doubt.go.
	lastResort source = math.MaxUint32
)

// reportDamage lists the rest of a segment as missing, from a frame boundary on.
func (u *Upkeep) reportDamage(from wire.Position) {
	if u.isGivenUp(from) {
		return
	}
	damaged := store.Range{From: from, To: min((from.Segment() + 1).Start(), u.settled())}
	if from.Segment() < u.Store.Manifest().First || from >= damaged.To || u.missing().Overlaps(store.Range{From: from, To: from + 1}) {
		return
	}
	u.Board.Warn(notice.DamageFound, "segment %d is damaged at or after byte %d; repairing it", from.Segment(), from.Within())
	u.Store.SetMissing(u.missing().With(damaged))
	if damaged.To > u.Store.Manifest().Floor.End {
		u.SaveHints() // The repair waits for the floor to rise.
	}
}

// reportDamageUnlessGap is for what a job found. A gap reads just as damage does, and it may have been filled since the
// job began, so what counts is whether it was missing then.
func (u *Upkeep) reportDamageUnlessGap(from wire.Position, missingThen store.Ranges) {
	if !missingThen.Overlaps(store.Range{From: from, To: from + 1}) {
		u.reportDamage(from)
	}
}

func (f *repairer) fill() {
	f.servePutOff()
	f.forgetGivenUp()
	if f.hadGap && !f.HasGap() {
		f.Board.Info(notice.FillFinished, "this replica's copy is whole")
	}
	f.pace()
	f.hadGap = f.HasGap()
	f.fillers = slices.DeleteFunc(f.fillers, func(w *filler) bool {
		if w.isDone() && w.unnotedFrom < w.rest.From {
			f.noteFilled(w, w.rest.From)
			return w.unnotedFrom == w.rest.From
		}
		return !w.busy && (!f.missing().Overlaps(w.rest) || f.isGivenUp(w.rest.From))
	})
	if !f.hadGap {
		return
	}
	f.hireFillers()
	f.hireForReader()
	for _, w := range f.fillers {
		if w.asked && f.now >= w.resumeAt {
			f.patience.gaveUp(w.sources[0], w.rest.From)
			f.nextSource(w)
		}
		if !w.busy && !w.asked && !w.isDone() && f.now >= w.resumeAt {
			f.step(w)
		}
	}
}

// sourcesFor lists where to look for a segment, sparing the leader if anything else will do.
func (f *repairer) sourcesFor(segment wire.Segment) []source {
	leader, peers := f.Node.Leader(), f.Node.Roster.InTouch()
	others := slices.DeleteFunc(slices.Clone(peers), func(id wire.NodeID) bool { return id == leader })
	turn := int(segment) % max(1, len(others))
	sources := slices.Concat([]source{f.config.Node}, others[turn:], others[:turn])
	if f.config.HasArchive && segment < f.State.Archived {
		sources = append(sources, archiveSource)
	}
	if len(others) < len(peers) {
		sources = append(sources, leader)
	}
	return sources
}

func (f *repairer) nextSource(w *filler) {
	if w.sources[0] == f.config.Node && w.doubt.exists() {
		w.sources = append(w.sources, lastResort)
	} else if w.sources[0] == f.config.Node && len(w.sources) > 1 {
		f.owner.dropper.examineRest(w)
	}
	w.sources, w.asked, w.resumeAt = w.sources[1:], false, 0
	if len(w.sources) == 0 {
		w.stuck, w.resumeAt = true, f.now+f.config.Retry
		w.failures++
		f.measureLoss(w)
	}
}

func (f *repairer) step(w *filler) {
	if len(w.sources) == 0 {
		w.sources = f.sourcesFor(w.rest.From.Segment())
	}
	history, rest, stepBytes := f.State.History, w.rest, fillChunks*f.config.ChunkBytes
	switch from := w.sources[0]; {
	case from == f.config.Node:
		holdings := f.holdings()
		f.startFilling(w, notice.FilledFromDisk, func(devices store.Devices) (result filled, err error) {
			result.reached, result.doubted, err = store.Confirm(devices.Disk, holdings, rest, stepBytes)
			return result, err
		})
	case from == lastResort:
		f.takeDoubted(w)
	case f.budget.Bytes <= 0:
	case from == archiveSource:
		f.budget.Bytes -= int64(stepBytes)
		reader := f.owner.archiveReader()
		w.archive = &reader
		f.startWriting(w, notice.FilledFromArchive, func(devices store.Devices) []wire.Frame {
			frames, _ := reader.Medium(devices.Archive).Frames(history, rest, stepBytes) // Else try another source.
			return frames
		})
	default:
		w.asked, w.askedAt = true, f.now
		w.resumeAt = f.now + f.patience.limit(f.config.Retry)
		f.fetches++
		w.fetchID = f.fetches
		f.Node.Send(from, &wire.Fetch{ID: w.fetchID, From: rest.From, To: rest.To, MaxBytes: uint32(stepBytes)})
	}
}

// receiveFetched takes frames from the answer to any Fetch, since they prove themselves. A no counts only for the Fetch that it answers.
func (f *repairer) receiveFetched(from wire.NodeID, fetched *wire.Fetched) {
	at := slices.IndexFunc(f.fillers, func(w *filler) bool {
		return w.asked && w.sources[0] == from && w.rest.From == fetched.From && (w.fetchID == fetched.ID || len(fetched.Frames) > 0)
	})
	if at < 0 {
		f.patience.answeredLate(from, fetched)
		return
	}
	w, frames := f.fillers[at], fetched.Frames
	for i, next := 0, w.rest.From; i < len(frames); i++ {
		if frames[i].Start() != next || next >= w.rest.To || !f.State.History.Holds(frames[i]) {
			frames = frames[:i]
			break
		}
		next = frames[i].End()
		f.budget.Bytes -= int64(frames[i].SlotBytes())
	}
	if len(frames) == 0 {
		w.doubt.hear(from, fetched)
		f.nextSource(w)
		return
	}
	w.doubt.noteSearch(from)
	f.patience.answered(f.now-w.askedAt, f.config.Retry)
	w.asked, w.resumeAt = false, 0
	f.startWriting(w, notice.FilledFromPeer, func(store.Devices) []wire.Frame { return frames })
}

func (f *repairer) startWriting(w *filler, origin notice.Name, get func(store.Devices) []wire.Frame) {
	assert.That(w.rest.To <= f.Store.Saved().Floor.End, "frames are filled in only beneath the floor")
	from, key, fileBytes := w.rest.From, f.Store.Manifest().Key, f.config.FileBytes
	_, isSized := f.State.SizeOf(from.Segment())
	segmentBytes, blanks := f.config.SegmentBytes, f.blanks()
	f.startFilling(w, origin, func(devices store.Devices) (filled, error) {
		frames, err := blanks.ApplyAll(get(devices)) // The source may not have blanked them yet.
		if len(frames) == 0 || err != nil {
			return filled{reached: from}, nil
		}
		last, err := frames[len(frames)-1], store.Fill(devices.Disk, key, frames, fileBytes)
		// The shrinker goes by the state, which lists only the newest sizes.
		bytes := last.Start().Within() + int64(last.SlotBytes())
		if err == nil && !isSized && last.End().Within() == 0 && isShort(bytes, segmentBytes) {
			err = store.ShrinkTo(devices.Disk, from.Segment(), bytes)
		}
		return filled{reached: last.End()}, err
	})
}

// filled is the outcome of one step.
type filled struct {
	reached wire.Position // The filler's range is now durable up to here.
	doubted wire.Tip      // The frame that the disk has there, if the step looked and it is in doubt.
}

func (f *repairer) startFilling(w *filler, origin notice.Name, run func(store.Devices) (filled, error)) {
	w.busy = true
	store.Start(f.Jobs, store.JobFill, run, func(result filled, err error) {
		reached, from := result.reached, w.sources[0]
		w.busy = false
		if w.archive != nil {
			f.owner.keepHashObjects(w.archive.Fetched)
			w.archive = nil
		}
		switch {
		case !f.Store.Check(err):
			w.resumeAt = f.now + f.config.Retry
		case reached == w.rest.From:
			if from == f.config.Node {
				w.doubt.turnTo(result.doubted)
			}
			f.nextSource(w)
		default:
			f.Board.Trace(origin)
			f.noteFilled(w, reached)
			f.owner.shrinker.revisit(w.rest.From.Segment())
			w.rest.From, w.stuck = reached, false
			w.failures, w.unfoundTo = 0, 0
			w.doubt.turnTo(wire.Tip{})
			if from == lastResort {
				w.sources = nil // A peer may have the next frame.
			}
		}
	})
}

// serveFetch gives a peer whatever passes its checks here, even from a range that is listed as missing, unless it is in doubt.
func (f *repairer) serveFetch(to wire.NodeID, fetch *wire.Fetch) {
	wanted := store.Range{From: fetch.From, To: min(fetch.To, f.settled())}
	busy := f.serving >= f.config.ServedFetches || to.IsRelay() && 2*f.serving >= f.config.ServedFetches
	if wanted.From >= wanted.To || wanted.From.Segment() < f.Store.Manifest().First {
		f.Node.Send(to, &wire.Fetched{ID: fetch.ID, From: fetch.From, Searched: true, Doubted: f.unsettledAt(fetch.From)})
		return
	}
	if busy {
		f.Node.Send(to, &wire.Fetched{ID: fetch.ID, From: fetch.From})
		return
	}
	f.serving++
	holdings, maxBytes := f.holdings(), int(min(max(fetch.MaxBytes, 1), wire.MaxMessageBytes/2))
	store.Start(f.Jobs, store.JobFetch, func(devices store.Devices) (answer *wire.Fetched, err error) {
		answer = &wire.Fetched{ID: fetch.ID, From: fetch.From, Searched: true}
		answer.Frames, answer.Doubted, err = holdings.Frames(devices.Disk, wanted, maxBytes)
		return answer, err
	}, func(answer *wire.Fetched, err error) {
		f.serving--
		f.Node.Send(to, answer)
		// What starts anywhere but at a frame looks damaged, and a relay is not trusted to know where frames start. The
		// scrub finds real damage soon enough.
		at := endOf(answer.Frames, wanted.From)
		if errors.Is(err, store.ErrDamaged) && !to.IsRelay() {
			f.owner.reportDamageUnlessGap(at, holdings.Missing)
		}
	})
}

func endOf(frames []wire.Frame, start wire.Position) wire.Position {
	if len(frames) == 0 {
		return start
	}
	return frames[len(frames)-1].End()
}
