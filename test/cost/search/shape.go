package main

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/core/base/compression"
	"tideline/internal/core/wire"
)

// shape is a case.
type shape struct {
	Kind string
	// Lists is the length of a request's lists at each depth. Unless Only is negative, only the outer list with that
	// number is so long, and the others have one element.
	Lists   [3]int
	Only    int
	Names   int // One of the ways in builder.name.
	Numbers int // One of the ways in builder.number.
	Batch   int // One of the ways in builder.batch.
	Codec   int
	Version int // How far below the newest.
	Repeats int
}

const (
	nameWays, numberWays, batchWays = 6, 5, 4
	// mostElements bounds the elements of all of a case's lists.
	mostElements = 1 << 17
)

// extremes are tried for every kind of request.
var extremes = []shape{
	{Lists: [3]int{16_000, 1, 1}, Only: -1, Names: 0, Numbers: 0, Repeats: 1},
	{Lists: [3]int{16_000, 0, 0}, Only: -1, Names: 1, Numbers: 1, Codec: 3, Repeats: 2},
	{Lists: [3]int{1, 30_000, 1}, Only: -1, Names: 2, Numbers: 1, Repeats: 1},
	{Lists: [3]int{1000, 1, 1}, Only: -1, Names: 3, Numbers: 1, Batch: 1, Codec: 4, Repeats: 1},
	{Lists: [3]int{1, 1, 1}, Only: -1, Names: 0, Numbers: 2, Batch: 2, Codec: 4, Repeats: 64},
}

func (c shape) mutated(random *rand.Rand) shape {
	for range 1 + random.IntN(3) {
		switch random.IntN(9) {
		case 0, 1:
			c.Lists[random.IntN(len(c.Lists))] = 1 << random.IntN(18) * (4 + random.IntN(4)) / 8
		case 2:
			c.Only = random.IntN(4) - 1
		case 3:
			c.Names = random.IntN(nameWays)
		case 4:
			c.Numbers = random.IntN(numberWays)
		case 5:
			c.Batch = random.IntN(batchWays)
		case 6:
			c.Codec = random.IntN(int(compression.Zstd) + 1)
		case 7:
			c.Version = random.IntN(10)
		case 8:
			c.Repeats = 1 << random.IntN(9)
		}
	}
	return c
}

// builder fills in a case's requests.
type builder struct {
	shape
	elements, lists, names, numbers int
	expanded                        int // What the compressed batches of the last request expand to, within the limit.
}

// name is that of something in the rig, or of nothing.
func (b *builder) name(field string) string {
	b.names++
	switch {
	case field == "Group" || field == "Groups" && b.Names != 1:
		return crowdedGroup
	case field == "ProtocolType":
		return "consumer"
	}
	return [nameWays]string{
		wideTopic, strconv.FormatInt(int64(b.names), 36), packedTopic, wire.WholeLogTopic, "",
		strings.Repeat("n", 240) + strconv.Itoa(b.names),
	}[b.Names]
}

func (b *builder) number(field string) int64 {
	b.numbers++
	switch {
	case strings.HasSuffix(field, "Millis"):
		return 10_000
	case strings.HasSuffix(field, "MaxBytes") || field == "Credit":
		return 1 << 20
	case field == "Acks" || field == "Generation":
		return -1
	case field == "Partition" && b.Numbers < 2:
		return 0
	}
	return [numberWays]int64{0, int64(b.numbers % 3), int64(b.numbers % 251), -1, math.MaxInt32}[b.Numbers]
}

var batches sync.Map // From a way and a codec to a batch, and its expanded size.

func (b *builder) batch() wire.Batch {
	type sized struct {
		batch    wire.Batch
		expanded int
	}
	key := [2]int{b.Batch, b.Codec}
	if _, made := batches.Load(key); !made {
		records := [batchWays][]wire.Record{
			{{}}, {{Value: make([]byte, 1_000_000)}}, {{Headers: make([]wire.Header, 20_000)}}, make([]wire.Record, 10_000),
		}[b.Batch]
		plain := wire.NewBatch(records...)
		batches.Store(key, sized{compress(plain, compression.Codec(b.Codec)), len(plain)})
	}
	found, _ := batches.Load(key)
	made := found.(sized)
	b.elements += len(made.batch) / 128
	if made.batch.Compressed() {
		b.expanded = min(b.expanded+made.expanded, compression.MaxBytes)
	}
	return made.batch
}

func compress(plain wire.Batch, codec compression.Codec) wire.Batch {
	if codec == compression.None {
		return plain
	}
	codecs := []kgo.CompressionCodec{kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}
	compressor, _ := kgo.DefaultCompressor(codecs[codec-1])
	records, number := compressor.Compress(new(bytes.Buffer), plain[wire.BatchHeaderBytes:])
	batch := append(bytes.Clone(plain[:wire.BatchHeaderBytes]), records...)
	binary.BigEndian.PutUint32(batch[8:], uint32(len(batch)-12))
	binary.BigEndian.PutUint16(batch[21:], uint16(number))
	binary.BigEndian.PutUint32(batch[17:], wire.Checksum(batch[21:]))
	return batch
}

func (b *builder) length(depth int) int {
	if depth == 0 {
		b.lists++
		if b.Only >= 0 && b.Only != b.lists-1 {
			return 1
		}
	}
	return b.Lists[min(depth, len(b.Lists)-1)]
}

// more reports whether the case has room for another element, and takes it.
func (b *builder) more() bool {
	b.elements++
	return b.elements <= mostElements
}

// fill sets every field of a request, which it is given a pointer to.
func (b *builder) fill(request any) {
	b.lists, b.expanded = 0, 0
	b.fillValue(reflect.ValueOf(request).Elem(), "", 0)
}

// leftAlone are the fields that, if they were set, would have a request refused before it did anything.
var leftAlone = map[string]bool{
	"Version": true, "TransactionID": true, "TransactionalID": true, "InstanceID": true, "CoordinatorType": true,
	"Client": true, "Sequence": true, "Owner": true, "ToTopic": true, "Conditions": true,
}

func (b *builder) fillValue(value reflect.Value, field string, depth int) {
	switch {
	case !value.CanSet() || leftAlone[field] || field == "MemberID" && depth == 0:
	case value.Kind() == reflect.Struct:
		for i := range value.NumField() {
			b.fillValue(value.Field(i), value.Type().Field(i).Name, depth)
		}
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		b.fillValue(value.Elem(), field, depth)
	case value.Kind() == reflect.String:
		value.SetString(b.name(field))
	case value.Kind() == reflect.Bool:
		value.SetBool(b.number(field)%2 != 0)
	case value.CanInt():
		value.SetInt(b.number(field))
	case value.CanUint():
		value.SetUint(uint64(b.number(field)))
	case value.Kind() != reflect.Slice:
	case field == "Records" || field == "Batch":
		value.SetBytes(b.batch())
	case value.Type().Elem().Kind() == reflect.Uint8:
		value.SetBytes(make([]byte, min(b.Lists[2], 64)))
	default:
		for left := b.length(depth); left > 0 && b.more(); left-- {
			element := reflect.New(value.Type().Elem()).Elem()
			b.fillValue(element, field, depth+1)
			value.Set(reflect.Append(value, element))
		}
	}
}

// requests calls build for each repeat that the case has room for, and returns what those expand to.
func (b *builder) requests(build func(number int)) (sent traffic) {
	for sent.requests < b.Repeats && b.elements < mostElements {
		sent.requests++
		build(sent.requests)
		sent.bytes += b.expanded
	}
	return sent
}
