package peer

import (
	"bytes"
	"net"
	"testing"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
)

// crowded is a connection that takes nothing without blocking.
type crowded struct {
	net.Conn
	frame         wire.Frame
	copied, total int // The most that one write had from other memory than the frame's, and the sum of all.
}

func (c *crowded) Write(data []byte) (int, error) {
	if c.total += len(data); len(data) > 0 && &data[0] != &c.frame[0] {
		c.copied = max(c.copied, len(data))
	}
	return len(data), nil
}

// No quota counts that copy, and the leader would hold one for each follower.
func TestALargeFrameIsNotCopiedIntoTheSpool(t *testing.T) {
	for _, secured := range []bool{false, true} {
		connection := &crowded{frame: frameOf(8<<20+1, 0)}
		spool := socket.NewSpool(connection)
		sender := &stream{Conn: spool, spool: spool}
		if secured {
			sender.Conn = &socket.Cork{Conn: spool}
		}
		envelope := &wire.Envelope{Body: &wire.Replicate{Frames: []wire.Frame{connection.frame}}}
		err := sender.writeInPlace([]*wire.Envelope{envelope})
		if err != nil || connection.total != len(wire.Encode(nil, envelope)) || connection.copied > 64<<10 {
			t.Errorf("%d bytes were sent, and the spool held %d: %v", connection.total, connection.copied, err)
		}
	}
}

// The sizes lie on both sides of each limit at which a frame takes another way.
func TestFramesOfEverySizeArriveWholeAndInOrder(t *testing.T) {
	for _, secured := range []bool{false, true} {
		sender, receiver, arrived := startMeshes(t, secured)
		var frames []wire.Frame
		for i, size := range []int{1, 1900, 2100, 16000, 17000, 64000, 66000, 1, 300_000, 3 << 20, 5} {
			frames = append(frames, frameOf(size, byte(i)))
		}
		for together := 1; together <= len(frames); together += 2 {
			var envelopes []*wire.Envelope
			for i := range frames {
				envelopes = append(envelopes, &wire.Envelope{From: 1, To: 2, Body: &wire.Replicate{Frames: frames[i:min(i+2, len(frames))]}})
				if len(envelopes) == together || i == len(frames)-1 {
					sender.Enqueue(envelopes...).Flush()
					envelopes = nil
				}
			}
			for next := 0; next < len(frames); {
				<-arrived
				for _, event := range receiver.Data.Take(nil) {
					for i, frame := range event.(replica.FromPeer).Envelope.Body.(*wire.Replicate).Frames {
						if !bytes.Equal(frame, frames[next+i]) {
							t.Fatalf("frame %d of message %d differs", i, next)
						}
					}
					next++
				}
			}
		}
	}
}
