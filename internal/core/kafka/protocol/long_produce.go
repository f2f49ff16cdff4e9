package protocol

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

const (
	// MaxWholeBytes is the most of a request that is ever read into memory at once. A longer one needs SplitProduce.
	MaxWholeBytes = 4 + wire.MaxMessageBytes
	// maxHeaderBytes bounds what comes before a long produce's first topic, and maxFramingBytes each field after that.
	maxHeaderBytes  = 64 << 10
	maxFramingBytes = 1 << 10
	// skipBytes is how much of an oversized batch is read at a time.
	skipBytes = 32 << 10
)

// Source is a connection's unread bytes.
type Source interface {
	// Peek waits for at least this many, which stay unread.
	Peek(length int) ([]byte, error)
	// Take returns the next ones.
	Take(length int) ([]byte, error)
}

// Piece is one batch of a long produce, or its end, as a request of its own.
type Piece struct {
	request Request
	// BatchBytes is how many of the source's next bytes belong to it.
	BatchBytes int
}

// With completes the piece with those bytes.
func (p Piece) With(batch []byte) Request {
	for _, topic := range p.request.Body.(*kmsg.ProduceRequest).Topics {
		topic.Partitions[0].Records = batch
	}
	return p.request
}

// SplitProduce reads the produce request that comes next, a batch at a time. So it takes no more memory than as many
// short requests would, and feels the same back-pressure. take must consume each piece's BatchBytes from the source.
// The last piece has no batch, and is the only one that is not Unfinished.
func SplitProduce(source Source, length int, take func(Piece) error) error {
	s := &splitter{source: source, left: length, take: take}
	s.parse(maxHeaderBytes, s.readHeader)
	for topics := s.count(); topics > 0 && s.err == nil; topics-- {
		var topic string
		s.parse(maxFramingBytes, func(f fields) { topic = f.text() })
		for partitions := s.count(); partitions > 0 && s.err == nil; partitions-- {
			s.takeBatch(topic)
		}
		s.parse(maxFramingBytes, fields.skipTags)
	}
	s.parse(maxFramingBytes, fields.skipTags)
	if s.skip(s.left); s.err != nil { // Decode also passes over what follows the last field.
		return s.err
	}
	return take(s.piece())
}

// splitter does nothing more after its first error.
type splitter struct {
	source Source
	take   func(Piece) error
	left   int // Of the request's bytes.
	items  int
	err    error

	header Request
	body   kmsg.ProduceRequest // Without topics.
	held   int                 // What has been parsed since the last piece, and is charged with the next.
}

func (s *splitter) readHeader(f fields) {
	f.Span(PrefixBytes)
	s.body.Version, s.header.Correlation, s.header.Client = f.Int16(), f.Int32(), Text(f.NullableString())
	f.flexible = s.body.IsFlexible()
	f.skipTags()
	f.produceSettings(&s.body)
}

// parse consumes what read takes of the request's next bytes.
func (s *splitter) parse(mostBytes int, read func(fields)) {
	if s.err != nil {
		return
	}
	size := min(mostBytes, s.left)
	var data []byte
	if data, s.err = s.source.Peek(size); s.err != nil {
		return
	}
	reader := kbin.Reader{Src: data[:size]}
	if read(fields{&reader, s.body.IsFlexible()}); !reader.Ok() {
		s.refuse("a field is cut short, or has over %d bytes", mostBytes)
	}
	s.held += size - len(reader.Src)
	s.skip(size - len(reader.Src))
}

func (s *splitter) skip(bytes int) {
	for s.left -= bytes; bytes > 0 && s.err == nil; bytes -= skipBytes {
		_, s.err = s.source.Take(min(bytes, skipBytes))
	}
}

func (s *splitter) refuse(format string, values ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("%w: Produce: %s", ErrRefused, fmt.Sprintf(format, values...))
	}
}

func (s *splitter) count() (count int) {
	s.parse(maxFramingBytes, func(f fields) { count = f.length() })
	if s.items += count; s.items > maxItems {
		s.refuse("it names more than %d topics and partitions", maxItems)
	}
	return count
}

func (s *splitter) takeBatch(topic string) {
	parts, size := make([]kmsg.ProduceRequestTopicPartition, 1), 0
	s.parse(maxFramingBytes, func(f fields) { parts[0].Partition, size = f.Int32(), f.length() })
	if size > s.left {
		s.refuse("a batch claims %d bytes, and %d are left", size, s.left)
	}
	piece := s.piece(kmsg.ProduceRequestTopic{Topic: topic, Partitions: parts})
	piece.request.Unfinished, piece.request.Oversized = true, size > MaxWholeBytes
	if piece.request.Oversized {
		s.skip(size)
	} else {
		piece.BatchBytes, s.left = size, s.left-size
	}
	if s.err == nil {
		s.err = s.take(piece)
	}
	s.parse(maxFramingBytes, fields.skipTags)
}

func (s *splitter) piece(topics ...kmsg.ProduceRequestTopic) Piece {
	request, body := s.header, s.body
	body.Topics = topics
	request.Body, request.Bytes, s.held = &body, s.held+itemBytes*countItems(&body), 0
	return Piece{request: request}
}
