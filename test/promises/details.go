package main

// What the documents promise of single commands and requests.

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func isReady(c *cluster, n *node) bool {
	code, _ := c.web().json(n, 2*time.Second, "GET", "/readyz", nil, new(any))
	return code == 200
}

// awaitStandstill returns once a node's log has not grown for 4 s. One whose disk hangs copies into its memory at first.
func awaitStandstill(c *cluster, n *node) {
	began, web := c.now(), c.web()
	for end, grew := int64(0), began; c.now() < grew+4*time.Second; time.Sleep(100 * time.Millisecond) {
		r := &Read{Who: "standstill", Start: "index", Limit: 1, Streams: []string{"never"}}
		if web.read(n, r); r.LogEnd > end {
			end, grew = r.LogEnd, c.now()
		}
		if c.now() > began+90*time.Second {
			panic(unstaged("a follower on a hung disk went on copying"))
		}
	}
}

// loiterers hold more silent connections than any port takes, and renew those that are closed.
func loiterers(c *cluster, n *node) {
	c.fault("hostile client", n)
	defer c.span("abuse", 0, "silent strangers at each of the leader's ports")()
	until := time.Now().Add(9 * time.Second)
	count(4*1200, 4*1200, func(i int) bool {
		for c.sleep(0, 2); time.Now().Before(until); c.sleep(1, 2) {
			if conn, err := net.DialTimeout("tcp", fmt.Sprintf("%s:%d", n.ip, 7100+20*(i%4)), time.Second); err == nil {
				conn.SetDeadline(until)
				conn.Read(make([]byte, 1))
				conn.Close()
			}
		}
		return true
	})
}

func details(c *cluster) {
	c.inTurn(
		func(n []*node) { loiterers(c, n[0]) },
		func(n []*node) {
			if !isReady(c, n[1]) {
				panic(unstaged("a sound follower is not ready"))
			}
			c.during(c.hangDisk(n[1]), func() {
				awaitStandstill(c, n[1])
				c.probe("P97", !isReady(c, n[1]), "node %v was ready though it had copied nothing for 4 s", n[1])
			})
		},
	)
}

// requests comes after the final log, since the judge would not know these entries.
func requests(c *cluster) {
	n, web := c.ranked()[0], c.web()
	post := func(path, body string) (code int, answer webAnswer) {
		code, _ = web.json(n, 12*time.Second, "POST", path, []byte(body), &answer)
		return code, answer
	}
	const entry = `"entries": [{"stream": "s1", "value": "v"}]`
	for path, body := range map[string]string{
		"/v1/append/s1?if_next_ofset=0": "v",
		"/v1/append":                    `{"iff": [{"stream": "s1", "next_offset": 0}], ` + entry + "}",
		"/v1/append?":                   `{"if": [{"stream": "s1", "next_offset": 0}], "if": [], ` + entry + "}",
	} {
		code, _ := post(path, body)
		c.probe("P99", code == 400, "%s with %s got status %d", path, body, code)
	}
	conn, err := tls.Dial("tcp", n.ip+":7160", c.tls)
	must(err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(10 * time.Second))
	fmt.Fprintf(conn, "GET /v1/read?text HTTP/1.0\r\nHost: %s\r\nAuthorization: Basic %s\r\n\r\n", n.ip, base64.StdEncoding.EncodeToString([]byte(c.user+":"+c.secret)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(err)
	c.probe("P99", response.StatusCode == 400, "a read of text over HTTP/1.0 got status %d", response.StatusCode)

	code, saved := post("/v1/append", `{"entries": [{"stream": "s1", "value": "v", "headers": [{"name": "tideline-stream", "value": "s2"}, {"name": "tideline-stream\u0000", "value": "s2"}]}]}`)
	if code != 200 {
		panic(unstaged("an entry with that header was not saved"))
	}
	trueStream(c, *saved.Index, "s1")
	importsOnce(c)

	must(os.WriteFile("setup/rival.toml", []byte("bind = '127.0.0.1'\n"+contents(n.config())), 0o600)) // So its ports are free.
	out, code := c.command(20*time.Second, "", "serve", "--config", "setup/rival.toml")
	c.probe("P103", code == 1 && strings.Contains(out, "another process"), "a second process on one directory exited with %d: %s", code, out)
}

func trueStream(c *cluster, index int64, stream string) {
	kafka := c.franz("headers", 0, kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{"_all": {0: kgo.NewOffset().At(index)}}))
	defer kafka.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	records := kafka.PollFetches(ctx).Records()
	if len(records) == 0 {
		panic(unstaged("_all gave nothing"))
	}
	headers := records[0].Headers
	c.probe("P96", len(headers) == 1 && string(headers[0].Value) == stream, "in _all, an entry of %s has the headers %q", stream, headers)
}

// importsOnce runs one command again and again, at first with too little time.
func importsOnce(c *cluster) {
	var lines strings.Builder
	for i := range 1000 {
		fmt.Fprintln(&lines, "line", i)
	}
	code := -1
	for timeout := time.Millisecond; timeout < 30*time.Second && code != 0; timeout *= 2 {
		_, code = c.command(time.Minute, lines.String(), "append", "--addr", c.addr(), "--stream", "import", "--client-id", "import", "--seq", "1", "--timeout", timeout.String())
	}
	_, again := c.command(time.Minute, lines.String(), "append", "--addr", c.addr(), "--stream", "import", "--client-id", "import", "--seq", "1")
	out := c.mustCommand("read", "--addr", c.addr(), "--stream", "import", "--linearizable")
	c.probe("P100", code == 0 && again == 0 && out+"\n" == lines.String(), "1,000 lines were imported with the exit codes %d and %d, and the stream has %d", code, again, 1+strings.Count(out, "\n"))
}

// survivors makes a seed from the worse of two, and then from the better. The archive lacks a segment that both have.
func survivors(c *cluster) {
	n, web := c.ranked(), c.web()
	better, worse := n[0], n[1]
	c.kill(worse)
	issued := web.issue(better)
	send := func(id string, seq int) (answer webAnswer) {
		web.json(better, 12*time.Second, "POST", fmt.Sprintf("/v1/append/s1?client=%s&sequence=%d", id, seq), []byte("v"), &answer)
		return answer
	}
	if send(issued, 1).Outcome != "saved" || send("kept", 1).Outcome != "saved" {
		panic(unstaged("the last appends were not saved"))
	}
	hole := archived("archive", c.id, 3)[1]
	c.kill(without(c.everyone(), worse)...)
	folder := "archive/" + c.id
	whole, disks := strings.Split(fingerprint(folder), "\n"), fingerprint(worse.data())+fingerprint(better.data())
	must(os.Remove(hole))
	c.mustCommand(c.takeOver(worse.config(), "unused.seed", "--despite-damage")...)
	out := c.mustCommand("force-restart", "--config", worse.config(), "--seed", "worse.seed", "--may-lose-acknowledged-appends")
	c.mustCommand("inspect", worse.data())
	_, err := os.Stat(hole)
	now := strings.Split(fingerprint(folder), "\n")
	c.probe("P94", err == nil, "force-restart did not upload %s: %s", hole, out)
	c.probe("P92", !slices.ContainsFunc(whole, func(line string) bool { return !slices.Contains(now, line) }), "a rescue changed an object in the archive")
	c.probe("P92", fingerprint(worse.data())+fingerprint(better.data()) == disks, "a rescue or inspect changed a replica's directory")

	dead := c.id
	c.id = newClusterID.FindStringSubmatch(out)[1]
	wipe(c, worse)()
	for what, each := range map[string]*node{"the better survivor's directory": better, "an empty directory for the survivor that is needed": worse} {
		c.configure(each, c.plan.settings)
		said, code := c.command(30*time.Second, "", "found", "--config", each.config(), "--seed", "worse.seed")
		c.note("found on %s: %s", what, said)
		c.probe("P93", code == 1, "found accepted %s: %s", what, said)
	}
	c.id = dead
	c.configure(better, c.plan.settings)
	flip(c, n[2], plainText[:1000])
	_, code := c.command(30*time.Second, "", "inspect", n[2].data())
	c.probe("P92", code == 1, "inspect exited with %d on a damaged directory", code)
	for _, lost := range n[1:] {
		wipe(c, lost)()
	}
	kept := reseed(c, "force-restart", "--config", better.config(), "--seed", "better.seed", "--may-lose-acknowledged-appends")
	c.probe("P30", kept == c.finalEnd()+2, "a forced restart kept %d of the survivor's %d entries", kept, c.finalEnd()+2)
	old, gap, next, fresh := send(issued, 2), send("kept", 3), send("kept", 2), web.issue(better)
	c.probe("P102", old.Outcome != "saved" && fresh != issued, "the dead cluster's ID %s is still good: %+v", issued, old)
	c.probe("P102", gap.Reason == "sequence_gap" && next.Outcome == "saved", "a named ID did not go on from its last number: %+v, %+v", gap, next)
}

// largeEntries gives the archive some segments.
func largeEntries(c *cluster) {
	leader, web := c.ranked()[0], c.web()
	for range 30 {
		web.append(leader, c.newAppend("filler", 1e6, "bulk"), 5*time.Second)
	}
}
