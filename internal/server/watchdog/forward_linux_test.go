package watchdog

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// answerThrough connects a client to the watchdog of a cluster whose only other replica reports its readiness in the given
// way. That replica's Kafka door says "hello".
func answerThrough(t *testing.T, hold time.Duration, readyz http.HandlerFunc) (string, error) {
	web := httptest.NewServer(readyz)
	defer web.Close()
	kafka, frozen := listen(t), listen(t)
	go func() {
		if connection, err := kafka.Accept(); err == nil {
			connection.Write([]byte("hello"))
			io.Copy(io.Discard, connection)
			connection.Close()
		}
	}()
	other := wire.Member{ID: 2, Kafka: kafka.Addr().String(), HTTP: web.Listener.Addr().String()}
	list, _ := json.Marshal(fallbackList{Members: []wire.Member{other}})
	f, err := newForwarder(list)
	if err != nil {
		t.Fatal(err)
	}
	defer f.stop()
	f.readyTimeout, f.holdLimit = time.Minute, hold // On a busy machine, a slow answer must not pass for silence.

	client, err := net.Dial("tcp", frozen.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	accepted, err := frozen.Accept()
	if err != nil {
		t.Fatal(err)
	}
	f.take(accepted)
	answer := make([]byte, len("hello"))
	_, err = io.ReadFull(client, answer)
	return string(answer), err
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestANewConnectionIsHeldThroughAnElection(t *testing.T) {
	var asked atomic.Int32
	answer, err := answerThrough(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) <= 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	if answer != "hello" || asked.Load() < 3 {
		t.Errorf("got %q and %v, after %d questions", answer, err, asked.Load())
	}
}

// The replica that answers may be on the wrong side of a partition, and the client may be able to reach the other side.
func TestANewConnectionIsNotHeldForEver(t *testing.T) {
	answer, err := answerThrough(t, holdLimit, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %q and %v", answer, err)
	}
}
