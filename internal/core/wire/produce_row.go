package wire

import (
	"encoding/binary"
	"strconv"
)

// A Kafka produce has no client ID, so its Row uses those fields for its producer:
//
//	sequence  the producer's epoch, above the batch's sequence number
//	keep      the flags of its RetryHints
//	offset    RetryHints.ConnectedAt, until the row is sealed
//	client    the start of the producer's key in the state, which the stream's name completes

// AppendProducerPrefix appends the start of the keys of a producer's rows. The owner is in it, so that to borrow another user's
// producer ID does nothing to that producer.
func AppendProducerPrefix(to []byte, id uint64, owner string) []byte {
	to = append(strconv.AppendUint(to, id, 10), ' ')
	return append(append(to, owner...), ' ')
}

// maxProducerPrefixBytes has room for the longest ID.
const maxProducerPrefixBytes = 22 + maxOwnerBytes

// producerPrefix is empty unless the request has a batch of an idempotent producer.
func (r *AppendRequest) producerPrefix(buffer *[maxProducerPrefixBytes]byte) []byte {
	if mark, marked := r.Batches[0].Batch.Producer(); marked {
		return AppendProducerPrefix(buffer[:0], mark.ID, r.Owner)
	}
	return nil
}

// rowFlags are those that a client's library can set on every batch. The others follow a failure.
func (p *RetryHints) rowFlags() [6]*bool {
	return [...]*bool{&p.KeepsTimes, &p.OpensAlone, &p.HeardOpening, &p.Rebatches, &p.MayStartAgain, &p.MayReorder}
}

// fitsRow reports whether a row can say all of it, and the door's replica has nothing to add or look up.
func (p RetryHints) fitsRow() bool {
	for _, flag := range p.rowFlags() {
		*flag = false
	}
	return p == RetryHints{Established: true, ConnectedAt: p.ConnectedAt}
}

func (r *AppendRequest) describeProduce(row *Row) {
	row[rowFlagsAt] |= rowProduce
	var flags uint16
	for i, flag := range r.RetryHints.rowFlags() {
		if *flag {
			flags |= 1 << i
		}
	}
	binary.LittleEndian.PutUint16(row[rowKeepAt:], flags)
	binary.LittleEndian.PutUint64(row[rowOffsetAt:], uint64(r.RetryHints.ConnectedAt))
	if mark, marked := r.Batches[0].Batch.Producer(); marked {
		binary.LittleEndian.PutUint64(row[:], uint64(mark.Epoch)<<32|uint64(mark.Sequence))
		row[rowClientAt] = uint8(len(r.producerPrefix(new([maxProducerPrefixBytes]byte))))
	}
}

// IsProduce is AppendRequest.ToTopic.
func (r *Row) IsProduce() bool { return r[rowFlagsAt]&rowProduce != 0 }

// HasProducer reports whether the batch has a Producer's mark.
func (r *Row) HasProducer() bool { return r.IsProduce() && r[rowClientAt] != 0 }

// Producer is the batch's mark. The key is the row's NameBytes of its list.
func (r *Row) Producer(key string) Producer {
	mark := Producer{Epoch: binary.LittleEndian.Uint16(r[4:]), Sequence: binary.LittleEndian.Uint32(r[:])}
	for i := 0; i < len(key) && key[i] != ' '; i++ {
		mark.ID = 10*mark.ID + uint64(key[i]-'0')
	}
	return mark
}

// RetryHints is that of a produce whose row has not been sealed.
func (r *Row) RetryHints() RetryHints {
	shown := RetryHints{Established: true, ConnectedAt: Sequence(r.Offset())}
	flags := binary.LittleEndian.Uint16(r[rowKeepAt:])
	for i, flag := range shown.rowFlags() {
		*flag = flags&(1<<i) != 0
	}
	return shown
}

// hasMarkOf reports whether a row and the list that begins with its names say what a user's batch does of its producer.
func (r *Row) hasMarkOf(batch Batch, owner, names string) bool {
	mark, marked := batch.Producer()
	if !marked || !r.HasProducer() {
		return marked == r.HasProducer()
	}
	prefix := names[:r[rowClientAt]]
	return r.Producer(prefix) == mark && prefix == string(AppendProducerPrefix(nil, mark.ID, owner))
}
