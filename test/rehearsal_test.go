package test

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// The rehearsal has all the addresses of the cluster that it copied.
func TestARehearsalServesOnlyClientsThatNameIt(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1}), t}
	node := c.Node(1)
	c.appendLines(1, 1).done()
	c.Kill()
	rehearsal := c.salvage(node, "force-restart", risk, "--rehearsal")
	c.refound(rehearsal, node)
	until(t, node, "leads", func(s *wire.Status) bool { return s.Role == wire.Leader })

	id := rehearsal.cluster.String()
	c.command("live\n", "append", "--stream", "s").fails(3, "rehearsal")
	c.command("trial\n", "append", "--stream", "s", "--cluster", id).done()
	for named, want := range map[string]int{"": http.StatusConflict, id: http.StatusOK} {
		for path, method := range map[string]string{"/v1/append/s": "POST", "/v1/read": "GET", "/readyz": "GET"} {
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+node.Config.HTTP+path, strings.NewReader(map[string]string{"POST": "x"}[method]))
			must(t, err)
			request.Header.Set("Tideline-Cluster", named)
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s for the cluster %q got %d", path, named, response.StatusCode)
			}
		}
	}
	for named, patience := range map[string]time.Duration{"": 2 * time.Second, id: time.Minute} {
		producer, err := kgo.NewClient(kgo.SeedBrokers(node.Config.Kafka), kgo.ClientID("billing-"+named))
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		context.AfterFunc(ctx, producer.Close)
		if err := producer.ProduceSync(ctx, &kgo.Record{Topic: "s"}).FirstErr(); (err == nil) != (named == id) {
			t.Errorf("a Kafka producer that names %q got %v", named, err)
		}
		cancel()
	}
	until(t, node, "has only the appends that named it", func(s *wire.Status) bool { return wire.Distance(0, s.Entries) == 4 })
}

func TestARehearsalMayNotTakeTheStandbysPlace(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Replicas: 1, Relays: 1}), t}
	standby := c.Node(wire.FirstRelay)
	standby.Kill()
	heir := standby.Config.Member
	heir.ID = 6
	standby.Config.Members = []config.Member{heir}
	must(t, standby.Config.Save(standby.ConfigPath))
	seed := filepath.Join(t.TempDir(), "new.seed")
	run(t, "", "force-restart", risk, "--rehearsal", "--config", standby.ConfigPath, "--seed", seed).fails(2, "addresses of their own")
}
