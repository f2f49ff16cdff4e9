package test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"
)

// The client shuts only its sending side, so the test can see the answer.
func TestAnAbandonedPutSetsNoCursor(t *testing.T) {
	c := startCluster(t)
	c.whole(c.Nodes()...)
	door := c.roles()[1]
	ask := func(request string, meanwhile func()) string {
		connection, err := net.Dial("tcp", door.Config.HTTP)
		must(t, err)
		defer connection.Close()
		_, err = fmt.Fprint(connection, request+" HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n")
		must(t, err)
		must(t, connection.(*net.TCPConn).CloseWrite())
		meanwhile()
		answer, err := io.ReadAll(connection)
		must(t, err)
		return string(answer)
	}
	must(t, door.Isolate())
	answer := ask("PUT /v1/cursors/job?position=0", func() {
		time.Sleep(300 * time.Millisecond)
		must(t, door.Heal())
	})
	if got := ask("GET /v1/cursors", func() {}); !strings.HasPrefix(got, "HTTP/1.1 200") || strings.Contains(got, "job") || !strings.Contains(answer, "overtaken") {
		t.Errorf("the PUT was answered %s, and the cursors are %s", answer, got)
	}
}
