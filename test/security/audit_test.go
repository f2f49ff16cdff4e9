package security

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/core/trail"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func (c *cluster) events() (events []trail.Event, text string) {
	admin := c.as("admin", "")
	defer admin.Close()
	for entry, err := range admin.Read(c.ctx, client.Query{Streams: []string{wire.AuditStream}, Linearizable: true}) {
		var event trail.Event
		localtest.Must(c.t, err)
		localtest.Must(c.t, json.Unmarshal(entry.Value, &event))
		events, text = append(events, event), text+string(entry.Value)
	}
	return events, text
}

// eventCount is how many of the log's indexes the trail has taken.
func (c *cluster) eventCount() int {
	events, _ := c.events()
	return len(events)
}

// changes lists the trail's as "user door action object".
func (c *cluster) changes() (lines []string) {
	events, _ := c.events()
	for _, event := range events {
		if event.Outcome != trail.Done {
			continue
		}
		if lines = append(lines, fmt.Sprint(event.User, " ", event.Door, " ", event.Action, " ", event.Object)); event.Node == 0 ||
			!strings.HasPrefix(event.Address, "127.") || event.Time == "" {
			c.t.Errorf("%+v does not say when or from where", event)
		}
	}
	return lines
}

func TestEachChangeHasOneEventByEveryDoor(t *testing.T) {
	c := startCluster(t)
	admin, browser := c.environmentOf("admin"), c.browser(c.Admin().TLS)
	secret := client.Record{Stream: "a.1", Key: []byte("the-erased-key"), Value: []byte("the-erased-value")}
	for range 3 {
		localtest.Get(c.as("alice", "").Append(c.ctx, secret))(t)
	}
	succeed(t, admin, "topic", "create", "customers")
	c.user("change", "bob", "--read", "*")
	for _, node := range c.Nodes() { // Two of them pass the write on.
		request := localtest.Get(http.NewRequestWithContext(c.ctx, "POST", "https://"+node.Config.HTTP+"/v1/trim/a.1?before=1", nil))(t)
		request.SetBasicAuth("admin", c.passwords["admin"])
		localtest.Get(browser.Do(request))(t).Body.Close()
	}
	leader := c.leader()
	leader.Kill()
	localtest.Must(t, leader.Start())
	kafka := kadm.NewClient(c.franzAs("admin"))
	c.eventually("Kafka's door makes a topic", func() bool {
		kafka.CreateTopic(c.ctx, 2, -1, nil, "parcels")
		topics, _ := kafka.ListTopics(c.ctx)
		return topics.Has("parcels")
	})
	succeed(t, admin, "topic", "delete", "customers")
	c.user("remove", "bob")
	succeed(t, admin, "erase", "a.1", "--key", string(secret.Key), "--no-wait")
	want := []string{
		"admin native user.add alice", "admin native user.add bob", "admin native topic.create customers", "admin native user.change bob",
		"admin http stream.trim a.1", "admin kafka topic.create parcels", "admin native topic.delete customers", "admin native user.remove bob",
		"admin native stream.erase a.1",
	}
	if got := c.changes(); !slices.Equal(got, want) {
		t.Errorf("the trail has\n%s", strings.Join(got, "\n"))
	}
	if _, text := c.events(); strings.Contains(text, "the-erased") || strings.Contains(text, c.passwords["alice"]) {
		t.Errorf("the trail has a secret: %s", text)
	}
}

func TestOnlyAdminsReadTheTrailAndNobodyWritesIt(t *testing.T) {
	c := startCluster(t)
	c.passwords["all"] = c.user("add", "all", "--read", "*", "--append", "*", "--admin", "_")
	all := c.as("all", "")
	localtest.Get(all.Append(c.ctx, record("_own", "1")))(t)
	c.user("change", "bob", "--read", "x")
	for _, query := range []client.Query{{Linearizable: true}, {Prefix: "_", Linearizable: true}} {
		for entry, err := range all.Read(c.ctx, query) {
			if err != nil || entry.Stream != "_own" {
				t.Errorf("%+v gave %+v, %v", query, entry, err)
			}
		}
	}
	for _, err := range all.Read(c.ctx, client.Query{Streams: []string{wire.AuditStream}}) {
		c.expect("a read by name", err, client.ErrDenied)
	}
	if result := c.ask("admin", saving("", 0, wire.AuditStream, "forged")); result.Code != wire.Denied {
		t.Errorf("an admin's append got %v", result.Code)
	}
	for _, action := range []wire.TopicAction{wire.DeleteTopic, wire.EraseStream, wire.CloseStream, wire.DeleteStream, wire.ReplaceSettings} {
		request := &wire.TopicRequest{Route: wire.Route{ID: 1}, Action: action, Name: wire.AuditStream, DryRun: true}
		if result := c.ask("admin", request); result.Code != wire.Invalid {
			t.Errorf("action %d got %v", action, result.Code)
		}
	}

	// A live consumer of the whole log passes events by.
	consumer := c.franzAs("all", kgo.ConsumeTopics(wire.WholeLogTopic))
	for _, value := range []string{"1", "2"} {
		if records := consumer.PollFetches(c.ctx).Records(); len(records) != 1 || string(records[0].Value) != value {
			t.Fatalf("_all gave %v in place of %s", records, value)
		}
		c.user("change", "bob", "--read", "y"+value)
		localtest.Get(all.Append(c.ctx, record("_own", "2")))(t)
	}
	if topics := localtest.Get(kadm.NewClient(consumer).ListTopics(c.ctx))(t); topics.Has(wire.AuditStream) {
		t.Error("the trail is listed")
	}
	page := localtest.Get(c.call(c.browser(c.Admin().TLS), "all", c.passwords["all"], "GET /live/data/cluster"))(t)
	defer page.Body.Close()
	if shown := localtest.Get(io.ReadAll(page.Body))(t); strings.Contains(string(shown), "user.change") {
		t.Errorf("the live page shows events: %s", shown)
	}
	if records := c.franzAs("admin", kgo.ConsumeTopics(wire.AuditStream)).PollFetches(c.ctx).Records(); len(records) == 0 {
		t.Error("an admin cannot consume the trail")
	}
}

func TestFailedLoginsAndDenialsAreCountedAndNameNoStranger(t *testing.T) {
	const tries = 50
	c := startCluster(t)
	browser := c.browser(c.Admin().TLS)
	c.eventually("a stranger is called one", func() bool {
		response := localtest.Get(c.call(browser, "a-password-in-the-wrong-box", "x", "GET /v1/status"))(t)
		return response.Body.Close() == nil && response.StatusCode == http.StatusUnauthorized
	})
	alice := c.as("alice", "")
	for i := range tries {
		c.expect("an append", errorOf(alice.Append(c.ctx, record(fmt.Sprint("b.", i), "v"))), client.ErrDenied)
	}
	c.eventually("all are in the trail", func() bool {
		events, text := c.events()
		counts := map[trail.Outcome]uint64{}
		for _, event := range events {
			counts[event.Outcome] += event.Count
		}
		if strings.Contains(text, "wrong-box") {
			t.Fatalf("the trail has %s", text)
		}
		return counts[trail.Denied] == tries && counts[trail.Failed] == 1
	})
}
