package packs

import (
	"math"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// Loss says whose entries a gap of the whole log stands for, so that a read of other streams is not stopped by it. The entries at From and
// just before Until are the stream's, and so may be any between them that lies in a gap.
type Loss struct {
	Stream      string
	IsPrefix    bool // It stands for any streams that begin so, and has no Offsets.
	From, Until wire.Index
	Offsets     wire.OffsetRange
	Time        int64 // The whole log's latest, as of Until.
	// IsSuperseded says that compaction took them all. The gap's own cause cannot, or gaps that differ in it would never merge.
	IsSuperseded bool
	// IsVague says that the stream may have no entry in a gap that the loss spans, or that its cause is not known. Every prefix is vague.
	IsVague bool
}

// StopsNoRead holds for a trim of the audit trail too, since no read that meets a Loss would have been sent those entries.
func (l Loss) StopsNoRead() bool {
	return l.IsSuperseded || l.Stream == wire.AuditStream && !l.IsPrefix
}

// Concerns reports whether a filter may take any of the entries.
func (l *Loss) Concerns(filter wire.Filter) bool {
	if l.IsPrefix {
		return strings.HasPrefix(l.Stream, filter.Prefix) || strings.HasPrefix(filter.Prefix, l.Stream)
	}
	return filter == wire.Filter{} || filter.TakesUnnamed(l.Stream)
}

// lossList is those of one pack, in the order of their From.
type lossList []Loss

func (list *lossList) Fields(c *wire.Codec) {
	var last wire.Index
	wire.Each(c, (*[]Loss)(list), func(c *wire.Codec, l *Loss) {
		c.Text(&l.Stream)
		c.Bool(&l.IsPrefix)
		codeAfter(c, &l.From, last)
		codeAfter(c, &l.Until, l.From)
		wire.Uint(c, &l.Offsets.From)
		codeAfter(c, &l.Offsets.Until, l.Offsets.From)
		last = l.From
	})
	hasTimes, time := c.More(), int64(0) // Older lists end here.
	for i := range *list {
		later := (*list)[i].Time - time
		if hasTimes {
			wire.Int(c, &later)
			time += later
		} else {
			time = math.MaxInt64
		}
		(*list)[i].Time = time
	}
	hasFlags := c.More() // Those of 122d1224 end here.
	for i := range *list {
		if loss := &(*list)[i]; hasFlags {
			c.Flags(&loss.IsSuperseded, &loss.IsVague)
		} else {
			loss.IsVague = true
		}
	}
}

// storedLosses is a directory's lossList, which few of its readers need to decode.
type storedLosses struct {
	encoded []byte
	// An older directory has only names, each of which stands for all of its gaps. One that lacks only shortBy of the longest is a prefix.
	names   []string
	shortBy uint8
}

func (s *storedLosses) decode() (list lossList, err error) {
	if len(s.encoded) > 0 {
		err = wire.Unmarshal(s.encoded, &list)
	}
	for _, name := range s.names {
		isPrefix := len(name) >= wire.MaxNameBytes-int(s.shortBy)
		list = append(list, Loss{
			Stream: name, IsPrefix: isPrefix, Until: wire.Forever, Offsets: wire.OffsetRange{Until: wire.ToEnd},
			Time: math.MaxInt64, IsVague: true,
		})
	}
	return list, err
}

// LossReader finds the losses in gaps of the whole log's base. It must be given them in order.
type LossReader struct {
	pack  *storedLosses
	ahead lossList // Those that begin beyond the last gap,
	open  []Loss   // and the others that end beyond it.

	hasSuperseded bool
}

func (r *LossReader) turnTo(pack *storedLosses) (err error) {
	if pack != r.pack && pack != nil {
		r.ahead, err = pack.decode()
		r.pack, r.open, r.hasSuperseded = pack, nil, slices.ContainsFunc(r.ahead, Loss.StopsNoRead)
	}
	return err
}

// MayBeSuperseded reports whether any loss of a gap may stop no read. Unlike In, it costs little for each further gap of a pack.
func (r *LossReader) MayBeSuperseded(gap Item) bool {
	if r.turnTo(gap.losses) != nil {
		r.pack = nil // So that In meets the error too.
		return true
	}
	return gap.losses != nil && r.hasSuperseded
}

// In lists a gap's losses, cut to its indexes.
func (r *LossReader) In(gap Item) (losses []Loss, err error) {
	if gap.losses == nil {
		return nil, nil
	}
	if err = r.turnTo(gap.losses); err != nil {
		return nil, err
	}
	for ; len(r.ahead) > 0 && r.ahead[0].From < gap.End.Index; r.ahead = r.ahead[1:] {
		r.open = append(r.open, r.ahead[0])
	}
	stillOpen := r.open[:0]
	for _, loss := range r.open {
		if loss.Until > gap.End.Index {
			stillOpen = append(stillOpen, loss)
		}
		if loss.From, loss.Until = max(loss.From, gap.First), min(loss.Until, gap.End.Index); loss.From < loss.Until {
			losses = append(losses, loss)
		}
	}
	r.open = stillOpen
	return losses, nil
}

// SkipEarly returns an index in a gap of the whole log, before which no entry had reached a time that the gap's last has.
// Every loss that goes beyond it ends with an entry that is late enough.
func SkipEarly(gap Item, time int64) (wire.Index, error) {
	losses, err := new(LossReader).In(gap)
	first := gap.First
	for _, loss := range losses {
		if loss.Time < time {
			first = max(first, loss.Until)
		}
	}
	return first, err
}

// lossWriter makes a lossList. That is copied for as long as the log lives, so it must not grow with what is removed. It begins with a loss
// for each stream in each gap. If those are too many it keeps one for each stream, and if even those are, one for each of some prefixes.
type lossWriter struct {
	list      lossList
	latest    map[loser]int
	bytes     int
	spansGaps bool
	shortBy   int // How much less than the longest name it keeps.
}

type loser struct {
	name                   string
	isPrefix, isSuperseded bool
}

// add takes a loss in the gap that begins at an index.
func (w *lossWriter) add(loss Loss, gap wire.Index, mostBytes int) {
	w.join(loss, gap)
	for w.bytes > mostBytes || !w.spansGaps && w.bytes > mostBytes/4 {
		old := *w
		*w = lossWriter{spansGaps: true}
		if old.spansGaps {
			longest := 0
			for _, one := range old.list {
				longest = max(longest, len(one.Stream))
			}
			w.shortBy = wire.MaxNameBytes - longest + 1
		}
		for _, one := range old.list {
			w.join(one, one.From)
		}
	}
}

func (w *lossWriter) join(loss Loss, gap wire.Index) {
	const numbersBytes = 9
	if length := wire.MaxNameBytes - w.shortBy; w.shortBy > 0 && len(loss.Stream) > length {
		loss.Stream, loss.IsPrefix, loss.IsVague, loss.Offsets = loss.Stream[:length], true, true, wire.OffsetRange{}
	}
	if at, found := w.latest[loser{loss.Stream, loss.IsPrefix, loss.IsSuperseded}]; found && (w.spansGaps || w.list[at].Until > gap) {
		known := &w.list[at]
		known.IsVague = known.IsVague || loss.IsVague || known.Until <= gap
		known.Until, known.Offsets.Until = max(known.Until, loss.Until), max(known.Offsets.Until, loss.Offsets.Until)
		known.Time = max(known.Time, loss.Time)
		return
	}
	if w.latest == nil {
		w.latest = make(map[loser]int)
	}
	loss.Stream = strings.Clone(loss.Stream) // It may point into a frame.
	w.latest[loser{loss.Stream, loss.IsPrefix, loss.IsSuperseded}] = len(w.list)
	w.list, w.bytes = append(w.list, loss), w.bytes+len(loss.Stream)+numbersBytes
}
