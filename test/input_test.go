package test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

var hello = wire.Encode(nil, &wire.Hello{Version: wire.ProtocolVersion})

// framed puts a correct header, which claims a length, before a body.
func framed(length uint32, body []byte) []byte {
	header := binary.LittleEndian.AppendUint32(nil, length)
	header = binary.LittleEndian.AppendUint32(header, wire.Checksum(header))
	return append(binary.LittleEndian.AppendUint32(header, wire.Checksum(body)), body...)
}

// send opens a connection and writes to it.
func send(t *testing.T, address string, parts ...[]byte) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { connection.Close() })
	connection.SetDeadline(time.Now().Add(localtest.Patience))
	_, err = connection.Write(slices.Concat(parts...))
	must(t, err)
	return connection
}

// lastWords reads until the other side closes, and returns the last message if that was a Result.
func lastWords(connection net.Conn) (last *wire.Result, err error) {
	for reader := socket.NewReader(connection, nil); ; {
		message, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return last, nil
		} else if err != nil {
			return last, err
		}
		last, _ = message.(*wire.Result)
	}
}

func TestBadMessagesAreExplainedAndHarmNobody(t *testing.T) {
	load := startCluster(t).startLoad()
	flipped := wire.Encode(nil, &wire.Ping{ID: 1})
	flipped[len(flipped)-1] ^= 1
	for name, example := range map[string]struct {
		bytes []byte
		want  wire.Code
	}{
		"oversized":        {slices.Concat(hello, framed(wire.MaxMessageBytes+1, make([]byte, 100_000))), wire.TooLarge},
		"absurdly long":    {slices.Concat(hello, framed(math.MaxUint32, nil)), wire.TooLarge},
		"another protocol": {[]byte("GET / HTTP/1.1\r\nHost: tideline\r\n\r\n"), wire.Invalid},
		"a flipped bit":    {slices.Concat(hello, flipped), wire.Invalid},
		"an unknown kind":  {slices.Concat(hello, framed(1, []byte{127})), wire.Invalid},
		"large nonsense":   {slices.Concat(hello, framed(1<<20, bytes.Repeat([]byte{8}, 1<<20))), wire.Invalid},
		"no hello":         {wire.Encode(nil, &wire.Ping{ID: 1}), wire.Invalid},
		"a forged vote":    {wire.Encode(slices.Clone(hello), &wire.Envelope{Body: new(wire.VoteResponse)}), wire.Invalid},
		"an early version": {wire.Encode(nil, &wire.Hello{Version: wire.FirstProtocolVersion - 1}), wire.WrongVersion},
	} {
		for _, node := range load.Nodes() {
			last, err := lastWords(send(t, node.Config.Addr, example.bytes))
			if err != nil || last == nil || last.ID != 0 || last.Code != example.want || last.Detail == "" {
				t.Errorf("%s: %v answered %+v, %v", name, node, last, err)
			}
			if last, err := lastWords(send(t, node.Config.Peer, example.bytes)); err != nil || last == nil {
				t.Errorf("%s: the peer port of %v answered %+v, %v", name, node, last, err)
			}
		}
	}
	load.flows()
	load.audit()
}

// Clients that promise a message and never finish it, or ask for everything and never read it, stay connected while
// the largest append there can be is saved and read.
func TestStalledClientsHarmNobody(t *testing.T) {
	cluster := startCluster(t)
	leader := cluster.leader()
	greedy := wire.Encode(nil, &wire.ReadRequest{ID: 1, Until: wire.Forever, Credit: math.MaxUint32})
	for range 40 {
		send(t, leader.Config.Addr, hello, framed(wire.MaxMessageBytes, make([]byte, 1000)))
	}
	for range 3 {
		send(t, leader.Config.Addr, hello, greedy)
	}
	record := client.Record{Stream: "large", Value: bytes.Repeat([]byte{7}, client.MaxEntryBytes)}
	records := slices.Repeat([]client.Record{record}, client.MaxAppendBytes/client.MaxEntryBytes)
	log, read := cluster.client(client.Config{}), 0
	for range 2 {
		_, err := log.Append(patient(t), records...)
		must(t, err)
	}
	for entry, err := range log.Read(patient(t), client.Query{Node: int(leader.ID()), Linearizable: true}) {
		if must(t, err); bytes.Equal(entry.Value, record.Value) {
			read++
		}
	}
	if read != 2*len(records) {
		t.Errorf("read %d entries intact", read)
	}
}

func TestServeExplainsWhyItCannotStart(t *testing.T) {
	load := startCluster(t).startLoad()
	nodes := load.roles()
	running, stopped := nodes[0], nodes[1]
	pid, err := os.ReadFile(running.Config.PIDFile)
	must(t, err)
	run(t, "", "serve", "--config", running.ConfigPath).fails(1, running.Config.DataDir, "another process")
	if after, _ := os.ReadFile(running.Config.PIDFile); !bytes.Equal(after, pid) {
		t.Errorf("the second process changed the first one's ID from %s to %s", pid, after)
	}

	must(t, stopped.Stop())
	for _, address := range []string{stopped.Config.Addr, stopped.Config.Peer} {
		squatter, err := net.Listen("tcp", address)
		must(t, err)
		run(t, "", "serve", "--config", stopped.ConfigPath).fails(1, address, "already in use")
		must(t, local.Unlisten(squatter))
	}

	text, err := os.ReadFile(stopped.ConfigPath)
	must(t, err)
	misspelt := filepath.Join(t.TempDir(), "misspelt.toml")
	must(t, os.WriteFile(misspelt, append([]byte("retain_gb = 1\n"), text...), 0o600))
	run(t, "", "serve", "--config", misspelt).fails(1, "line 1", "retain_gb")
	run(t, "", "serve").fails(2, "config")
	run(t, "", "found", "--config", stopped.ConfigPath).fails(1, stopped.Config.DataDir)

	must(t, stopped.Start())
	load.flows()
	load.audit()
}

// Together the reads have credit for more than a session may hold, and the client takes nothing until they could have
// used it all.
func TestManyReplaysShareASlowConnection(t *testing.T) {
	const replays, megabytes = 16, 6
	c := startCluster(t)
	log, node := c.client(client.Config{}), c.Node(1)
	for range megabytes {
		_, err := log.Append(patient(t), client.Record{Stream: "s", Value: make([]byte, client.MaxEntryBytes)})
		must(t, err)
	}
	requests := slices.Clone(hello)
	for id := range wire.RequestID(replays) {
		requests = wire.Encode(requests, &wire.ReadRequest{ID: id + 1, Until: megabytes, Credit: 8 << 20})
	}
	reader := socket.NewReader(send(t, node.Config.Addr, requests), nil)
	c.command("", "read", "--node", idOf(node), "--linearizable").done()
	time.Sleep(500 * time.Millisecond)
	for done := 0; done < replays; {
		switch message, err := reader.Next(); message := message.(type) {
		case *wire.Entries:
			if message.Done() {
				done++
			}
		case *wire.Result, nil:
			t.Fatalf("after %d replays came %+v, %v", done, message, err)
		}
	}
}
