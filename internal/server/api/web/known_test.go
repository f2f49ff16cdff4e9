package web

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/replica"
	"tideline/internal/core/storage/store"
	"tideline/internal/core/wire"
	"tideline/internal/net/queue"
	"tideline/internal/server/monitor"
	"tideline/internal/server/session"
	"tideline/internal/sim/disk"
)

// trio is three real replicas in a bubble's virtual time, of which one has the door.
type trio struct {
	*testing.T
	replicas []*replica.Replica
	disks    []*disk.Disk
	due      []dueEvent
	now      time.Duration

	// queueing is how long each message waits on a link between replicas.
	queueing time.Duration
	deaf     wire.NodeID // It gets no messages.

	door           http.Handler
	doorAt         wire.NodeID
	inbox          *session.Inbox
	hub            *session.Hub
	leading        wire.NodeID
	latestFrame    atomic.Pointer[wire.LogID] // At the door.
	heardElsewhere wire.Message               // The latest reply to atLeader.
}

type dueEvent struct {
	at    time.Duration
	to    wire.NodeID
	event replica.Event
}

// newTrio elects a leader, and opens the door at a follower.
func newTrio(t *testing.T, changes ...func(*replica.Config)) *trio {
	c := &trio{T: t, inbox: session.NewInbox(queue.NewBell())}
	c.hub = session.NewHub(session.DefaultLimits(), c.inbox)
	members := []wire.Member{{ID: 1}, {ID: 2}, {ID: 3}}
	for i, member := range members {
		c.disks = append(c.disks, disk.New(uint64(i)))
		c.must(replica.Found(c.disks[i], 7, member.ID, members))
		config := replica.Config{Cluster: 7, Node: member.ID, Limits: replica.DefaultLimits(), Timing: replica.DefaultTiming()}
		config.Limits.SegmentBytes = 1 << 20
		for _, change := range changes {
			change(&config)
		}
		opened, err := replica.Open(config, c.disks[i], [2]uint64{uint64(i), 1})
		c.must(err)
		c.replicas = append(c.replicas, opened)
	}
	for c.now < 3*time.Second {
		c.round()
	}
	if c.leading = c.replicas[0].Status().Leader; c.leading == 0 {
		t.Fatal("no leader was elected")
	}
	c.doorAt = c.leading%3 + 1
	c.door = newDoor(Options{Cluster: 7, Node: c.doorAt, Hosts: testHosts, Hub: c.hub, Monitor: monitor.New(),
		LatestFrame: func() wire.LogID { return *c.latestFrame.Load() }}).handler()
	return c
}

func (c *trio) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// round lets a millisecond pass.
func (c *trio) round() {
	time.Sleep(time.Millisecond)
	synctest.Wait()
	c.now += time.Millisecond
	now := replica.Now{Steady: c.now, Wall: c.now.Milliseconds()}
	for _, event := range c.inbox.Take(nil) {
		c.replicas[c.doorAt-1].Step(now, event)
	}
	c.due = slices.DeleteFunc(c.due, func(d dueEvent) bool {
		if d.at <= c.now {
			c.replicas[d.to-1].Step(now, d.event)
		}
		return d.at <= c.now
	})
	for i, r := range c.replicas {
		effects := r.Flush(now)
		if c.must(effects.Halt); c.doorAt == 0 || c.doorAt == wire.NodeID(i+1) {
			c.latestFrame.Store(new(effects.LatestFrame))
		}
		for _, job := range effects.Jobs {
			job.Run(store.Devices{Disk: c.disks[i]})
			c.due = append(c.due, dueEvent{c.now, wire.NodeID(i + 1), replica.JobDone{Job: job}})
		}
		for _, envelope := range effects.ToPeers {
			if envelope.To != c.deaf {
				c.due = append(c.due, dueEvent{c.now + c.queueing, envelope.To, replica.FromPeer{Envelope: envelope}})
			}
		}
		for _, reply := range effects.ToClients {
			if reply.Connection == elsewhere {
				c.heardElsewhere = reply.Message
			}
		}
		c.hub.Deliver(effects.ToClients)
	}
}

// ask runs the replicas until the door has answered.
func (c *trio) ask(request *http.Request) *httptest.ResponseRecorder {
	response, done := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(done)
		c.door.ServeHTTP(response, request)
	}()
	for {
		select {
		case <-done:
			return response
		default:
			c.round()
		}
	}
}

// The links are so full that a round trip takes 0.6 s. A follower answers a retry without a commit, but must still ask the
// leader, and each try asks anew and is given up before the answer comes.
func TestAnHTTPWriterWithShortTriesIsAnsweredOnFullLinks(t *testing.T) {
	bug := knownbug.Expect(t, "H7")
	synctest.Test(t, func(t *testing.T) {
		c := newTrio(t)
		c.queueing = 300 * time.Millisecond
		try := func(sequence int, timeout time.Duration) int {
			target := fmt.Sprintf("/v1/append/s?client=c&sequence=%d&timeout=%v", sequence, timeout)
			return c.ask(httptest.NewRequest("POST", target, strings.NewReader("x"))).Code
		}
		if code := try(1, 2*time.Second); code != http.StatusOK {
			t.Fatalf("a patient try got %d", code)
		}
		for began := c.now; c.now-began <= 5*time.Second; {
			switch code := try(2, 500*time.Millisecond); code {
			case http.StatusOK:
				return
			case http.StatusGatewayTimeout:
			default:
				t.Fatalf("a try got %d", code)
			}
		}
		if code, leader := try(2, 2*time.Second), c.replicas[0].Status().Leader; code != http.StatusOK || leader != c.leading {
			t.Fatalf("a patient try then got %d, and the leader went from %d to %d", code, c.leading, leader)
		}
		bug.Errorf("tries of 0.5 s were all unknown for over 5 s")
	})
}

// The client's machine is reverted to just before it sent an append, and sends another of the same length. Its TCP state went
// back too, so the server's kernel drops those bytes as a repeat, and the answer to the forgotten append is the next to arrive.
// That much is staged here. The door's answer and the client are real.
func TestARevertedHTTPClientTakesNoForgottenAnswerForANewRequest(t *testing.T) {
	bug := knownbug.Expect(t, "L58")
	synctest.Test(t, func(t *testing.T) {
		c := newTrio(t)
		const target = "http://example.com/v1/append/s?client=c&sequence=1"
		var late bytes.Buffer
		c.must(c.ask(httptest.NewRequest("POST", target, strings.NewReader("old"))).Result().Write(&late))

		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if dropped, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				io.Copy(io.Discard, dropped.Body)
				late.WriteTo(far)
			}
		}()
		dial := func(context.Context, string, string) (net.Conn, error) { return near, nil }
		client := http.Client{Transport: &http.Transport{DialContext: dial}}
		response, err := client.Post(target, "text/plain", strings.NewReader("new"))
		c.must(err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		c.must(err)

		held := c.ask(httptest.NewRequest("GET", "/v1/read?stream=s&linearizable", nil)).Body.String()
		if !strings.Contains(held, `"old"`) || strings.Contains(held, `"new"`) {
			t.Fatalf("the log holds %s", held)
		}
		if response.StatusCode == http.StatusOK && bytes.Contains(answer, []byte(`"outcome":"saved"`)) {
			bug.Errorf("an append that no node received was answered as saved")
		}
	})
}
