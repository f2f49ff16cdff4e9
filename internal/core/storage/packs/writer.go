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
	losses  lossWriter
}

// Add takes the next item, with its bytes unless it is a gap. A gap of the whole log comes with its losses.
func (w *Writer) Add(item Item, data []byte, losses ...Loss) {
	if last := len(w.items) - 1; last >= 0 && item.IsGap() && w.items[last].Cause == item.Cause {
		w.items[last].End, w.items[last].Was = item.End, item.Was
		w.noteLosses(losses)
		return
	}
	if len(w.items) == ItemsPerPack || len(w.payload) > 0 && len(w.payload)+len(data) > w.PackBytes {
		w.Flush(nil)
	}
	switch item.Length = uint32(len(data)); {
	case item.IsBlock():
		item.Digest = wire.Checksum(data)
	case !item.IsGap():
		item.Digest = wire.Batch(data).Digest()
	}
	w.items, w.payload = append(w.items, item), append(w.payload, data...)
	w.noteLosses(losses)
}

// noteLosses takes those of the last item.
func (w *Writer) noteLosses(losses []Loss) {
	for _, loss := range losses {
		w.losses.add(loss, w.items[len(w.items)-1].First, max(w.PackBytes, wire.BlockBytes))
	}
}

// Flush finishes a pack, even an empty one. With a rebase it is the last.
func (w *Writer) Flush(rebase *wire.Rebase) {
	pack := w.Template
	if pack.Rebase = rebase; len(w.items) > 0 {
		last := w.items[len(w.items)-1]
		d := directory{end: last.End, items: w.items}
		if len(w.losses.list) > 0 {
			d.losses.encoded = wire.Marshal(nil, &w.losses.list)
		}
		if pack.Stream == "" {
			d.end.Offset = wire.Offset(last.Was)
		}
		pack.Data = wire.Marshal(nil, &d)
		pack.DirectoryBytes = uint32(len(pack.Data))
		pack.Data = append(pack.Data, w.payload...)
	}
	w.Ready = append(w.Ready, &pack)
	w.Template.Number++
	w.items, w.payload, w.losses = w.items[:0], w.payload[:0], lossWriter{}
}
