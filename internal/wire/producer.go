package wire

import "encoding/binary"

// Producer is how a Kafka client's idempotent producer marks a batch. Unlike a client ID's, its sequence numbers
// belong to one stream, count records, wrap around, and start again whenever the client raises its epoch.
type Producer struct {
	ID       uint64 // The number in a client ID that the log handed out.
	Epoch    uint16
	Sequence uint32 // Of the batch's first record. It has 31 bits.
}

// Producer is the batch's mark, if it has one.
func (b Batch) Producer() (producer Producer, marked bool) {
	id := binary.BigEndian.Uint64(b[batchProducerAt:])
	return Producer{id, binary.BigEndian.Uint16(b[batchEpochAt:]), binary.BigEndian.Uint32(b[batchSequenceAt:])}, int64(id) >= 0
}

// Mark gives the batch a producer's mark, as that producer does.
func (b Batch) Mark(producer Producer) {
	binary.BigEndian.PutUint64(b[batchProducerAt:], producer.ID)
	binary.BigEndian.PutUint16(b[batchEpochAt:], producer.Epoch)
	binary.BigEndian.PutUint32(b[batchSequenceAt:], producer.Sequence)
	binary.BigEndian.PutUint32(b[batchChecksumAt:], Checksum(b[batchAttributesAt:]))
}

// ForgetProducer is the command that ends the log's memory of what one producer sent to one stream.
type ForgetProducer struct {
	ID     uint64
	Owner  string
	Stream string
}

func (f *ForgetProducer) Fields(c *Codec) {
	Uint(c, &f.ID)
	c.Text(&f.Owner)
	c.Text(&f.Stream)
}
