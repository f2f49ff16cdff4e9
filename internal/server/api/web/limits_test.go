package web

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/check/wiretest"
	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/monitor"
	"tideline/internal/server/security"
	"tideline/internal/server/session"
)

func get(d *door, url string) int {
	response := httptest.NewRecorder()
	d.handler().ServeHTTP(response, httptest.NewRequest("GET", url, nil))
	return response.Code
}

func TestHealthChecksAndMetricsAnswerWhenTheDoorIsFull(t *testing.T) {
	d := newDoor(Options{Hub: startStandIn(t.Context()), Monitor: monitor.New()})
	d.visits.held = maxVisits
	d.memory.held = memoryBytes
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/metrics": 200, "/v1/status": 503} {
		if got := get(d, "http://localhost"+path); got != want {
			t.Errorf("%s got %d", path, got)
		}
	}
}

func TestOneUserCannotTakeAllOfTheDoor(t *testing.T) {
	d := newDoor(Options{Hub: startStandIn(t.Context())})
	as := func(user string) *visit {
		v := newVisit(d, httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
		v.user = security.NewUser(user, access.Rights{})
		return v
	}
	var nest func(*visit) error
	nest = func(v *visit) error {
		v.hold(1 << 20)
		if as("mallory").handle(route{openTo: users, handle: nest}) == nil {
			return nil
		}
		if err := as("alice").handle(route{openTo: users, handle: func(v *visit) error { return v.hold(1 << 20) }}); err != nil {
			t.Error("once mallory had taken all that she could, alice got:", err)
		}
		return nil
	}
	as("mallory").handle(route{openTo: users, handle: nest})
}

func TestLargeHeadersAreChargedAsTheyArrive(t *testing.T) {
	payer := newDoor(Options{}).shareOf("mallory")
	var meters []*headerMeter
	for len(meters) < 1000 {
		meter := &headerMeter{payer: payer}
		if meter.count(maxHeaderBytes) != nil {
			break
		}
		meters = append(meters, meter)
	}
	if len(meters)*maxHeaderBytes*headerFactor > 2*userHeaderBytes {
		t.Fatalf("%d of the largest headers were let in", len(meters))
	}
	if err := (&headerMeter{payer: payer}).count(freeHeaderBytes); err != nil {
		t.Error("a small header was then refused:", err)
	}
	for _, meter := range meters {
		meter.reset(true, nil)
	}
	if !payer.headers.TryAcquire(userHeaderBytes) {
		t.Error("some of the charge was kept")
	}
}

func TestWithoutSecurityAnotherSitesNameIsRefused(t *testing.T) {
	d := newDoor(Options{Hosts: []string{"log.internal"}, Hub: startStandIn(t.Context()), Monitor: monitor.New()})
	for url, want := range map[string]int{
		"localhost:7160/v1/status": 200, "127.0.0.1/v1/status": 200, "[::1]:7160/v1/status": 200, "LOG.internal/v1/status": 200,
		"evil.example:7160/v1/status": 403, "localhost.evil.example/v1/status": 403, "evil.example/healthz": 200,
	} {
		if got := get(d, "http://"+url); got != want {
			t.Errorf("%s got %d", url, got)
		}
	}
}

// sampler is a client that notes the largest heap while it takes a response.
type sampler struct {
	*httptest.ResponseRecorder
	largest int
}

func (s *sampler) Write(data []byte) (int, error) {
	s.largest = max(s.largest, wiretest.LiveBytes())
	return s.ResponseRecorder.Write(data)
}

func TestAnOldHeaderBombIsReadInBoundedMemory(t *testing.T) {
	bomb := wiretest.HeaderBombs(0, 1)
	hub := startAnswering(t.Context(), func(message wire.Message) wire.Message {
		if read, ok := message.(*wire.ReadRequest); ok {
			bomb.ID = read.ID
			return bomb
		}
		return standIn(message)
	})
	response := &sampler{ResponseRecorder: httptest.NewRecorder()}
	response.Body.Grow(4 << 20)
	handler := NewHandler(Options{Cluster: 7, Node: 1, Hub: hub, Monitor: monitor.New()})
	before := wiretest.LiveBytes()
	handler.ServeHTTP(response, httptest.NewRequest("GET", "http://localhost/v1/read", nil))
	if grown := response.largest - before; grown > 2<<20 {
		t.Errorf("the heap grew by %d bytes", grown)
	}
	var listed struct{ Entries []entry }
	err := json.Unmarshal(response.Body.Bytes(), &listed)
	if err != nil || response.Code != http.StatusOK || len(listed.Entries) != 1 || len(listed.Entries[0].Headers) != wiretest.BombHeaders {
		t.Errorf("got %d, %v and %.200s", response.Code, err, response.Body)
	}
}

func TestTwoUsersCannotTakeAllOfTheDoor(t *testing.T) {
	d := newDoor(Options{})
	for _, greedy := range []string{"mallory", "trudy"} {
		for d.shareOf(greedy).visits.take(1) {
		}
		for d.shareOf(greedy).memory.take(1 << 20) {
		}
	}
	if alice := d.shareOf("alice"); !alice.visits.take(100) || !alice.memory.take(bodyCopies*wire.MaxEntryBytes) {
		t.Error("a third user was refused")
	}
}

// onePipe is a listener with one connection.
type onePipe struct {
	net.Listener
	waiting chan net.Conn
}

func (p onePipe) Accept() (net.Conn, error) {
	if connection, open := <-p.waiting; open {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (p onePipe) Close() error { return nil }

func TestABodyHasTimeForAsLongAsItComesSteadily(t *testing.T) {
	const seconds = 200
	for bytesPerSecond, want := range map[int]int{1 << 10: http.StatusOK, 1: http.StatusBadRequest} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer time.Sleep(time.Hour) // For the door's goroutines to end.
			defer stop()
			near, far := net.Pipe()
			defer near.Close()
			listener := onePipe{waiting: make(chan net.Conn, 1)}
			listener.waiting <- far
			close(listener.waiting)
			handler := NewHandler(Options{Cluster: 7, Node: 1, Hub: startStandIn(ctx), Monitor: monitor.New()})
			go (&http.Server{Handler: handler}).Serve(listener)
			go func() {
				fmt.Fprintf(near, "POST /v1/append/s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", seconds*bytesPerSecond)
				for range seconds {
					time.Sleep(time.Second)
					near.Write(make([]byte, bytesPerSecond))
				}
			}()
			response, err := http.ReadResponse(bufio.NewReader(near), nil)
			if err != nil || response.StatusCode != want {
				t.Errorf("at %d bytes a second: got %v, %v", bytesPerSecond, response, err)
			}
		})
	}
}

// hubWith is a hub with no replica behind it.
func hubWith(change func(*session.Limits)) *session.Hub {
	limits := session.DefaultLimits()
	change(&limits)
	return session.NewHub(limits, session.NewInbox(queue.NewBell()))
}

func TestALargeBodyWaitsForOneOfItsUsersWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := hubWith(func(limits *session.Limits) { limits.UserWorkers = 1 })
		handler := NewHandler(Options{Hub: hub, Monitor: monitor.New()})
		go hub.Work(security.Anyone, func() { time.Sleep(time.Minute) })
		synctest.Wait()
		for _, bytes := range []int{100, 1 << 20} {
			began, body := time.Now(), strings.NewReader(strings.Repeat("x", bytes))
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", "http://localhost/v1/append", body))
			if waited := time.Since(began) > 0; waited != (bytes > freeBytes) {
				t.Errorf("a body of %d bytes waited %v", bytes, time.Since(began))
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestWhileMemoryIsShortAUserMayHoldLessAndIsRefusedSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		short := false
		d := newDoor(Options{Hub: hubWith(func(limits *session.Limits) { limits.Short = func() bool { return short } })})
		holding := func(bytes int, meanwhile func()) error {
			v := newVisit(d, httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
			v.user = security.NewUser("mallory", access.Rights{})
			defer v.releaseMemory()
			return v.handle(route{openTo: users, handle: func(v *visit) error {
				defer meanwhile()
				return v.hold(bytes)
			}})
		}
		for _, short = range []bool{false, true} {
			began := time.Now()
			var second error
			first := holding(userMemoryBytes/2, func() { second = holding(1<<20, func() {}) })
			if first != nil || (second != nil) != short || (time.Since(began) == refusalPause) != short {
				t.Errorf("short %t: a lone request got %v, and a second %v after %v", short, first, second, time.Since(began))
			}
		}
	})
}

func TestTheLargestBodyFitsBesideAUserThatHoldsAllItMay(t *testing.T) {
	d := newDoor(Options{Hub: hubWith(func(*session.Limits) {})})
	for d.shareOf("mallory").memory.take(1 << 20) {
	}
	v := newVisit(d, httptest.NewRecorder(), httptest.NewRequest("POST", "/", strings.NewReader(strings.Repeat("x", maxBodyBytes-1))))
	v.share = d.shareOf("alice")
	_, err := v.body()
	if err = errors.Join(err, v.holdItems(maxItems), v.hold(bodyCopies*wire.MaxAppendBytes)); err != nil {
		t.Error(err)
	}
}

func TestWhileMemoryIsShortAUserMayHaveFewerHeadersArriving(t *testing.T) {
	short := false
	payer := newDoor(Options{Hub: hubWith(func(limits *session.Limits) { limits.Short = func() bool { return short } })}).shareOf("mallory")
	admitted := func() (count int) {
		for ; ; count++ {
			meter := &headerMeter{payer: payer}
			defer meter.reset(true, nil)
			if meter.count(maxHeaderBytes) != nil {
				return count
			}
		}
	}
	usual := admitted()
	short = true
	if got := admitted(); got == 0 || got > usual/session.ShortDivisor {
		t.Errorf("%d of the largest were let in, and %d with memory to spare", got, usual)
	}
	if short = false; admitted() != usual {
		t.Error("some of the charge was kept")
	}
}
