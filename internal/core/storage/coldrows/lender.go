package coldrows

import (
	"math"

	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
)

// Each desk reads mostServed parts at once, and drops requests beyond mostWaiting, as the network might.
const mostServed, mostWaiting = 16, 4096

// mostServedChunks bounds a part. A leaf is as large as its largest row.
const mostServedChunks, leastServedBytes = 4, 1 << 20

// lender reads parts of files for other nodes. They check what they get.
type lender struct {
	*shared
	replicas, relays desk // So that no crowd of relays keeps a replica waiting.
}

type desk struct {
	serving int
	waiting []request
}

type request struct {
	from wire.NodeID
	wire.RowsFetch
}

func (l *lender) serve(from wire.NodeID, fetch *wire.RowsFetch) {
	d := &l.replicas
	if from.IsRelay() {
		d = &l.relays
	}
	if int(fetch.Length) > max(mostServedChunks*l.config.ChunkBytes, leastServedBytes) || fetch.At > math.MaxInt64/2 {
		l.Node.Send(from, &wire.RowsFetched{ID: fetch.ID})
	} else if len(d.waiting) < mostWaiting {
		d.waiting = append(d.waiting, request{from, *fetch})
		l.work(d)
	}
}

func (l *lender) work(d *desk) {
	for ; d.serving < mostServed && len(d.waiting) > 0; d.waiting = d.waiting[1:] {
		asked := d.waiting[0]
		d.serving++
		store.Start(l.Jobs, store.JobFind, func(devices store.Devices) ([]byte, error) {
			return devices.Disk.Read(rowfile.Name(asked.File), int64(asked.At), int(asked.Length))
		}, func(data []byte, _ error) {
			d.serving--
			l.Node.Send(asked.from, &wire.RowsFetched{ID: asked.ID, Data: data})
			l.work(d)
		})
	}
}
