// Package compression expands the records of a batch that a Kafka producer compressed. Tideline stores what it is
// given, unless a relay finds that too costly to check. It compresses only what is left of a batch that has lost records.
//
// Pure code may call this package, although the libraries beneath it pool their buffers. That is safe for as long as
// Expand's result depends on its arguments alone and no goroutine outlives the call. Keep it so.
package compression

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

// Codec is a way to compress, numbered as in a batch's attributes.
type Codec uint8

// The codecs.
const (
	None Codec = iota
	Gzip
	Snappy
	LZ4
	Zstd
)

// MaxBytes bounds what a producer's data expands to. Expanding stops there, so a bomb costs no more than a full batch.
const MaxBytes = 10 << 20

// ErrTooLarge reports data that expands beyond MaxBytes.
var ErrTooLarge = fmt.Errorf("the batch expands to more than %d bytes", MaxBytes)

// Expand returns the data as it was before the codec compressed it.
func Expand(codec Codec, data []byte) ([]byte, error) {
	switch codec {
	case None:
		return data, nil
	case Gzip:
		return expandGzip(data, true, MaxBytes)
	case Snappy:
		return expandSnappy(data)
	case LZ4:
		return drain(lz4.NewReader(bytes.NewReader(data)), len(data), MaxBytes)
	case Zstd:
		return expandZstd(data)
	}
	return nil, fmt.Errorf("there is no codec %d", codec)
}

// ExpandStored is Expand for data that is in the log. Release 0.1.0 coded the times anew in what it left of a batch, which could
// make that a little over twice as large, and stored it in gzip.
func ExpandStored(codec Codec, data []byte) ([]byte, error) {
	if codec == Gzip {
		return expandGzip(data, true, 3*MaxBytes)
	}
	return Expand(codec, data)
}

func drain(source io.Reader, compressedBytes, limit int) ([]byte, error) {
	expanded := bytes.NewBuffer(make([]byte, 0, min(2*compressedBytes, MaxBytes)+bytes.MinRead))
	if _, err := expanded.ReadFrom(io.LimitReader(source, int64(limit)+1)); err != nil {
		return nil, err
	}
	if expanded.Len() > limit {
		return nil, ErrTooLarge
	}
	return expanded.Bytes(), nil
}

var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

func expandGzip(data []byte, manyMembers bool, limit int) ([]byte, error) {
	reader, source := gzipReaders.Get().(*gzip.Reader), bytes.NewReader(data)
	defer gzipReaders.Put(reader)
	if err := reader.Reset(source); err != nil {
		return nil, err
	}
	reader.Multistream(manyMembers)
	expanded, err := drain(reader, len(data), limit)
	if err == nil && source.Len() > 0 {
		return nil, errors.New("bytes follow the first gzip member")
	}
	return expanded, err
}

// A decoder that is only asked for whole buffers starts no goroutines.
var zstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxBytes))
})

func expandZstd(data []byte) ([]byte, error) {
	decoder, err := zstdDecoder()
	if err != nil {
		return nil, err
	}
	expanded, err := decoder.DecodeAll(narrowWindow(data), nil)
	if errors.Is(err, zstd.ErrDecoderSizeExceeded) || errors.Is(err, zstd.ErrWindowSizeExceeded) {
		return nil, ErrTooLarge
	}
	return expanded, err
}

// narrowWindow lowers a zstd frame's window to MaxBytes, beyond which the decoder refuses it unread. Java at level 20 and
// above declares a wider one for the smallest batch. No data that expands to MaxBytes can refer further back than that.
func narrowWindow(frame []byte) []byte {
	const (
		windowAt       = 5
		maxBytesWindow = 13<<3 | 2 // 2^(10+13) and two eighths more.
		widestWindow   = 128 << 20 // Consumers' decoders refuse a wider one.
	)
	var header zstd.Header
	if header.Decode(frame) != nil || header.SingleSegment || header.WindowSize <= MaxBytes || header.WindowSize > widestWindow {
		return frame
	}
	frame = bytes.Clone(frame)
	frame[windowAt] = maxBytesWindow
	return frame
}

// Java's clients frame snappy in their own way: this mark, two version numbers, and blocks that each follow a length.
const (
	framedSnappyMark        = "\x82SNAPPY\x00"
	framedSnappyHeaderBytes = 16
)

func expandSnappy(data []byte) (expanded []byte, err error) {
	if len(data) < framedSnappyHeaderBytes || !bytes.HasPrefix(data, []byte(framedSnappyMark)) {
		return appendSnappyBlock(nil, data)
	}
	for data = data[framedSnappyHeaderBytes:]; len(data) > 0 && err == nil; {
		if len(data) < 4 || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-4) {
			return nil, io.ErrUnexpectedEOF
		}
		end := 4 + int(binary.BigEndian.Uint32(data))
		expanded, err = appendSnappyBlock(expanded, data[4:end])
		data = data[end:]
	}
	return expanded, err
}

func appendSnappyBlock(expanded, block []byte) ([]byte, error) {
	length, err := snappy.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if length > MaxBytes-len(expanded) {
		return nil, ErrTooLarge
	}
	expanded = append(expanded, make([]byte, length)...)
	_, err = snappy.Decode(expanded[len(expanded)-length:], block)
	return expanded, err
}
