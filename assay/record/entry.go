package record

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"

	"tideline/assay/history"
	"tideline/client"
)

const (
	valueBytes   = 1000
	labelBytes   = 11 // Writer, serial, stream and part.
	streamCount  = 500
	fencedStream = streamCount // Only conditional appends go here.
	noiseStarts  = 1 << 16
)

// noise is the same on every machine, so any reader can tell what an entry's bytes should be.
var noise = func() []byte {
	data := make([]byte, noiseStarts+valueBytes)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

var streamNames = func() (names []string) {
	for stream := range fencedStream + 1 {
		names = append(names, "assay-"+strconv.Itoa(stream))
	}
	return names
}()

// anyStream favours the low numbers, about as Zipf's law does.
func (a *actor) anyStream() uint16 { return uint16(math.Pow(streamCount+1, a.random.Float64())) - 1 }

func filling(name history.Name, part uint8) []byte {
	start := (name.Writer*40503 + name.Serial*2654435761 + uint32(part)*977) % noiseStarts
	return noise[start:][:valueBytes-labelBytes]
}

// compose builds an entry in the memory given. One in sixteen has a key and a header.
func compose(memory []byte, name history.Name, stream uint16, part uint8) client.Record {
	value := binary.LittleEndian.AppendUint32(memory[:0], name.Writer)
	value = binary.LittleEndian.AppendUint32(value, name.Serial)
	value = binary.LittleEndian.AppendUint16(value, stream)
	value = append(append(value, part), filling(name, part)...)
	record := client.Record{Stream: streamNames[stream], Value: value}
	if name.Serial%16 == 0 {
		record.Key, record.Headers = value[:8], []client.Header{{Name: "label", Value: value[:labelBytes]}}
	}
	return record
}

// examine reads an entry's label, and compares the entry with what that label calls for.
func examine(got client.Entry) history.Entry {
	entry := history.Entry{Index: got.Index, Offset: got.Offset}
	if len(got.Value) != valueBytes {
		return entry
	}
	entry.Writer, entry.Serial = binary.LittleEndian.Uint32(got.Value), binary.LittleEndian.Uint32(got.Value[4:])
	entry.Stream, entry.Part = binary.LittleEndian.Uint16(got.Value[8:]), got.Value[10]
	trimmings := got.Key == nil && len(got.Headers) == 0
	if entry.Serial%16 == 0 {
		trimmings = bytes.Equal(got.Key, got.Value[:8]) && len(got.Headers) == 1 &&
			got.Headers[0].Name == "label" && bytes.Equal(got.Headers[0].Value, got.Value[:labelBytes])
	}
	entry.Intact = trimmings && entry.Stream <= fencedStream && got.Stream == streamNames[entry.Stream] &&
		bytes.Equal(got.Value[labelBytes:], filling(entry.Name, entry.Part))
	return entry
}
