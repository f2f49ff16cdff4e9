package upkeep

import (
	"errors"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// After a disaster a part of the log may be whole nowhere. Every replica then has a gap for ever, so none can be rebuilt or
// replaced, and nothing after it is archived. No replica can tell that from a copy that is only out of reach. So each says
// what it has failed to find, and the operator decides whether to give that up.

// searchRounds is how often every source must fail before a replica says that it cannot find a frame.
const searchRounds = 5

// Unfound is the parts of the log that this replica has looked for everywhere, in vain.
func (u *Upkeep) Unfound() (spans wire.Spans) {
	for _, w := range u.repairer.fillers {
		if w.unfoundTo > w.rest.From && !u.repairer.hasSkippedArchive(w) {
			spans = append(spans, wire.Span{From: w.rest.From, To: w.unfoundTo})
		}
	}
	return spans
}

// hasSkippedArchive reports whether a filler's segment has turned out to be archived since its loss was measured.
func (f *repairer) hasSkippedArchive(w *filler) bool {
	return w.rest.From.Segment() < f.State.Archived && !w.searchedArchive
}

// measureLoss finds how far a stuck filler's loss reaches: to the next whole frame on the disk or in the archive. An archive
// that does not answer may have it all, so then nothing is said.
func (f *repairer) measureLoss(w *filler) {
	rest, holdings, reader, id := w.rest, f.holdings(), f.owner.archiveReader(), f.State.ArchiveID
	archived := rest.From.Segment() < f.State.Archived
	if w.doubt.exists() {
		f.reportDoubt(w) // It may be the last copy, so it is no loss, and must not be given up.
		return
	}
	if w.unfoundTo != 0 && f.hasSkippedArchive(w) {
		w.failures, w.unfoundTo = 0, 0 // There is one more source, so the search begins again.
	}
	// A cluster that was forced without its forebear's archive, and has adopted none, has no archive to wait for.
	hasNoArchive := !f.config.HasArchive && id == 0
	if w.failures < searchRounds || w.unfoundTo != 0 || archived && !hasNoArchive && (!f.config.HasArchive || id == 0) {
		return
	}
	w.busy = true
	var lostPage *store.LostPage
	store.Start(f.Jobs, store.JobFill, func(devices store.Devices) (wire.Position, error) {
		var err error
		if rest.To, err = holdings.NextFrame(devices.Disk, rest); err != nil || !archived || hasNoArchive {
			return rest.To, err
		}
		var search *store.ArchiveReader
		if search, lostPage, err = reader.ForSearch(devices.Archive, rest.From.Segment()); err != nil {
			return 0, err
		}
		read := identified(devices.Archive, id, search.Medium(devices.Archive))
		if frames, err := read.Frames(holdings.History, rest, 1); len(frames) > 0 || !errors.Is(err, store.ErrDamaged) {
			return 0, err
		}
		return search.NextFrame(devices.Archive, rest)
	}, func(to wire.Position, err error) {
		if w.busy, w.failures = false, 0; lostPage != nil && err == nil {
			f.Board.Warn(notice.FillStuck, "the archive's segment %d cannot be checked until %s, or each lost segment that it "+
				"covers, is put back", w.rest.From.Segment(), lostPage.Name)
		}
		if err != nil || to == 0 {
			return
		}
		w.unfoundTo, w.searchedArchive = to, archived
		if archived && hasNoArchive {
			f.Board.Warn(notice.FillStuck, "the log from %v to %v is on no replica in reach. It was archived, but the config has no "+
				"[archive]. Add that if the archive still exists, or if no copy is left, see `tideline give-up`", w.rest.From, to)
			return
		}
		f.Board.Warn(notice.FillStuck, "the log from %v to %v is neither on a replica in reach nor in the archive. Bring back "+
			"a copy, or if none is left, see `tideline give-up`", w.rest.From, to)
	})
}

// forgetGivenUp stops waiting for what was given up. A gap after the checkpoint stays listed, since it forces a new one.
func (f *repairer) forgetGivenUp() {
	for _, span := range f.State.GivenUp {
		lost := store.Range{From: span.From, To: min(span.To, f.Store.Manifest().Checkpoint.LogID.End)}
		if f.missing().Overlaps(lost) {
			f.Store.SetMissing(f.missing().Without(lost))
		}
	}
}

// reportRelayDisk lets the replicas say what this relay has wiped, and what it could still bring back.
func (u *Upkeep) reportRelayDisk() {
	if id := u.config.Node; !id.IsRelay() || id.IsGateway() {
		return
	}
	lacking := u.lacking()
	for _, w := range u.repairer.fillers {
		// The rest of a segment stays listed as missing while a filler is stuck before it, but a whole frame has been seen here.
		if w.unfoundTo > w.rest.From && w.unfoundTo < w.rest.To {
			lacking = lacking.Without(store.Range{From: w.unfoundTo, To: w.unfoundTo + wire.BlockBytes})
		}
	}
	var gaps wire.Spans
	for _, gap := range lacking {
		gaps = append(gaps, wire.Span(gap))
	}
	held := wire.NewHeld(wire.Span{From: u.Store.Manifest().First.Start(), To: u.State.LogID.End}, gaps)
	u.Node.Tree().SetDisk(wire.RelayDisks{Any: true, Wiped: wipedErasures(u), Held: held, Relays: wire.RelaySetOf(u.config.Node)})
}
