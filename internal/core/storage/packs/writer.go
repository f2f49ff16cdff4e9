package packs

import "tideline/internal/core/wire"

// ItemsPerPack keeps a directory, which a reader decodes whole, to some 20 KB.
const ItemsPerPack = 1024

// Writer puts the items of one pass into packs.
type Writer struct {
	// Template has what all of the pass's packs share, and the next one's number.
	Template  wire.Pack
	PackBytes int
	// Ready is the packs that are finished. Their user takes them from the front.
	Ready []*wire.Pack

	items   []Item
	payload []byte
	losers  Names
	added   *Names // The last that was added to those.
}

// Add takes the next item, with its bytes unless it is a gap.
func (w *Writer) Add(item Item, data []byte) {
	if last := len(w.items) - 1; last >= 0 && item.IsGap() && w.items[last].Cause == item.Cause {
		w.items[last].End, w.items[last].Was = item.End, item.Was
		w.noteLosers(item)
		return
	}
	if len(w.items) == ItemsPerPack || len(w.payload) > 0 && len(w.payload)+len(data) > w.PackBytes {
		w.Flush(nil)
	}
	switch item.Length = uint32(len(data)); {
	case item.IsBlock():
		item.Digest = wire.Checksum(data)
	case item.IsGap():
		w.noteLosers(item)
	default:
		item.Digest = wire.Batch(data).Digest()
	}
	w.items, w.payload = append(w.items, item), append(w.payload, data...)
}

func (w *Writer) noteLosers(gap Item) {
	if gap.Stream != "" {
		w.losers.add(gap.Stream)
	} else if gap.Losers != nil && gap.Losers != w.added {
		w.losers.addAll(gap.Losers)
		w.added = gap.Losers
	}
}

// Flush finishes a pack, even an empty one. With a rebase it is the last.
func (w *Writer) Flush(rebase *wire.Rebase) {
	pack := w.Template
	if pack.Rebase = rebase; len(w.items) > 0 {
		last := w.items[len(w.items)-1]
		d := directory{end: last.End, items: w.items, losers: w.losers}
		if pack.Stream == "" {
			d.end.Offset = wire.Offset(last.Was)
		}
		pack.Data = wire.Marshal(nil, &d)
		pack.DirectoryBytes = uint32(len(pack.Data))
		pack.Data = append(pack.Data, w.payload...)
	}
	w.Ready = append(w.Ready, &pack)
	w.Template.Number++
	w.items, w.payload, w.losers, w.added = w.items[:0], w.payload[:0], Names{}, nil
}
