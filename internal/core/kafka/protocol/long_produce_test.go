package protocol

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// arrived panics if it is read beyond its end, as a connection would hang.
type arrived struct {
	unread  []byte
	largest int // Of the lengths that were asked for.
}

func (a *arrived) Peek(length int) ([]byte, error) {
	a.largest = max(a.largest, length)
	return slices.Clip(a.unread)[:length], nil
}

func (a *arrived) Take(length int) ([]byte, error) {
	data, err := a.Peek(length)
	a.unread = a.unread[length:]
	return data, err
}

func (a *arrived) split() (pieces []Request, err error) {
	err = SplitProduce(a, len(a.unread), func(piece Piece) error {
		batch, err := a.Take(piece.BatchBytes)
		pieces = append(pieces, piece.With(batch))
		return err
	})
	return pieces, err
}

func describeBatches(requests ...Request) (lines []string) {
	for _, request := range requests {
		body := request.Body.(*kmsg.ProduceRequest)
		for _, topic := range body.Topics {
			for _, part := range topic.Partitions {
				lines = append(lines, fmt.Sprintln(request.Correlation, request.Client, body.Version, Text(body.TransactionID),
					body.Acks, body.TimeoutMillis, topic.Topic, part.Partition, part.Records))
			}
		}
	}
	return lines
}

func TestThePiecesOfAProduceSayWhatTheWholeDoes(t *testing.T) {
	parts := []kmsg.ProduceRequestTopicPartition{{Partition: 3, Records: []byte("batch")}, {Partition: 1}, {Records: make([]byte, 300)}}
	parts[0].UnknownTags.Set(9, []byte("tag"))
	request := &kmsg.ProduceRequest{TransactionID: new("x"), Acks: -1, TimeoutMillis: 5, Topics: []kmsg.ProduceRequestTopic{
		{Topic: "a", Partitions: parts}, {Topic: "none"}, {Topic: "b", Partitions: parts},
	}}
	for request.Version = range int16(13) {
		data := kmsg.NewRequestFormatter(kmsg.FormatterClientID("client")).AppendRequest(nil, request, 7)
		whole, _ := Decode(data)
		source := &arrived{unread: data}
		pieces, err := source.split()
		finished := slices.IndexFunc(pieces, func(piece Request) bool { return !piece.Unfinished })
		if got := describeBatches(pieces...); err != nil || finished != 6 || len(source.unread) > 0 || !slices.Equal(got, describeBatches(whole)) {
			t.Fatalf("version %d ends at piece %d, with %v: %q", request.Version, finished, err, got)
		}
		for length := PrefixBytes; length < len(data); length++ {
			if _, err := (&arrived{unread: data[:length]}).split(); !errors.Is(err, ErrRefused) {
				t.Fatalf("version %d, cut to %d bytes: %v", request.Version, length, err)
			}
		}
	}
}

func TestAnOversizedBatchIsSkippedAndNeverHeld(t *testing.T) {
	parts := []kmsg.ProduceRequestTopicPartition{{Records: make([]byte, MaxWholeBytes+1)}, {Records: []byte("batch")}}
	request := &kmsg.ProduceRequest{Version: 9, Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: parts}}}
	source := &arrived{unread: new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)}
	pieces, err := source.split()
	if err != nil || len(pieces) != 3 || !pieces[0].Oversized || pieces[1].Oversized || source.largest > maxHeaderBytes {
		t.Errorf("%d pieces were read, up to %d bytes at once: %v", len(pieces), source.largest, err)
	}
}

func TestALongProduceHasNoMoreItemsThanAnyRequest(t *testing.T) {
	topic := kmsg.ProduceRequestTopic{Topic: "t", Partitions: make([]kmsg.ProduceRequestTopicPartition, maxItems)}
	request := &kmsg.ProduceRequest{Version: 9, Topics: []kmsg.ProduceRequestTopic{topic}}
	if _, err := (&arrived{unread: new(kmsg.RequestFormatter).AppendRequest(nil, request, 1)}).split(); !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}
