package trace

import (
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"

	"tideline/internal/core/wire"
)

// Printer returns an observer that writes one line for each event.
func Printer(out io.Writer) Observer {
	return func(event Event) { fmt.Fprintln(out, event) }
}

func (e Event) String() string {
	const microsecondsPerSecond = 1e6
	where, at := "", e.At.Microseconds()
	if e.Place != 0 {
		where = e.Place.String()
	}
	return fmt.Sprintf("%3d.%06d %-4s %-10v %s", at/microsecondsPerSecond, at%microsecondsPerSecond, where, e.Kind,
		e.Describe())
}

// Describe is the event's content in one line.
func (e Event) Describe() string {
	switch e.Kind {
	case Sent:
		return fmt.Sprintf("#%d to %v %s", e.Serial, e.Peer, DescribeMessage(e.Message))
	case Delivered:
		return fmt.Sprintf("#%d from %v %s", e.Serial, e.Peer, DescribeMessage(e.Message))
	case Dropped:
		return fmt.Sprintf("#%d from %v: %s", e.Serial, e.Peer, e.Text)
	case DiskBegan, DiskEnded:
		return fmt.Sprintf("#%d %s: %v", e.Serial, e.Text, e.Operation)
	case Noticed:
		return strings.TrimSuffix(fmt.Sprintf("%s: %s", e.Notice.Name, e.Notice.Text), ": ")
	case Changed:
		return fmt.Sprintf("%v %v in term %d, commit %v, durable %v", e.Status.Standing, e.Status.Role, e.Status.Term,
			e.Status.Commit, e.Status.Durable)
	case Mended:
		return strings.TrimSuffix(fmt.Sprintf("%v: %s", e.Who, e.Text), ": ")
	case Committed:
		return fmt.Sprintf("%s with indexes [%d, %d)", describeFrames(e.Frame), e.Frame.FirstIndex(), e.Frame.EndIndex())
	}
	return e.Text
}

// KindOf names a message's type, or for an envelope its body's: "Replicate", "AppendRequest".
func KindOf(message wire.Message) string {
	if envelope, ok := message.(*wire.Envelope); ok {
		return reflect.TypeOf(envelope.Body).Elem().Name()
	}
	return reflect.TypeOf(message).Elem().Name()
}

// DescribeMessage is a message in one line, without its payload.
func DescribeMessage(message wire.Message) string {
	if envelope, ok := message.(*wire.Envelope); ok {
		return fmt.Sprintf("%s%s term %d %v", KindOf(message), describeFields(envelope.Body), envelope.Term,
			envelope.Standing)
	}
	return KindOf(message) + describeFields(message)
}

// describeFields leaves out payloads.
func describeFields(value any) string {
	switch v := value.(type) {
	case *wire.Replicate:
		frames := describeFrames(v.Frames...)
		if len(v.Compact) > 0 {
			frames = describeCompact(v.Compact...)
		}
		return fmt.Sprintf("{Attempt:%d After:%v Commit:%v %s}", v.Attempt, v.After, v.Commit, frames)
	case *wire.Repair:
		return fmt.Sprintf("{%s}", describeCompact(v.Frame))
	case *wire.RepairRequest:
		return fmt.Sprintf("{Frame:%v Missing:%d}", v.Frame, len(v.Missing))
	case *wire.BundleCopy:
		return fmt.Sprintf("{Bytes:%d}", len(v.Bundle))
	case *wire.Loan:
		return fmt.Sprintf("{%s}", describeFrames(v.Frames...))
	case *wire.Ballast:
		return fmt.Sprintf("{SentAt:%d Bytes:%d}", v.SentAt, len(v.Padding))
	case *wire.Fetched:
		return fmt.Sprintf("{From:%v %s}", v.From, describeFrames(v.Frames...))
	case *wire.SnapshotChunk:
		return fmt.Sprintf("{LogID:%v At:%d+%d Total:%d}", v.LogID, v.At, len(v.Data), v.Total)
	case *wire.Forward:
		return fmt.Sprintf("{Number:%d Copied:%t Bytes:%d}", v.Number, v.Copied, len(v.Bundle))
	case *wire.AppendRequest:
		return fmt.Sprintf("{%+v Client:%s Sequence:%d Batches:%d Conditions:%v}", v.Route, v.Client, v.Sequence,
			len(v.Batches), v.Conditions)
	case *wire.Entries:
		return fmt.Sprintf("{ID:%d From:%d Next:%d Until:%d Bytes:%d}", v.ID, v.From, v.Next, v.Until, v.Size())
	}
	return address.ReplaceAllString(strings.TrimPrefix(fmt.Sprintf("%+v", value), "&"), "<set>")
}

// address is how a nested pointer is printed, which differs from run to run.
var address = regexp.MustCompile(`0x[0-9a-f]{6,}`)

func describeFrames(frames ...wire.Frame) string {
	if len(frames) == 0 {
		return "no frames"
	}
	return fmt.Sprintf("frames %v..%v", frames[0].Start(), frames[len(frames)-1].LogID())
}

func describeCompact(frames ...wire.CompactFrame) string {
	references := 0
	for _, frame := range frames {
		references += len(frame.References)
	}
	return fmt.Sprintf("Compact:%d until %v, with %d references", len(frames), frames[len(frames)-1].LogID(), references)
}
