// Attack runs one hostile user against a secured cluster on loopback, and reports what a bystander felt.
//
//	go run ./test/promises/attack -binary bin/tideline [-relays N] ATTACK
//
// The bystander is measured for a while before the attack too, as a control for other work on the machine.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
	"tideline/internal/tools/local"
)

// memoryCap ends a run, so that an attack that works does not take the machine down.
const memoryCap = 3 << 30

var (
	// These three show whether an attack holds up reads, reads from disk or commits. They are off so that the figure is an
	// append's alone. Use the one that the attack aims at. With the first two, many-reads once showed a wait of 2.8 s, where
	// an append alone took 0.3: see journal/reviews/second-security-review.md. The third's gain was not measured, and no entry
	// covers it.
	readBack   = flag.Bool("read-back", false, "have the bystander read each entry back, and time both")
	replay     = flag.Bool("replay", false, "with -read-back, read the bystander's first entry, which may have left the cache")
	commits    = flag.Bool("commit", false, "have the bystander commit a Kafka offset after each append, and time both")
	width      = flag.Int("width", mostBatches, "how many streams a wide append has")
	valueBytes = flag.Int("value", 5, "the size of the bystander's entries")
	// Shows whether an attack can depose a leader. Off, since an attacker can use every node. Use it after a change to how
	// leaders are judged. See journal/decisions/writes/wide-appends.md.
	leaderOnly = flag.Bool("leader-only", false, "attack only the leader's native and Kafka doors, so that it is busier than its followers")
	crowdBytes = flag.Int("crowd-bytes", 60<<10, "the size of the request that each of all-at-once's idle connections has sent")
	backlogMB  = flag.Int("backlog", 20, "how many megabytes many-reads has to replay")
)

// target is a running cluster, as mallory sees it. She may use streams and groups that start with "m".
type target struct {
	*local.Cluster
	ctx     context.Context
	mallory socket.Credentials
	leader  *local.Node
	// committer is the bystander's Kafka client, or nil.
	committer *groupClient

	mutex   sync.Mutex
	replies map[string]int
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	binary := flag.String("binary", "bin/tideline", "the tideline program")
	// Gives an attack relays to aim at. None by default, since they share the machine. Use it with -via-relay, or for an
	// attack that needs one. See journal/reviews/second-security-review.md.
	relays := flag.Int("relays", 0, "how many relays to start")
	length := flag.Duration("for", 10*time.Second, "how long to attack")
	// Shows whether an attack holds up a relay's clients. Off, since it needs -relays. Use it after a change to relays. See
	// journal/reviews/second-security-review.md.
	viaRelay := flag.Bool("via-relay", false, "let the bystander reach only the relays")
	cpuProfile := flag.String("cpu", "", "where to save the first leader's processor profile, of the attack's last seconds")
	heapProfile := flag.String("heap", "", "where to save the first leader's heap profile")
	showLogs := flag.Bool("logs", false, "print the nodes' logs")
	flag.Parse()
	if flag.Arg(0) == standByCommand {
		standBy(flag.Args()[1:], *length)
		return
	}
	attack, known := attacks[flag.Arg(0)]
	if !known {
		log.Fatal("name one of ", slices.Sorted(maps.Keys(attacks)))
	}
	dir := must(os.MkdirTemp("", "tideline-attack"))
	defer os.RemoveAll(dir)
	cluster := must(local.Open(local.Options{Dir: dir, Binary: *binary, Secure: true, Relays: *relays}))
	defer cluster.Close()
	addUser := func(name string) socket.Credentials {
		own := name[:1] + "*"
		add := exec.Command(*binary, "user", "add", "--file", filepath.Join(dir, security.UsersFile),
			name, "--read", own, "--append", own, "--groups", own)
		return socket.Credentials{TLS: cluster.Admin().TLS, User: name, Password: strings.TrimSpace(string(must(add.Output())))}
	}
	t := &target{Cluster: cluster, mallory: addUser("mallory"), replies: make(map[string]int)}
	bob := addUser("bob")
	must(0, cluster.Start())
	t.leader = must(cluster.Settle(context.Background()))
	settings := client.Config{Addrs: cluster.Addrs(), TLS: bob.TLS, User: bob.User, Password: bob.Password}
	if *viaRelay {
		confineToRelays(&settings, cluster)
	}
	bystander := must(client.New(settings))
	defer bystander.Close()
	if *commits {
		t.ctx = context.Background()
		t.committer = t.newGroupClient(bob)
	}
	t.watch(bystander, time.Second)
	control := t.watch(bystander, 3*time.Second)

	ctx, stop := context.WithCancel(context.Background())
	t.ctx = ctx
	apart := t.startStandingBy(dir, bob, *length)
	go attack(t)
	if *cpuProfile != "" {
		time.AfterFunc(*length-6*time.Second, func() { t.saveProfile("profile?seconds=5", *cpuProfile) })
	}
	attacked := t.watch(bystander, *length)
	waitedApart := apart()
	if *heapProfile != "" {
		t.saveProfile("heap?gc=1", *heapProfile)
	}
	stop()
	t.mutex.Lock()
	fmt.Printf("%s, %d relays\n  control:  %s\n  attacked: %s\n  mallory:  %v\n", flag.Arg(0), *relays, control, attacked, t.replies)
	fmt.Printf("  apart:    %s\n", waitedApart)
	for _, node := range cluster.Everyone() {
		if *showLogs {
			fmt.Printf("%v:\n%s", node, node.Log())
		}
		if _, crash, found := strings.Cut(node.Log(), "panic: "); found {
			fmt.Printf("  %v crashed: %.1500s\n", node, crash)
		}
	}
}

// watch appends every 20 ms, and describes how that went.
func (t *target) watch(bystander *client.Client, length time.Duration) string {
	firstTerm := t.term()
	var waits []time.Duration
	var failed int
	var overCap atomic.Bool
	ctx, cancel := context.WithTimeout(context.Background(), length+5*time.Second)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if t.peakBytes() > memoryCap {
				overCap.Store(true)
				cancel()
			}
		}
	}()
	for end := time.Now().Add(length); time.Now().Before(end) && !overCap.Load(); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		if err := appendOne(ctx, bystander); err != nil {
			failed++
		}
		if t.committer != nil {
			topic := kmsg.OffsetCommitRequestTopic{Topic: "b", Partitions: make([]kmsg.OffsetCommitRequestTopicPartition, 1)}
			t.committer.commit(&kmsg.OffsetCommitRequest{Version: 2, Group: "b", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{topic}})
		}
		waits = append(waits, time.Since(began).Round(time.Millisecond))
	}
	slices.Sort(waits)
	return fmt.Sprintf("%d appends, %d failed, median %v, longest %v, %d elections, peak %d MiB",
		len(waits), failed, waits[len(waits)/2], waits[len(waits)-1], int(t.term())-int(firstTerm), t.peakBytes()>>20)
}

func appendOne(ctx context.Context, bystander *client.Client) error {
	saved, err := bystander.Append(ctx, client.Record{Stream: "b", Value: make([]byte, *valueBytes)})
	if err != nil || !*readBack {
		return err
	}
	query := client.Query{Streams: []string{"b"}, From: client.AtIndex(saved.Index), Linearizable: true}
	if *replay {
		query.From = client.AtIndex(0)
	}
	for _, err := range bystander.Read(ctx, query) {
		return err
	}
	return errors.New("the entry was not read back")
}

func (t *target) term() (term wire.Term) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	for _, status := range t.Statuses(ctx) {
		term = max(term, status.Term)
	}
	return term
}

func (t *target) peakBytes() (peak int64) {
	for _, node := range t.Everyone() {
		peak = max(peak, node.Usage().PeakBytes)
	}
	return peak
}

func (t *target) count(what string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replies[what]++
}

// dial logs in at a native door. It returns nil if that fails.
func (t *target) dial(node *local.Node) net.Conn {
	if *leaderOnly {
		node = t.leader
	}
	connection, err := t.mallory.Over(socket.DialTCP)(t.ctx, node.Config.Addr)
	if err != nil {
		t.count("no connection")
		return nil
	}
	t.closeAtEnd(connection)
	socket.Write(connection, &wire.Hello{Version: wire.ProtocolVersion})
	return connection
}

// drain counts replies, and returns once it has seen so many results.
func (t *target) drain(connection net.Conn, results int) {
	reader := socket.NewReader(connection, nil)
	for results != 0 {
		reply, err := reader.Next()
		if err != nil {
			return
		}
		if result, ok := reply.(*wire.Result); ok {
			t.count(result.Code.String())
			results--
		} else {
			t.count(fmt.Sprintf("%T", reply))
		}
	}
}

// prepare sends some writes, and waits for their results.
func (t *target) prepare(writes ...wire.Message) {
	connection := t.dial(t.leader)
	go socket.Write(connection, writes...)
	t.drain(connection, len(writes))
}

// flood sends the same messages over and over, on some connections to each node.
func (t *target) flood(nodes []*local.Node, connections int, messages ...wire.Message) {
	var encoded []byte
	for _, message := range messages {
		encoded = wire.Encode(encoded, message)
	}
	for _, node := range nodes {
		for range connections {
			go func() {
				connection := t.dial(node)
				if connection == nil {
					return
				}
				go t.drain(connection, -1)
				for err := error(nil); err == nil; {
					_, err = connection.Write(encoded)
				}
			}()
		}
	}
}

func (t *target) closeAtEnd(connection net.Conn) {
	context.AfterFunc(t.ctx, func() { connection.Close() })
}

func confineToRelays(settings *client.Config, cluster *local.Cluster) {
	var relays []string
	for _, relay := range cluster.Relays() {
		relays = append(relays, relay.Config.Addr)
	}
	settings.Addrs = relays
	settings.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if !slices.Contains(relays, address) {
			return nil, errors.New("only the relays are in reach")
		}
		return socket.DialTCP(ctx, address)
	}
}

func (t *target) saveProfile(kind, path string) {
	admin := t.Admin()
	request := must(http.NewRequest("GET", "https://"+t.leader.Config.HTTP+"/debug/pprof/"+kind, nil))
	request.SetBasicAuth(admin.User, admin.Password)
	response := must((&http.Transport{TLSClientConfig: admin.TLS}).RoundTrip(request))
	defer response.Body.Close()
	must(0, os.WriteFile(path, must(io.ReadAll(response.Body)), 0o600))
}
