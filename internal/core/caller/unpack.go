package caller

import (
	"cmp"

	"tideline/internal/core/wire"
)

// Entry is a record and its place.
type Entry struct {
	Index  wire.Index
	Stream string
	Offset wire.Offset
	wire.Record
}

// Unpack visits the entries of a delivery in order, leaving out those that only share a batch with them. It touches
// no caller, so a driver may run it on any thread. The entries share memory with the message.
func Unpack(entries *wire.Entries, visit func(Entry)) error {
	var record wire.RawRecord
	return UnpackInto(entries, &record, func(stream string, index wire.Index, offset wire.Offset) {
		visit(Entry{index, stream, offset, record.Decode()})
	})
}

// UnpackInto is Unpack without the copies: it reads each record into the same place, and then says where it belongs.
func UnpackInto(entries *wire.Entries, record *wire.RawRecord, visit func(stream string, index wire.Index, offset wire.Offset)) error {
	var failure error
	err := entries.Deliveries(func(delivery wire.Delivery) {
		if failure != nil {
			return
		}
		records, err := delivery.Batch.Expand()
		if failure = err; err != nil {
			return
		}
		index, offset, first := delivery.Index, delivery.Batch.Offset(), max(entries.From, delivery.FirstKept())
		failure = records.ScanInto(record, func() {
			if first <= index && index < entries.Next {
				visit(delivery.Stream, index, offset)
			}
			index, offset = index+1, offset+1
		})
	})
	return cmp.Or(failure, err)
}
