package rescue

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/sim/disk"
)

// rehearsals is how many other fates of each dead cluster are judged as far as the planting. That is cheap beside a life.
const rehearsals = 8

// attempt is one fate of a dead cluster's devices, and the rescue from it.
type attempt struct {
	disks    map[wire.NodeID]*disk.Disk // Those that survive.
	given    []wire.NodeID              // Those of them that the seed is made from. With none it is a restore.
	archive  *disk.Archive
	isHarmed bool

	report *Salvage
	kept   []*sealed
	seed   *Seed
	voters []wire.NodeID
	// hasTwoFrames says that a survivor was founded on the operator's word, though it was found to have another frame than the seed.
	hasTwoFrames bool
	isVouched    bool // Some survivor was founded on the operator's word.
}

func (w *world) rescue() {
	if w.hasTwins && w.partsAt == 0 {
		w.end("two logs have sealed the same frame")
	}
	for range 2 {
		w.revert(false)
	}
	for id := range w.running {
		w.stop(id)
	}
	own, luck := w.Rand, w.Uint64()
	for i := range uint64(rehearsals) {
		if w.partsAt == 0 {
			w.Rand = rand.New(rand.NewPCG(luck, i))
			w.rehearse()
		}
	}
	w.Rand = own
	w.carryOn(w.attempt())
}

func (w *world) rehearse() {
	defer func() {
		if cause := recover(); cause != nil && cause != (theEnd{}) {
			panic(cause)
		}
	}()
	w.attempt()
}

func (w *world) attempt() *attempt {
	w.trace("--- the cluster dies at %v", w.committed)
	r := w.drawFate()
	w.salvage(r)
	w.count("rescues")
	w.judgeReport(r)
	w.plant(r)
	return r
}

func (w *world) drawFate() *attempt {
	r := &attempt{disks: map[wire.NodeID]*disk.Disk{}}
	ids := slices.Sorted(maps.Keys(w.disks))
	w.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for _, id := range ids[:pick(w, 1, 2, 2, 3)] {
		r.disks[id] = w.disks[id].AfterPowerLoss(w.Uint64())
		if survey, _ := store.TakeSurvey(r.disks[id]); survey == nil {
			delete(r.disks, id)
			continue
		}
		for range pick(w, 0, 0, 0, 1, 1, 3) {
			r.isHarmed = true
			w.harmDisk(id, r.disks[id])
		}
		if w.oneIn(4) {
			w.trace("replica %d is restarted", id)
			_, _ = store.Recover(r.disks[id], store.Owner{Cluster: w.id, Node: id}, 99, new(notice.Board)) // It may refuse.
		}
		if len(r.given) == 0 && (w.archive == nil || !w.oneIn(6)) || len(r.given) > 0 && !w.oneIn(3) {
			r.given = append(r.given, id)
		}
	}
	if w.archive != nil {
		r.archive = disk.NewBareArchive(w.Uint64())
		for _, name := range w.archive.Names() {
			w.must(r.archive.Put(name, w.archive.Stored(name, 0, 1<<30)))
		}
		for range pick(w, 0, 0, 1, 1, 3) {
			r.isHarmed = true
			w.harmArchive(r.archive)
		}
	}
	return r
}

// pickLate favours the end of a list, where a rescue has the most to decide.
func pickLate[T any](w *world, from []T) T {
	return pick(w, from[max(0, len(from)-pick(w, 2, 6, len(from))):]...)
}

func (w *world) harmDisk(id wire.NodeID, d *disk.Disk) {
	held := slices.DeleteFunc(slices.Clone(w.frames.all), func(f *sealed) bool { return !f.isOn(d) })
	if len(held) == 0 {
		return
	}
	f := pickLate(w, held)
	name := store.SegmentName(f.Start().Segment())
	switch w.IntN(8) {
	case 0:
		w.trace("replica %d loses its checkpoints", id)
		for _, name := range d.Names() {
			if strings.HasPrefix(name, "checkpoint") && d.Size(name) > 10 {
				d.FlipBit(name, 10, 0)
			}
		}
	case 1:
		w.trace("replica %d loses %s", id, name)
		w.must(errors.Join(d.Remove(name), d.SyncDirectory()))
	case 2:
		w.trace("replica %d loses the stamp of %v", id, f)
		d.FlipBit(name, f.Start().Within(), 0)
	default:
		w.trace("replica %d loses %v", id, f)
		d.FlipBit(name, f.Address().Within()+wire.FrameHeaderBytes-1, 0)
	}
}

func (w *world) harmArchive(archive *disk.Archive) {
	suffix := pick(w, ".segment", ".segment", ".segment", store.StateSuffix, store.HashesSuffix)
	objects := slices.DeleteFunc(archive.Names(), func(name string) bool { return !strings.HasSuffix(name, suffix) })
	if len(objects) == 0 {
		return
	}
	if name := pickLate(w, objects); w.oneIn(3) {
		w.trace("%s is damaged", name)
		archive.FlipBit(name, min(wire.StampBytes+40, int64(len(archive.Stored(name, 0, 1<<30)))-1), 0)
	} else {
		w.trace("%s is lost", name)
		archive.Lose(name)
	}
}

// salvage does as an operator who accepts whatever damage is reported.
func (w *world) salvage(r *attempt) {
	wreck := Wreck{Cluster: w.id, SetAside: func(wire.Frame) {}, RefillArchive: true, TrustUnchecked: w.seed%3 == plain && w.oneIn(2)}
	for _, id := range r.given {
		wreck.Disks = append(wreck.Disks, r.disks[id])
	}
	var before []string
	var err error
	if r.archive != nil {
		wreck.Archive, before = r.archive, r.archive.Names()
		if w.oneIn(4) && len(r.given) > 0 {
			w.interrupt(wreck, r.archive)
		}
	}
	if len(r.given) > 0 {
		r.report, err = w.forceRestart(r, wreck, &before)
	} else if r.archive != nil {
		r.report, err = FromArchive(r.archive, w.id)
	} else {
		w.end("nothing is left")
	}
	if err == nil && r.archive != nil {
		err = r.report.ReadArchive(r.archive, Reading{})
	}
	if errors.Is(err, ErrForked) && (w.seed%3 != plain || w.hasOverruled(r)) {
		w.end("refused as a fork")
	}
	if errors.Is(err, ErrNothingArchived) {
		w.end("nothing is left")
	}
	w.must(err)
	log := r.report.State
	tip := w.frames.find(wire.Tip{LogID: log.LogID, Digest: log.Digest})
	w.trace("from %v of %v: kept %v, archived %d, deleted %d, %d uncertain, %d put back, %d stranded, doubted %v, holders %v, damage %q; %s",
		r.given, slices.Sorted(maps.Keys(r.disks)), tip, log.Archived, log.Deleted, r.report.Uncertain, r.report.PutBack,
		r.report.Stranded, r.report.InDoubt, r.report.Holders(), r.report.Damage, r.report.Source)
	if tip == nil && log.LogID.End > 0 {
		w.fail("invented: no frame ends the log at %v", log.LogID)
	}
	r.kept = tip.log()
	if r.archive != nil {
		// With the hashes of the kept side lost, nothing tells it from the side that the archive and another survivor have.
		isHashLost := slices.ContainsFunc(r.report.Damage, func(damage string) bool { return strings.Contains(damage, "is lost too") })
		mayDiffer := func(*sealed) bool { return w.seed%3 == withForks && isHashLost }
		// An object that is again what it was before its loss may go on beyond the log that is kept. It must not contradict that.
		for _, name := range w.archive.Names() {
			stored := r.archive.Stored(name, 0, 1<<30)
			if strings.HasSuffix(name, ".segment") && !slices.Contains(before, name) && bytes.Equal(stored, w.archive.Stored(name, 0, 1<<30)) {
				isBeyond := func(frame wire.Frame) bool { return frame.Start() >= log.LogID.End }
				w.judgeFrames(name, slices.DeleteFunc(framesIn(stored), isBeyond), r.kept, mayDiffer)
				before = append(before, name)
			}
		}
		// Filling a hole can be what shows that the archive is of another side. Beyond what is kept, an upload must then be that side's own.
		for _, name := range r.archive.Names() {
			segment, isSegment := store.ParseSegmentName(path.Base(name))
			isOtherLog := slices.ContainsFunc(r.report.Damage, func(damage string) bool { return strings.Contains(damage, "holds another log") })
			if isSegment && isOtherLog && segment.Start() >= log.LogID.End && !slices.Contains(before, name) {
				w.judgeObject(r.archive, name, w.committed.log(), mayDiffer)
				before = append(before, name)
			}
		}
		w.judgeUploads(r.archive, before, r.kept, mayDiffer)
	}
}

// hasOverruled reports whether a rescue is given a frame that an earlier one overruled. It may then truly speak of two logs.
func (w *world) hasOverruled(r *attempt) bool {
	return slices.ContainsFunc(w.overruled, func(f *sealed) bool {
		return isInObject(r.archive, f) || slices.ContainsFunc(r.given, func(id wire.NodeID) bool { return f.isOn(r.disks[id]) })
	})
}

// lacksAFrame reports whether a part of the reported log is on none of the given devices, as when a survivor was still filling in.
func (w *world) lacksAFrame(r *attempt, report *Salvage) bool {
	return slices.ContainsFunc(w.committed.log(), func(f *sealed) bool {
		isWanted := f.Start() >= report.State.Deleted.Start() && f.End() <= report.State.LogID.End
		return isWanted && !isInObject(r.archive, f) && !slices.ContainsFunc(r.given, func(id wire.NodeID) bool { return f.isOn(r.disks[id]) })
	})
}

// forceRestart follows the runbook if sources cannot be shown to be one log: it vouches for them only if nothing was reverted.
// What a refused try has uploaded must be the committed log's, and is then added to the objects that need no judging.
func (w *world) forceRestart(r *attempt, wreck Wreck, judged *[]string) (*Salvage, error) {
	for {
		report, err := FromSurvivors(wreck)
		if !errors.Is(err, ErrUntied) {
			return report, err
		}
		w.trace("%v", err)
		if strings.Contains(err.Error(), "has a frame in doubt at") {
			w.count(refusedForDoubt)
			trusting := wreck
			trusting.TrustUnchecked, trusting.IsRehearsal = true, true
			if _, err := FromSurvivors(trusting); err == nil {
				w.fail("trusted: the consent to a join also keeps frames in doubt in place of the archive's")
			}
		}
		switch {
		case w.seed%3 == plain && !w.wasHarmed && !r.isHarmed && (len(report.Damage) == 0 || !w.lacksAFrame(r, report)):
			w.fail("untied: nothing is missing, damaged or reverted, and the operator's word is needed: %v", err)
		case w.seed%3 == plain && !wreck.TrustUnchecked:
			wreck.TrustUnchecked = true
		case w.seed%3 == plain:
			return nil, err
		default:
			if w.count("survivors left out"); r.archive != nil {
				log := w.committed.log()
				if tip := w.frames.find(wire.Tip{LogID: report.State.LogID, Digest: report.State.Digest}); w.seed%3 == withForks {
					log = tip.log() // Every survivor may be of the other side.
				}
				w.judgeUploads(r.archive, *judged, log, func(*sealed) bool { return false })
				*judged = r.archive.Names()
			}
			r.given, wreck.Disks = r.given[:len(r.given)-1], wreck.Disks[:len(r.given)-1]
		}
		if len(r.given) == 0 && r.archive == nil {
			w.fail("untied: a lone survivor is refused, with no archive: %v", err)
		} else if len(r.given) == 0 {
			return FromArchive(r.archive, w.id)
		}
	}
}

// interrupt runs the command once before, and cuts it short at an upload.
func (w *world) interrupt(wreck Wreck, archive *disk.Archive) {
	left := w.IntN(4)
	archive.Before = func(o disk.Operation) error {
		if o.Verb == disk.Put {
			left--
		}
		if left < 0 {
			return disk.ErrDevice
		}
		return nil
	}
	_, err := FromSurvivors(wreck)
	w.trace("a first try ends with %v", err)
	archive.Before = nil
}

func (w *world) judgeUploads(archive *disk.Archive, before []string, log []*sealed, mayDiffer func(*sealed) bool) {
	for _, name := range archive.Names() {
		if strings.HasSuffix(name, ".segment") && !slices.Contains(before, name) {
			w.judgeObject(archive, name, log, mayDiffer)
		}
	}
}

// plant founds the next cluster on every survivor and some empty disks. A directory that is refused is moved away.
func (w *world) plant(r *attempt) {
	r.voters = slices.Sorted(maps.Keys(r.disks))
	for id, size := w.nextID+1, pick(w, 3, 3, 5); len(r.voters) < size; id++ {
		r.voters, r.disks[id] = append(r.voters, id), disk.New(uint64(id))
	}
	list := membersOf(r.voters)
	if r.archive != nil {
		w.must(r.report.Record(r.archive, w.id+1<<32, 1))
	}
	var err error
	r.seed, err = DecodeSeed(r.report.Seed(w.id+1<<32, list).Encode())
	w.must(err)
	if r.archive != nil {
		r.seed.Archive = r.archive
	}
	for _, id := range r.voters {
		r.seed.RefuseUnchecked = true
		held := w.onDisks(r.disks[id])
		plant := func() {
			r.seed.DiskID++
			err = r.seed.Plant(r.disks[id], store.Owner{Cluster: r.seed.Cluster, Node: id}, list)
		}
		if !w.oneIn(4) || crashes(r.disks[id], w.IntN(60), w.oneIn(2), plant) {
			plant()
		}
		if errors.Is(err, ErrUnchecked) && (w.seed%3 == plain || w.seed%3 == withReverts && slices.Contains(r.report.Holders(), id)) {
			w.trace("replica %d is trusted: %v", id, err)
			w.count("trusted")
			r.isVouched = true
			r.hasTwoFrames = r.hasTwoFrames || isOfTwoFrames(err.Error())
			r.seed.RefuseUnchecked = false
			plant()
		}
		switch {
		case err == nil || strings.Contains(err.Error(), "already the new cluster's"):
			w.judgePlanting(r, id, held)
		case slices.Contains(r.report.Holders(), id):
			w.trace("replica %d is needed, and refuses: %v", id, err)
			if w.seed%3 == plain {
				w.fail("needed: replica %d refuses the seed that was made from it: %v", id, err)
			}
			w.end("a needed disk refuses the seed")
		default:
			w.trace("replica %d refuses: %v", id, err)
			w.count("refusals")
			r.disks[id] = disk.New(uint64(id))
			plant()
			w.must(err)
		}
	}
	w.judgeSuccession(r)
}

// judgeSuccession requires that the new cluster knows of all before it, and that a copy of its seed could not start another.
func (w *world) judgeSuccession(r *attempt) {
	r.seed.DiskID++
	for _, id := range r.voters {
		isTied := r.archive != nil || id == r.report.State.Sponsor
		if isTied && r.seed.Plant(disk.New(0), store.Owner{Cluster: r.seed.Cluster, Node: id}, membersOf(r.voters)) == nil {
			w.fail("copied: replica %d is founded a second time", id)
		}
	}
	if r.archive == nil && r.report.State.Sponsor == 0 && len(r.report.Holders()) > 0 {
		w.fail("copied: the seed is tied to no disk")
	}
	for i, earlier := range w.reports {
		// With no archive, what one rescue could not learn is on no device of the clusters after it.
		wasLost := slices.ContainsFunc(w.reports[i:], func(s *Salvage) bool { return len(s.Damage) > 0 && !s.isPredecessor(earlier.Cluster) })
		if (r.archive != nil || !wasLost && !w.wasHarmed && !r.isHarmed && len(r.report.Damage) == 0) && !slices.Contains(r.report.Predecessors, earlier.Cluster) {
			w.fail("forgotten: cluster %v is not among the predecessors, %v", earlier.Cluster, r.report.Predecessors)
		}
	}
}

// carryOn runs the next cluster, and requires that each replica comes to serve all that is left of the log that was kept.
func (w *world) carryOn(r *attempt) {
	w.id, w.voters, w.disks, w.archive, w.haunting = r.seed.Cluster, r.voters, r.disks, r.archive, nil
	w.reports = append(w.reports, r.report)
	w.vouched, w.wasHarmed = w.vouched || r.isVouched, w.wasHarmed || r.isHarmed
	dropped := slices.DeleteFunc(w.committed.log(), func(f *sealed) bool { return slices.Contains(r.kept, f) })
	if len(dropped) > 0 && dropped[0].Start() < r.report.State.LogID.End {
		w.overruled = append(w.overruled, dropped...)
	}
	w.nextID, w.committed = max(w.nextID, slices.Max(r.voters)), nil
	for _, f := range r.kept {
		w.committed, f.isCommitted = f, true
	}
	onDisks, archived := w.onDisks(slices.Collect(maps.Values(r.disks))...), inArchive(r.archive, r.kept)
	if slices.ContainsFunc(r.report.Damage, refusesTheArchive) {
		maps.DeleteFunc(archived, func(f *sealed, _ bool) bool { return f.Start().Segment() >= r.report.State.Archived })
	}
	var before []string
	if w.archive != nil {
		before = w.archive.Names()
	}
	late := pick(w, r.voters...)
	for _, id := range r.voters {
		if id != late {
			w.start(id)
		}
	}
	if w.oneIn(4) {
		w.trace("the new cluster dies young")
		w.wait(pick[time.Duration](w, 0, 300, 330, 400, 1700) * time.Millisecond)
		w.rescue()
		return
	}
	w.wait(pick(w, 0, 0, 4*time.Second))
	w.startAll()
	if !w.write(2) {
		w.fail("stalled: the new cluster takes no appends")
	}
	w.count("new clusters")
	givenUp := append(w.fillIn(r), r.report.State.GivenUp...)
	mayBeLost := func(f *sealed) bool {
		return !onDisks[f] && !archived[f] && slices.Contains(r.kept, f) || r.report.State.GivenUp.Overlaps(f.Start(), f.End())
	}
	for _, id := range w.voters {
		if w.running[id] == nil {
			w.fail("halted: replica %d of the new cluster", id)
		}
		w.judgeReplica(id, givenUp, mayBeLost, hasDoubts(r.report))
	}
	if w.noteCommits(); w.archive != nil {
		w.judgeUploads(w.archive, before, w.committed.log(), mayBeLost)
	}
}

// fillIn waits until no replica lacks anything, and gives up what none can find.
func (w *world) fillIn(r *attempt) (givenUp wire.Spans) {
	for range 120 {
		w.wait(250 * time.Millisecond)
		lost, isWhole := wire.Spans{{To: ^wire.Position(0)}}, true
		var sought wire.Spans
		for _, m := range w.Members { // As client.Status.Losses has it.
			status := m.Status()
			lost = lost.Shared(append(wire.Spans{{To: status.FirstLocal.Start()}}, status.Unfound...))
			sought, isWhole = append(sought, status.Unfound...), isWhole && status.MissingBytes == 0
		}
		if isWhole {
			return givenUp
		}
		for _, span := range lost.Shared(sought) {
			if slices.Contains(givenUp, span) {
				continue
			}
			if result := w.ask(&wire.GiveUpRequest{Span: span}); result != nil && result.Code == wire.OK {
				w.trace("%v is given up", span)
				w.count("give-ups")
				givenUp = append(givenUp, span)
			}
		}
	}
	for _, m := range w.Members {
		w.trace("%+v", m.Status())
	}
	if w.seed%3 != plain && (r.hasTwoFrames || slices.ContainsFunc(r.report.Damage, isOfTwoFrames)) && w.lacksOnlyContested() {
		w.end("the operator had to choose between two frames")
	}
	w.fail("stuck: the new cluster neither fills its gaps nor can give them up")
	return nil
}

// lacksOnlyContested reports whether the disks have two frames of one term at some place, and no replica is held up at a frame
// that some disk has and none contests.
func (w *world) lacksOnlyContested() bool {
	held := w.onDisks(slices.Collect(maps.Values(w.disks))...)
	isContested := func(f *sealed) bool {
		return held[f] && slices.ContainsFunc(w.frames.all, func(rival *sealed) bool {
			return held[rival] && rival != f && rival.Start() == f.Start() && rival.Term() == f.Term()
		})
	}
	for _, m := range w.Members {
		for _, span := range m.Status().Unfound {
			isWholeSomewhere := func(f *sealed) bool { return held[f] && f.Start() == span.From && !isContested(f) }
			if slices.ContainsFunc(w.committed.log(), isWholeSomewhere) {
				return false
			}
		}
	}
	return slices.ContainsFunc(w.frames.all, isContested)
}

func (w *world) judgeReplica(id wire.NodeID, givenUp wire.Spans, mayBeLost func(*sealed) bool, isTold bool) {
	m, served := w.running[id], map[wire.Index]wire.Batch{}
	read := func(from, until wire.Index) error {
		m.Connect()
		batches, err := w.ReadWith(m, wire.ReadRequest{From: uint64(from), Until: until, Linearizable: true, Credit: 1 << 30})
		for _, delivery := range batches {
			served[delivery.Index] = delivery.Batch
		}
		return err
	}
	isDisplaced := func(f *sealed) bool {
		isRival := func(other *sealed) bool {
			return other.Term() == f.Term() && other.Start() < f.End() && f.Start() < other.End() && other.isOn(w.disks[id])
		}
		return f.Start().Segment() >= m.Status().FirstLocal && !f.isOn(w.disks[id]) && mayBeLost(f) &&
			!givenUp.Overlaps(f.Start(), f.End()) && slices.ContainsFunc(w.frames.all, isRival)
	}
	hasWaited := false
	_ = read(0, 0) // What it did not give is asked for again.
	for _, f := range w.committed.log() {
		var trouble error
		if f.Entries() > 0 && served[f.FirstIndex()] == nil {
			trouble = read(f.FirstIndex(), f.EndIndex())
		}
		if trouble != nil && !hasWaited && !mayBeLost(f) && w.archive != nil {
			w.wait(time.Minute) // For the replica that has the frame to mend the archive.
			hasWaited, trouble = true, read(f.FirstIndex(), f.EndIndex())
			if trouble != nil && strings.Contains(trouble.Error(), "entries between indexes") {
				w.wait(100 * time.Millisecond) // That read has made it look again at a hole in its stand-in for an index block.
				trouble = read(f.FirstIndex(), f.EndIndex())
			}
		}
		isLocal := f.Start().Segment() >= m.Status().FirstLocal
		isDeleted := !isLocal && w.archive == nil
		w.must(f.Batches(func(want wire.Delivery) {
			if got := served[want.Index]; got != nil && !bytes.Equal(got, want.Batch) {
				if mayBeLost(f) && w.seed%3 != plain && isTold {
					w.end("a frame in doubt is believed, with no copy of the true one left")
				}
				w.fail("served: replica %d gives %.120q in place of %v", id, got, f)
			}
		}))
		isGivenUp := givenUp.Overlaps(f.Start(), f.End())
		switch {
		case isDeleted || mayBeLost(f) && (isGivenUp || !isLocal):
		case isGivenUp:
			w.fail("given up: %v, of which there was a copy", f)
		case isDisplaced(f):
			w.end("a frame in doubt is believed, with no copy of the true one left")
		case isLocal && !f.isOn(w.disks[id]):
			w.fail("differs: replica %d calls itself whole, and lacks %v", id, f)
		case trouble != nil && slices.ContainsFunc(w.committed.log(), func(later *sealed) bool {
			return isTold && isDisplaced(later) && hasIndexBlock(later) && strings.Contains(trouble.Error(), fmt.Sprintf("segment %d ", later.Start().Segment()))
		}):
			w.count("frames unread, since one in doubt is believed in the place of their index block")
		case trouble != nil:
			w.fail("unread: replica %d does not serve %v: %v", id, f, trouble)
		}
	}
}

func hasIndexBlock(f *sealed) (has bool) {
	_ = f.Commands(func(command wire.Command) {
		_, is := command.(*wire.IndexBlock)
		has = has || is
	})
	return has
}
