package kafka

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local/localtest"
	"tideline/test/previous"
)

// The release before's program is a Go client that knows nothing of stamps or large records.
func TestAClientOfTheReleaseBeforeReadsWhatThisOneDoes(t *testing.T) {
	c, before := startCluster(t), previous.Program(t)
	localtest.Get(c.createWith("t", -1, "message.timestamp.type=LogAppendTime", "max.message.bytes=8388608"))(t)
	const each = 3000
	for _, codec := range []kgo.CompressionCodec{kgo.NoCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
		records := make([]*kgo.Record, each)
		for i := range records {
			records[i] = &kgo.Record{Topic: "t", Key: fmt.Append(nil, i), Timestamp: time.UnixMilli(1 + int64(i)*int64(i)*7919%1e12)}
		}
		producer := c.franz(kgo.ProducerBatchCompression(codec), kgo.ProducerBatchMaxBytes(4000))
		localtest.Must(t, producer.ProduceSync(c.ctx, records...).FirstErr())
	}
	localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "plain"}, client.Record{Stream: "t", Value: make([]byte, 2<<20)}))(t)
	localtest.Get(c.native.Trim(c.ctx, "t", 1))(t)

	for _, what := range [][]string{{}, {"--stream", "t", "--last", "5"}} {
		read := func(program string) []byte {
			command := exec.CommandContext(c.ctx, program, append([]string{"read", "--json", "--linearizable", "--addr", c.Addrs()[0]}, what...)...)
			command.Stderr = t.Output()
			return localtest.Get(command.Output())(t)
		}
		if got, want := read(before), read(localtest.Binary(t)); len(want) == 0 || !bytes.Equal(got, want) {
			t.Errorf("with %q the old program read %d bytes, which are not the new one's %d", what, len(got), len(want))
		}
	}
	c.readOnLeastCredit("t")
}

// readOnLeastCredit is an old client that grants more only once it has been sent all that it granted. Batches whose times were far apart
// shrink when they are rewritten, so it would wait for ever if they cost it their stored size.
func (c *cluster) readOnLeastCredit(stream string) {
	const window = 20_000
	connection := localtest.Get(net.Dial("tcp", c.Addrs()[0]))(c.t)
	defer connection.Close()
	localtest.Must(c.t, connection.SetDeadline(time.Now().Add(localtest.Patience)))
	read := &wire.ReadRequest{ID: 1, Streams: []string{stream}, Origin: wire.FromOldest, Linearizable: true, Credit: window}
	localtest.Must(c.t, socket.Write[wire.Message](connection, &wire.Hello{Version: wire.FirstProtocolVersion}, read))
	for reader, credit := socket.NewReader(connection, nil), window; ; {
		entries, ok := localtest.Get(reader.Next())(c.t).(*wire.Entries)
		if !ok {
			continue
		}
		if entries.Done() {
			return
		}
		if credit -= entries.Size(); credit <= 0 {
			localtest.Must(c.t, socket.Write(connection, &wire.Credit{ID: 1, Bytes: uint32(window - credit)}))
			credit = window
		}
	}
}
