package compression

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

var zstdWriters = sync.Pool{New: func() any {
	writer, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // The option is valid.
	return writer
}}

// AppendZstd compresses data in one frame, with a window of up to 8 MiB.
func AppendZstd(out, data []byte) []byte {
	writer := zstdWriters.Get().(*zstd.Encoder)
	defer zstdWriters.Put(writer)
	return writer.EncodeAll(data, out)
}
