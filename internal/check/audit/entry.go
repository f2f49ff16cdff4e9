package audit

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"tideline/internal/core/wire"
)

// Entry is an entry as a reader received it.
type Entry struct {
	Index  wire.Index
	Stream string
	Offset wire.Offset
	wire.Record
}

// Brief is all that the checker needs of an entry.
type Brief struct {
	Index     wire.Index
	Stream    string
	Offset    wire.Offset
	Time      int64
	Content   uint64 // A digest.
	Stamp     Stamp  // Without its Due.
	IsStamped bool
}

// BriefOf takes the run's seed.
func BriefOf(seed uint64, entry *Entry) Brief {
	stamp, isStamped := ReadStamp(seed, &entry.Record)
	stamp.Due = 0
	return Brief{entry.Index, entry.Stream, entry.Offset, entry.Time, contentDigest(entry.Stream, &entry.Record), stamp, isStamped}
}

// StampBytes is the size of a Stamp. If a value is shorter, the rest of the stamp becomes the entry's key.
const StampBytes = 16

// Stamp is the start of every audited entry. It is scrambled by the run's seed, so that it looks as random as the
// bytes after it, and so that another run's entry is not taken for one of this run's.
type Stamp struct {
	Machine uint8
	Writer  uint32 // 24 bits.
	Append  AppendID
	Part    uint32        // The entry's place in its append: 20 bits.
	Due     time.Duration // For timing deliveries: 44 bits of microseconds. The audit ignores it.
}

const (
	writerBits = 24
	partBits   = 20
)

// fill writes the stamp and then, unless blank, bytes derived from it over the record's value.
func (s Stamp) fill(seed uint64, record *wire.Record, blank bool) {
	who := uint64(s.Machine)<<(32+writerBits) | uint64(s.Writer)<<32 | uint64(s.Append)
	what := uint64(s.Due/time.Microsecond)<<partBits | uint64(s.Part)
	// Three Feistel rounds: every output bit depends on every input bit, and ReadStamp can run them backwards.
	who ^= mix(what + seed)
	what ^= mix(who + seed)
	who ^= mix(what + seed)
	var head [StampBytes]byte
	binary.LittleEndian.PutUint64(head[:], who)
	binary.LittleEndian.PutUint64(head[8:], what)
	if written := copy(record.Value, head[:]); written < StampBytes {
		record.Key = append(record.Key[:0], head[written:]...)
	} else if !blank {
		fillNoise(record.Value[StampBytes:], who)
	}
}

// ReadStamp recovers a record's stamp. It fails only if the record is too short; garbage gives a garbage stamp.
func ReadStamp(seed uint64, record *wire.Record) (Stamp, bool) {
	head := record.Value
	if len(head) < StampBytes {
		if len(head)+len(record.Key) != StampBytes {
			return Stamp{}, false
		}
		var joined [StampBytes]byte
		copy(joined[copy(joined[:], head):], record.Key)
		head = joined[:]
	}
	who, what := binary.LittleEndian.Uint64(head), binary.LittleEndian.Uint64(head[8:])
	who ^= mix(what + seed)
	what ^= mix(who + seed)
	who ^= mix(what + seed)
	return Stamp{
		Machine: uint8(who >> (32 + writerBits)),
		Writer:  uint32(who>>32) & (1<<writerBits - 1),
		Append:  AppendID(who),
		Part:    uint32(what) & (1<<partBits - 1),
		Due:     time.Duration(what>>partBits) * time.Microsecond,
	}, true
}

const golden = 0x9e3779b97f4a7c15

// fillNoise makes incompressible bytes at the cost of one multiplication for each eight.
func fillNoise(out []byte, state uint64) {
	for ; len(out) >= 8; out = out[8:] {
		state += golden
		high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
		binary.LittleEndian.PutUint64(out, high^low)
	}
	state = mix(state)
	for i := range out {
		out[i] = byte(state >> (8 * i))
	}
}

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func chain(digest, next uint64) uint64 { return mix(digest*golden + next) }

// contentDigest covers all that a writer chose except the time, which it may have left to its client.
func contentDigest(stream string, record *wire.Record) uint64 {
	digest := chain(chain(xxh3.HashString(stream), nullableDigest(record.Key)), nullableDigest(record.Value))
	for _, header := range record.Headers {
		digest = chain(chain(digest, xxh3.HashString(header.Name)), nullableDigest(header.Value))
	}
	return digest
}

func nullableDigest(data []byte) uint64 {
	if data == nil {
		return 0
	}
	return xxh3.Hash(data)
}

// Tally sums up a set of entries. Each term covers its entry's index, so tallies can be added over streams and
// subtracted over ranges and still pin down the order.
type Tally struct{ Count, Digest uint64 }

func tallyOf(content uint64, index wire.Index, offset wire.Offset, time int64) Tally {
	return Tally{1, chain(chain(chain(content, uint64(index)), uint64(offset)), uint64(time))}
}

func (t Tally) plus(other Tally) Tally  { return Tally{t.Count + other.Count, t.Digest + other.Digest} }
func (t Tally) minus(other Tally) Tally { return Tally{t.Count - other.Count, t.Digest - other.Digest} }
