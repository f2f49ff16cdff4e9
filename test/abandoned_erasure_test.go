package test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// The client shuts only its sending side, which the door cannot tell from a close. So the test can wait for the call's end.
func TestAnAbandonedErasureTakesNothingThatWasAppendedAfterIt(t *testing.T) {
	c := startCluster(t)
	c.whole(c.Nodes()...)
	c.command("old\n", "append", "--stream", "s").done()
	door := c.roles()[1]
	must(t, door.Isolate())
	connection, err := net.Dial("tcp", door.Config.HTTP)
	must(t, err)
	defer connection.Close()
	_, err = fmt.Fprint(connection, "POST /v1/erase/s?all HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n")
	must(t, err)
	time.Sleep(200 * time.Millisecond)
	must(t, connection.(*net.TCPConn).CloseWrite())

	c.command("new\n", "append", "--stream", "s").done()
	must(t, door.Heal())
	answer, err := io.ReadAll(connection)
	must(t, err)
	if got := c.command("", "read", "--stream", "s", "--linearizable").done(); !strings.Contains(got, "new") {
		t.Errorf("%q is left, and the erasure was answered %s", got, answer)
	}
}
