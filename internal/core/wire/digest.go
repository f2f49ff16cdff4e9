package wire

import (
	"encoding/binary"
	"hash/crc32"
)

// Digest identifies an append's contents, so that a retry can be told from another append under the same number.
// Zero means that the contents are not known.
type Digest uint64

// Fields codes a digest as eight bytes after a flag, or as the flag alone if it is zero. A varint would take ten.
func (d *Digest) Fields(c *Codec) {
	switch {
	case !c.decoding && *d == 0:
		c.data = append(c.data, 0)
	case !c.decoding:
		c.data = binary.LittleEndian.AppendUint64(append(c.data, 1), uint64(*d))
	case c.remaining() > 8 && c.data[c.at] == 1:
		*d = Digest(binary.LittleEndian.Uint64(c.data[c.at+1:]))
		c.at += 1 + 8
		c.Require(*d != 0)
	default:
		var known bool
		c.Bool(&known)
		c.Require(!known)
		*d = 0
	}
}

// contentDigest summarises what an append says: each record's stream, key, value and headers, in order.
//
// It leaves out the records' times, the conditions, the compression and the division into batches. A client that
// restarts and repeats an append stamps it with the present time, and may well use another door or another codec.
// It also leaves out the trace's headers, since each try has a span of its own.
//
// It guards against accidents, not attacks. A user's client IDs are private, so a collision would only fool its maker.
type contentDigest uint64

func (d *contentDigest) addNumber(number uint64) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	product := (uint64(*d) ^ number) * oddMultiplier
	*d = contentDigest(product ^ product>>32)
}

func (d *contentDigest) addText(text string) {
	d.addNumber(uint64(len(text)) + 1)
	for i := range len(text) {
		d.addNumber(uint64(text[i]))
	}
}

// addBytes tells nil from empty, as readers do.
func (d *contentDigest) addBytes(data []byte) {
	if data == nil {
		d.addNumber(0)
		return
	}
	d.addNumber(uint64(len(data) + 1))
	// Two CRCs with different polynomials make 64 bits, and the processor has instructions for both.
	d.addNumber(uint64(crc32.ChecksumIEEE(data))<<32 | uint64(Checksum(data)))
}

// streamDigest is computed once for a batch, and then added for each of its records.
func streamDigest(stream string) contentDigest {
	var digest contentDigest
	digest.addText(stream)
	return digest
}

func (d *contentDigest) addRecord(stream contentDigest, record *RawRecord) {
	d.addNumber(uint64(stream))
	d.addContents(record)
}

func (d *contentDigest) addContents(record *RawRecord) {
	d.addBytes(record.Key)
	d.addBytes(record.Value)
	d.addNumber(uint64(record.HeaderCount - record.traceHeaders))
	for name, value := range record.Headers() {
		if !isTraceHeader(name) {
			d.addText(string(name))
			d.addBytes(value)
		}
	}
}

// sum is never 0, which stands for "no digest".
func (d contentDigest) sum() Digest { return max(Digest(d), 1) }

// Fingerprints cover a record's contents, which stay the same when a client puts it into another batch: one with its time, and
// one without, for a client that dates its retries anew.
func (r *RawRecord) Fingerprints() (dated, undated uint64) {
	var digest contentDigest
	digest.addContents(r)
	undated = uint64(digest)
	digest.addNumber(uint64(r.Time))
	return uint64(digest), undated
}
