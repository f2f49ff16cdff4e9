package main

// What one user may have, and what the log's length may cost.

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
)

const quotaOfConnections, quotaOfReads, quotaOfStreams, quotaOfIDs, quotaOfPartitions, quotaOfGroups = 300, 500, 50, 20, 8, 5

var tightQuotas = fmt.Sprintf("[quotas]\nconnections = %d\nopen_reads = %d\n[quotas.users.greedy]\nstreams = %d\nclient_ids = %d\npartitions = %d\ngroups = %d\n",
	quotaOfConnections, quotaOfReads, quotaOfStreams, quotaOfIDs, quotaOfPartitions, quotaOfGroups)

// addUser gives the password, once every node has had time to hear of it.
func addUser(c *cluster, name string, rights ...string) (secret string) {
	out := c.mustCommand(append([]string{"user", "add", name, "--addr", c.addr()}, rights...)...)
	time.Sleep(4 * time.Second)
	return regexp.MustCompile(`(?m)^\S{20,}$`).FindString(out) // It is the one word that is long enough.
}

// count makes so many attempts, some at a time, and gives how many succeeded.
func count(attempts, together int, attempt func(i int) bool) int {
	var next, successes atomic.Int64
	var crowd sync.WaitGroup
	for range together {
		crowd.Go(func() {
			for i := int(next.Add(1)); i <= attempts; i = int(next.Add(1)) {
				if attempt(i) {
					successes.Add(1)
				}
			}
		})
	}
	crowd.Wait()
	return int(successes.Load())
}

// withinQuota also requires that the user came near to it, or the check would say nothing.
func withinQuota(c *cluster, what string, got, quota int) {
	if c.note("%d %s, of %d", got, what, quota); got < quota/2 {
		panic(unstaged(fmt.Sprintf("the user got only %d %s", got, what)))
	}
	c.probe("P52", got <= quota, "a user got %d %s, with a quota of %d", got, what, quota)
}

// watchDials gives the latest connection.
func (w *web) watchDials() *atomic.Pointer[net.Conn] {
	latest, transport := new(atomic.Pointer[net.Conn]), w.http.Transport.(*http.Transport)
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		latest.Store(&connection)
		return connection, err
	}
	return latest
}

func greed(c *cluster) {
	secret := addUser(c, "hostile", "--append", "*", "--read", "*")
	attack := func(what string, act func(n []*node)) func([]*node) {
		return func(n []*node) {
			c.fault("hostile client")
			c.during(c.span("abuse", 0, what), func() { act(n) })
		}
	}
	c.inTurn(
		attack("a user that takes all the connections it can", func(n []*node) {
			webs := make([]*web, 1+2*quotaOfConnections)
			served := make([]net.Conn, len(webs))
			count(len(webs)-1, 8, func(i int) bool {
				webs[i] = c.web()
				dialled := webs[i].watchDials()
				webs[i].user, webs[i].secret = "hostile", secret
				code, _ := webs[i].json(n[0], 5*time.Second, "GET", "/v1/status", nil, new(any))
				if code == 200 {
					served[i] = *dialled.Load()
				}
				return true
			})
			// A starved client can close a connection after its answer, and another then rightly gets its place.
			got := count(len(webs)-1, 1, func(i int) bool { return served[i] != nil && served[i].SetWriteDeadline(time.Time{}) == nil })
			withinQuota(c, "connections", got, quotaOfConnections)
			call := c.web().append(n[0], c.newAppend("probe", 10, "s1"), 5*time.Second)
			c.probe("P52", call.Outcome == Saved, "beside those connections, another user's append was not saved: %v", call)
			c.long()
			for _, w := range webs[1:] {
				w.http.CloseIdleConnections()
			}
		}),
		attack("a user that opens all the reads it can", func(n []*node) {
			log := c.connectAs("hostile", secret, "", 0)
			defer log.Close()
			query := client.Query{Streams: []string{"never"}, From: client.AtEnd(), Follow: true, Node: n[1].id}
			opens := func(log *client.Client) bool {
				ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
				defer cancel()
				_, err := log.Open(ctx, query)
				return err == nil
			}
			withinQuota(c, "open reads", count(quotaOfReads+200, 200, func(int) bool { return opens(log) }), quotaOfReads)
			other := c.connect("", 0)
			defer other.Close()
			c.probe("P52", opens(other), "beside those reads, another user could open none")
			c.sleep(3, 3)
		}),
		attack("a user that submits 200,000 appends at once", func([]*node) {
			count(10, 10, func(int) bool {
				log := c.connectAs("hostile", secret, "", 0)
				defer log.Close()
				for range 20_000 {
					c.submit(log, c.newAppend("hostile", 100, "bulk"), 20*time.Second)
				}
				return awaitCallbacks(log) == nil
			})
			c.long()
		}),
	)
}

// lastingGreed comes after the final log, since it makes streams that the judge does not know. Each leader dies while it
// is deciding such requests, and the next must count what that one granted.
func lastingGreed(c *cluster) {
	admin := c.web()
	c.user, c.secret = "greedy", addUser(c, "greedy", "--append", "*", "--read", "*", "--admin", "*", "--groups", "*")
	web, nodes := c.web(), c.everyone()
	post := func(i int, path string) bool {
		code, _ := web.json(nodes[i%len(nodes)], 4*time.Second, "POST", path+"timeout=3s", []byte("x"), new(any))
		return code == 200
	}
	throughAFailover := func(quota int, attempt func(i int) bool) int {
		leader := c.ranked()[0]
		defer c.settle()
		defer c.start(leader)
		return count(6*quota, 4, func(i int) bool {
			if i == quota*3/4 {
				c.kill(leader)
			}
			return attempt(i)
		})
	}
	kafka := c.franz("greedy", time.Second)
	defer kafka.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	withinQuota(c, "partitions", throughAFailover(quotaOfPartitions, func(i int) bool {
		request := kmsg.NewPtrCreateTopicsRequest()
		request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: fmt.Sprint("topic-", i), NumPartitions: 1, ReplicationFactor: -1}}
		response, err := request.RequestWith(ctx, kafka)
		return err == nil && response.Topics[0].ErrorCode == 0
	}), quotaOfPartitions)
	withinQuota(c, "groups", throughAFailover(quotaOfGroups, func(i int) bool {
		request := kmsg.NewPtrOffsetCommitRequest()
		request.Group = fmt.Sprint("group-", i)
		request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: "k", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1}}}}
		response, err := request.RequestWith(ctx, kafka)
		return err == nil && response.Topics[0].Partitions[0].ErrorCode == 0
	}), quotaOfGroups)

	throughAFailover(quotaOfStreams, func(i int) bool { return post(i, fmt.Sprintf("/v1/append/greedy-%d?", i)) })
	withinQuota(c, "streams", count(6*quotaOfStreams, 4, func(i int) bool {
		var answer webAnswer
		admin.json(nodes[0], 5*time.Second, "GET", fmt.Sprint("/v1/end?stream=greedy-", i), nil, &answer)
		return answer.NextOffsets[fmt.Sprint("greedy-", i)] > 0
	}), quotaOfStreams)
	c.probe("P44", post(0, "/v1/append/greedy-1?"), "a user over its quota could not append to its own stream")
	code, _ := admin.json(nodes[0], 5*time.Second, "POST", "/v1/append/modest", []byte("x"), new(any))
	c.probe("P52", code == 200, "beside a user over its quota, another's new stream got status %d", code)

	got := throughAFailover(quotaOfIDs, func(i int) bool { return post(i, fmt.Sprintf("/v1/append/s1?sequence=1&client=id-%d&", i)) })
	withinQuota(c, "client IDs", got, quotaOfIDs)
}

// footprint is what a log of some length costs, in MB and seconds.
type footprint struct{ leaderHeap, restartHeap, restartReads, restartTime float64 }

// bounded keeps everything, and measures at 540 MB, which fills the caches, and at 1,680 MB with 2.8 million entries.
// So it would see a cost of 40 bytes for each entry, or of a fourteenth of their size.
func bounded(c *cluster) {
	log := c.connect("", time.Minute)
	defer log.Close()
	grow := func(steps int) footprint {
		for step := range steps {
			batch := client.Batch{Records: []client.Record{{Stream: "bulk", Value: plainText[:1e6]}}}
			for i := range 2000 {
				batch.Records = append(batch.Records, client.Record{Stream: fmt.Sprint("wide-", (step*20+i/100)%500), Value: plainText[:100]})
			}
			log.Submit(context.Background(), batch, func(_ client.Receipt, err error) {
				if err != nil {
					c.probe("P33", false, "an append failed as the log grew: %v", err)
				}
			})
		}
		must(awaitCallbacks(log))
		c.sleep(12, 12) // For a checkpoint.
		return c.footprint()
	}
	short, long := grow(450), grow(950)
	c.note("at first %+v, and then %+v", short, long)
	c.probe("P33", long.leaderHeap < short.leaderHeap+80 && long.restartHeap < short.restartHeap+80, "memory grew with the log: %+v, and then %+v", short, long)
	c.probe("P33", long.restartReads < short.restartReads+80 && long.restartTime < short.restartTime+3, "a restart grew with the log: %+v, and then %+v", short, long)
}

func (c *cluster) footprint() (f footprint) {
	n := c.ranked()
	f.leaderHeap = liveHeap(n[0])
	c.kill(n[1])
	began := c.now()
	c.start(n[1])
	c.settle(n[1])
	f.restartTime = (c.now() - began).Seconds()
	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", n[1].process.Process.Pid))
	must(err)
	f.restartReads, f.restartHeap = megabytes(counters, `read_bytes: (\d+)`), liveHeap(n[1])
	return f
}

func megabytes(text []byte, pattern string) float64 {
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	if match == nil {
		panic(unstaged(fmt.Sprintf("no %s in %.100s", pattern, text)))
	}
	number, _ := strconv.ParseFloat(string(match[1]), 64)
	return number / 1e6
}

func liveHeap(n *node) float64 { return megabytes(heapProfile(n), `# HeapAlloc = (\d+)`) }

// heapProfile asks for one after a collection. Only a request from the node's own loopback may.
func heapProfile(n *node) []byte {
	local := &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{DialContext: func(ctx context.Context, _, addr string) (conn net.Conn, err error) {
		within(n.slot, func() {
			conn, err = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}).DialContext(ctx, "tcp", addr)
		})
		return conn, err
	}}}
	defer local.CloseIdleConnections()
	var profile []byte
	for range 3 { // A pooled buffer outlasts two collections.
		response, err := local.Get("http://" + n.ip + ":7160/debug/pprof/heap?gc=1&debug=1")
		must(err)
		profile, err = io.ReadAll(response.Body)
		must(err)
		response.Body.Close()
	}
	return profile
}

// shares has one user write until it is refused, and go on trying at each new leader. The others must keep their room.
// They are kept quiet at first, and are not tried for long, since they would use up a share of their own: each frame takes a block.
func shares(c *cluster) {
	hog := c.web()
	hog.user, hog.secret = "hog", addUser(c, "hog", "--append", "*")
	isRefused := func() bool {
		call := hog.append(c.ranked()[0], c.newAppend("hog", 1e6, "bulk"), 2*time.Second)
		if call.Reason == "disk_full" {
			c.probe("P110", strings.Contains(call.Detail, "hog"), "the refusal does not name the user: %s", call.Detail)
		}
		return call.Reason == "disk_full"
	}
	gorge := func() {
		for deadline := c.now() + 2*time.Minute; !isRefused(); {
			if c.now() > deadline {
				panic(unstaged("the user was not refused in two minutes"))
			}
		}
		c.sleep(1.5, 1.5)
		call := c.web().append(c.ranked()[0], c.newAppend("probe", 1e6, "bulk"), 5*time.Second)
		c.probe("P110", call.Reason != "disk_full", "after one user had written all that it could, another was refused: %v", call)
	}
	c.fault("hostile client")
	c.clients.hushed.Store(true)
	n := c.ranked()[0]
	found := freeBytes(n)
	c.during(c.span("void", 0, ""), gorge)
	const slack = 2e6 + 2<<20 // The user's last append, the other's, and the part of a segment's file that counts as no room.
	c.probe("P110", freeBytes(n)+slack >= found/9, "a user found %d bytes free, and left only %d", found, freeBytes(n))
	c.clients.hushed.Store(false)
	c.during(c.span("abuse", 0, "a user that writes all that it can"), func() {
		c.handover(c.ranked()[1])
		gorge()
		c.during(c.freeze(c.ranked()[0]), gorge)
	})
	c.settle()
}

func freeBytes(n *node) int64 {
	var stats syscall.Statfs_t
	must(syscall.Statfs(n.disk.mount, &stats))
	return int64(stats.Bavail) * stats.Bsize
}
