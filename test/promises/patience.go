package main

// Slow senders, slow commits and long appends; the ceiling on memory; the simulator's seeds.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"
)

// trickle gives so many bytes at once, and then waits before each further part.
type trickle struct {
	ctx   context.Context
	rest  []byte
	part  int
	pause Time
	sent  int
}

func (t *trickle) Read(b []byte) (int, error) {
	if len(t.rest) == 0 {
		return 0, io.EOF
	}
	if t.sent == t.part {
		select {
		case <-t.ctx.Done():
			return 0, t.ctx.Err()
		case <-time.After(t.pause):
			t.sent = 0
		}
	}
	n := copy(b[:min(len(b), t.part-t.sent)], t.rest)
	t.rest, t.sent = t.rest[n:], t.sent+n
	return n, nil
}

// upload gives the status, or 0 if the connection broke.
func (w *web) upload(n *node, path string, body *trickle) int {
	scheme := map[bool]string{true: "http", false: "https"}[w.c.tls == nil]
	request, err := http.NewRequestWithContext(body.ctx, "POST", scheme+"://"+n.ip+":7160"+path, body)
	must(err)
	if request.ContentLength = int64(len(body.rest)); w.user != "" {
		request.SetBasicAuth(w.user, w.secret)
	}
	response, err := w.http.Do(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

// sluggish slows every disk alike, until a commit outlasts the Kafka writers' timeout and a proxy's usual wait. Meanwhile one
// HTTP client takes 42 s for a body of four parts.
func sluggish(c *cluster) {
	defer c.span("void", 0, "")()
	slowly := c.newAppend("slow sender", 60_000, "s1")
	slowly.Stamp = 0
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		_, value, _ := slowly.entry(0)
		call := c.call(slowly, "http", relayID, 0)
		call.Status = c.web().upload(c.relay(), "/v1/append/s1", &trickle{ctx: c.clients.writing, rest: value, part: 17 << 10, pause: 14 * time.Second})
		c.ended(call)
		c.probe("P81", call.Status == 200, "a body that came at 17 KiB in 14 s got status %d", call.Status)
	})
	for _, flush := range []Time{150 * time.Millisecond, 400 * time.Millisecond} {
		mend := slowDisks(c, flush)
		c.sleep(3, 3)
		c.during(c.span("sluggish", 0, fmt.Sprint("syncs of ", flush)), func() { c.sleep(15, 15) })
		mend()
	}
}

// longAppends has no fault at first. Each append needs over 2 s to reach four followers, and the other writers are quiet.
func longAppends(c *cluster) {
	defer c.span("void", 0, "")()
	c.clients.hushed.Store(true)
	defer c.clients.hushed.Store(false)
	c.fault("full links")
	for _, n := range c.replicas() {
		sh("tc -n n%d qdisc add dev eth0 root tbf rate 100mbit burst 128k latency 20ms", n.slot)
	}
	c.during(c.span("steady", 0, "appends of 7 MB on links of 100 Mbit/s"), func() {
		for range 4 {
			// It goes to the leader. A Go client might choose the relay, whose link is quick.
			call := c.web().append(c.ranked()[0], c.newAppend("filler", 1e6, slices.Repeat([]string{"bulk"}, 7)...), 30*time.Second)
			if c.probe("P82", call.Outcome == Saved, "a long append was not saved: %v", call); call.End-call.Begin < time.Second {
				panic(unstaged("the append did not take long"))
			}
			c.sleep(2, 2)
		}
	})
	for _, n := range c.replicas() {
		sh("tc -n n%d qdisc del dev eth0 root", n.slot)
	}
	c.clients.hushed.Store(false)
	c.settle()

	far := c.ranked()[1]
	c.fault("distance", far)
	delayLine(10, 75*time.Millisecond)
	defer apart(10, []*node{far}, without(c.everyone(), far))()
	c.sleep(5, 5)
	out, code := c.command(20*time.Second, "", "handover", "--addr", c.addr(), "--to", far.String(), "--timeout", "3s")
	c.note("handover: exit %d: %s", code, out)
	c.probe("P82", code != 0, "a handover to a replica that is 150 ms from all the others was made: %s", out)
}

// hoarders are three users who each take all that their quotas allow at the leader: bodies that never end, and replies that are
// never taken. The usual clients are the modest user.
func hoarders(c *cluster) {
	var secrets []string
	for i := range 3 {
		secrets = append(secrets, addUser(c, fmt.Sprint("hoarder-", i), "--append", "*", "--read", "*"))
	}
	leader := c.ranked()[0]
	for range 100 {
		c.web().append(leader, c.newAppend("filler", 1e6, "bulk"), 5*time.Second)
	}
	body := bytes.Repeat([]byte("x"), 8e6)
	c.fault("hostile client")
	end := c.span("abuse", 0, "three users that hoard memory")
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	turnedAway := count(3*160, 3*160, func(i int) (wasTurnedAway bool) {
		w := c.web()
		w.user, w.secret = fmt.Sprint("hoarder-", i%3), secrets[i%3]
		for c.sleep(0, 3); ctx.Err() == nil; c.sleep(1, 2) {
			if i/3 < 60 {
				w.upload(leader, "/v1/append/bulk?lines", &trickle{ctx: ctx, rest: body, part: len(body) - 1, pause: time.Hour})
				wasTurnedAway = wasTurnedAway || ctx.Err() == nil
			} else if response, err := w.send(ctx, leader, "GET", "/v1/read?stream=bulk", nil); err == nil {
				<-ctx.Done()
				response.Body.Close()
			}
		}
		return wasTurnedAway
	})
	end()
	for _, n := range c.replicas() {
		record(c.History, &c.Peaks, Peak{n.id, peakMemory(n)})
	}
	if c.note("the leader's peak is %d MiB, and it turned %d bodies away", peakMemory(leader), turnedAway); turnedAway == 0 {
		panic(unstaged("the hoarders did not reach their quotas"))
	}
}

// peakMemory is the most that a node's process has had resident, in MiB.
func peakMemory(n *node) int {
	kibibytes := 1e6 * megabytes([]byte(contents(fmt.Sprintf("/proc/%d/status", n.process.Process.Pid))), `VmHWM:\s*(\d+)`)
	return int(kibibytes) >> 10
}

// sameSeeds runs the simulator twice on each of some seeds, with different numbers of threads.
func sameSeeds(c *cluster) {
	c.kill(c.everyone()...)
	for _, flags := range []string{"", "--kafka", "--rescues"} {
		run := Replay{Command: fmt.Sprintf("sim --trace --seed %d %s", c.random.Uint32(), flags)}
		for i, threads := range []string{"1", "4"} {
			process, digest := exec.Command(c.program, strings.Fields(run.Command)...), sha256.New()
			process.Env, process.Stdout = append(os.Environ(), "GOMAXPROCS="+threads), digest
			if err := process.Run(); err != nil && process.ProcessState.ExitCode() != 1 { // A seed that fails must repeat too.
				must(err)
			}
			run.Digests[i] = fmt.Sprintf("%.8x", digest.Sum(nil))
		}
		record(c.History, &c.Replays, run)
	}
}
