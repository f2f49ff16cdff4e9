package compression

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

func FuzzExpand(f *testing.F) {
	text := bytes.Repeat([]byte("tide after tide "), 40)
	var gzipped, lz4ed, zstded bytes.Buffer
	zstdWriter, _ := zstd.NewWriter(&zstded)
	for _, writer := range []io.WriteCloser{gzip.NewWriter(&gzipped), lz4.NewWriter(&lz4ed), zstdWriter} {
		writer.Write(text)
		writer.Close()
	}
	block := snappy.Encode(nil, text)
	f.Add(uint8(1), gzipped.Bytes())
	f.Add(uint8(2), block)
	f.Add(uint8(2), append(append([]byte("\x82SNAPPY\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00"), byte(len(block))), block...))
	f.Add(uint8(3), lz4ed.Bytes())
	f.Add(uint8(4), zstded.Bytes())
	f.Fuzz(func(t *testing.T, codec uint8, data []byte) {
		if expanded, err := Expand(Codec(codec), data); err == nil && len(expanded) > MaxBytes {
			t.Errorf("%d bytes became %d", len(data), len(expanded))
		}
		if portable, err := ExpandPortable(Codec(codec), data); err == nil {
			if expanded, err := Expand(Codec(codec), data); err != nil || !bytes.Equal(expanded, portable) {
				t.Errorf("data that was taken in reads otherwise later: %v", err)
			}
		}
	})
}
