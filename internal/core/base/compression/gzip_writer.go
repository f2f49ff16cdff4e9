package compression

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/gzip"
)

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return writer
}}

// AppendGzip compresses data with the one codec that every Kafka client reads.
func AppendGzip(out, data []byte) []byte {
	buffer, writer := bytes.NewBuffer(out), gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(buffer)
	_, _ = writer.Write(data) // A buffer takes everything.
	_ = writer.Close()
	return buffer.Bytes()
}
