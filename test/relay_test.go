package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// addRelays starts relays and waits until they answer readers.
func (c cluster) addRelays(count int) (relays []*local.Node) {
	c.t.Helper()
	for range count {
		relays = append(relays, localtest.Get(c.AddRelay())(c.t))
	}
	c.start(relays...)
	c.leader()
	return relays
}

func (c cluster) relayHas(relay *local.Node, count int) {
	c.t.Helper()
	c.whole(relay)
	got := c.command("", "read", "--stream", "s", "--node", idOf(relay), "--linearizable").done()
	if got != lines(1, count) {
		c.t.Fatalf("%v has %d lines, which are not the first %d", relay, strings.Count(got, "\n"), count)
	}
}

func TestARelayOutlivesItsSourcesAndItsDisk(t *testing.T) {
	c := startCluster(t, retainLittle)
	c.appendLines(1, 60).done()
	c.hasLines(60)
	for _, node := range c.roles() { // Now no cache reaches back to the start, so the relay must join by snapshot.
		must(t, node.Stop())
		c.start(node)
		c.leader()
	}
	relay, next := c.addRelays(1)[0], 61
	c.relayHas(relay, 60)
	for range 2 {
		until(t, relay, "follows a follower", func(s *wire.Status) bool { return s.Leader != 0 && s.Source != 0 && s.Source != s.Leader })
		c.Node(c.status(relay).Source).Kill()
		c.appendLines(next, next+4).done()
		next += 5
		c.relayHas(relay, next-1)
	}
	must(t, relay.Wipe())
	c.start(relay)
	c.relayHas(relay, next-1)
	if said := c.command("", "status").done(); !strings.Contains(said, "relay") || !strings.Contains(said, "follows") {
		t.Errorf("status printed:\n%s", said)
	}

	c.roles()[1].Kill()
	c.command("", "read", "--node", idOf(relay), "--linearizable", "--timeout", "3s").fails(3)
	if got := c.command("", "read", "--stream", "s", "--node", idOf(relay)).done(); got != lines(1, next-1) {
		t.Errorf("without a majority, a plain read of the relay gave %d lines", strings.Count(got, "\n"))
	}
}

func TestReadersMoveToRelaysAndBack(t *testing.T) {
	t.Parallel()
	const replicas, count = 3, 48 // A local cluster has too few ports for the relays that would outweigh four followers.
	c := cluster{localtest.Start(t, local.Options{Replicas: replicas, Configure: func(settings *config.Config) { settings.SegmentMB = 2 }}), t}
	// A node's own sessions are its doors', and the one that asks. The connection that saw it settle may not have closed yet.
	own := sessionsAt(t, c.Node(1))
	for _, node := range c.Nodes() {
		own = min(own, sessionsAt(t, node))
	}
	var readers []*client.Reader
	for range count {
		readers = append(readers, localtest.Get(c.client(client.Config{}).Open(t.Context(), client.Query{Follow: true}))(t))
	}
	writer := c.client(client.Config{})
	deliver := func(value string) {
		t.Helper()
		localtest.Get(writer.Append(patient(t), client.Record{Stream: "s", Value: []byte(value)}))(t)
		for _, reader := range readers {
			if entry := localtest.Get(reader.Next(patient(t)))(t); string(entry.Value) != value {
				t.Fatalf("a reader got %q in place of %q", entry.Value, value)
			}
		}
	}
	deliver("from followers")
	relays := c.addRelays((replicas - 1) * wire.FollowerWeight) // The fewest that take all readers.
	eventually(t, "the readers are spread evenly over the relays alone", func() bool {
		atRelays, most := 0, 0
		for _, relay := range relays {
			sessions := sessionsAt(t, relay) - own
			atRelays, most = atRelays+sessions, max(most, sessions)
		}
		atReplicas := 0
		for _, node := range c.Nodes() {
			atReplicas += sessionsAt(t, node) - own
		}
		return atRelays >= count && most <= count/len(relays)+2 && atReplicas <= 1
	})
	deliver("from relays")
	for _, relay := range relays {
		relay.Kill()
		deliver("without " + relay.String())
	}
}

func sessionsAt(t *testing.T, node *local.Node) (sessions int) {
	_, rest, _ := strings.Cut(fetch(t, patient(t), "GET", node, "/metrics", ""), "\ntideline_sessions ")
	localtest.Get(fmt.Sscan(rest, &sessions))(t)
	return sessions
}

func fetch(t *testing.T, ctx context.Context, method string, node *local.Node, path, body string) string {
	t.Helper()
	request := localtest.Get(http.NewRequestWithContext(ctx, method, "http://"+node.Config.HTTP+path, strings.NewReader(body)))(t)
	response := localtest.Get(http.DefaultClient.Do(request))(t)
	defer response.Body.Close()
	text := string(localtest.Get(io.ReadAll(response.Body))(t))
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s at %v: %s: %s", path, node, response.Status, text)
	}
	return text
}

func TestARelaysHTTPDoorReadsAndPassesOnAppends(t *testing.T) {
	c := startCluster(t)
	relay := c.addRelays(1)[0]
	fetch(t, patient(t), "POST", relay, "/v1/append/s", "through a relay")
	if got := fetch(t, patient(t), "GET", relay, "/v1/read?stream=s&linearizable=true", ""); !strings.Contains(got, "through a relay") {
		t.Errorf("the read gave %s", got)
	}
	if got := fetch(t, patient(t), "GET", c.leader(), "/live/data/cluster", ""); !strings.Contains(got, `"role":"relay"`) {
		t.Errorf("the live page is given %s", got)
	}
	c.command("", "verify").done()
}

func TestARelayLeavesThePreferredSourceOnceThatHasStoppedCopying(t *testing.T) {
	const preferred = 3
	c := cluster{localtest.Start(t, local.Options{Replicas: 3, Configure: func(settings *config.Config) {
		settings.SegmentMB = 1
		if settings.ID.IsRelay() {
			settings.Follow = preferred
		}
	}}), t}
	relay := c.addRelays(1)[0]
	eventually(t, "the relay follows the replica that it prefers", func() bool {
		if c.leader().ID() == preferred {
			c.command("", "handover", "--to", "1")
		}
		return c.status(relay).Source == preferred
	})

	// The follower goes on until it needs a file that it has not made yet.
	must(t, c.Node(preferred).FillDisk(true))
	log := c.client(client.Config{})
	for range 40 {
		localtest.Get(log.Append(patient(t), client.Record{Stream: "s", Value: make([]byte, 500_000)}))(t)
	}
	until(t, relay, "has every entry", func(s *wire.Status) bool { return s.Entries >= 40 })
}

func startWithEdge(t *testing.T) (c cluster, relay, edge *local.Node) {
	c = cluster{localtest.Start(t, local.Options{Replicas: 3}), t}
	relay, edge = c.addRelays(1)[0], c.addEdge()
	until(t, edge, "follows the relay", func(s *wire.Status) bool { return s.Leader != 0 && s.Source == relay.ID() })
	return c, relay, edge
}

func TestAnEdgeDeniesNoErasure(t *testing.T) {
	t.Parallel()
	c, _, edge := startWithEdge(t)
	localtest.Get(c.client(client.Config{}).Append(patient(t), client.Record{Stream: "s"}))(t)
	fetch(t, patient(t), "POST", edge, "/v1/erase/s?all&until=1", "")
	response := localtest.Get(http.Get("http://" + edge.Config.HTTP + "/v1/erasures/1"))(t)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("of the erasure that it took, it says %s", response.Status)
	}
}

func TestAFollowerGetsEveryEntryThroughAnEdgeWhoseSourceDies(t *testing.T) {
	t.Parallel()
	c, relay, edge := startWithEdge(t)
	c.appendLines(1, 3).done()
	query := client.Query{Streams: []string{"s"}, Follow: true, Linearizable: true, Node: int(edge.ID())}
	reader, writer := localtest.Get(c.client(client.Config{}).Open(t.Context(), query))(t), c.client(client.Config{})
	for offset := range uint64(300) {
		if offset == 150 {
			relay.Kill()
		}
		localtest.Get(writer.Append(patient(t), client.Record{Stream: "other"}, client.Record{Stream: "s"}))(t)
		if entry := localtest.Get(reader.Next(patient(t)))(t); entry.Stream != "s" || entry.Offset != offset {
			t.Fatalf("entry %d was %d of %q", offset, entry.Offset, entry.Stream)
		}
	}
	if got := fetch(t, patient(t), "GET", edge, "/v1/read?stream=other&linearizable=true", ""); !strings.Contains(got, `"offset":299`) {
		t.Errorf("its HTTP door gave %.300s", got)
	}
}
