package security

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func (c *cluster) fetch(user, path string) string {
	response := localtest.Get(c.call(c.browser(c.Admin().TLS), user, c.passwords[user], "GET "+path))(c.t)
	defer response.Body.Close()
	return fmt.Sprint(response.StatusCode, " ", string(localtest.Get(io.ReadAll(response.Body))(c.t)))
}

// The first events are read from the past, and the later ones as they are committed.
func TestAReaderOfTheWholeLogCanAccountForEveryIndex(t *testing.T) {
	c := startCluster(t)
	admin := c.as("admin", "")
	var told []string
	reader := localtest.Get(admin.Open(c.ctx, client.Query{Follow: true, OnRemoved: func(removal client.Removal) {
		for index := removal.From; index < removal.Until && removal.IsOfAuditTrail(); index++ {
			told = append(told, fmt.Sprint(index, " event"))
		}
	}}))(t)
	defer reader.Close()
	for round := range 3 {
		localtest.Get(admin.Append(c.ctx, record("s", "v")))(t)
		entry := localtest.Get(reader.Next(c.ctx))(t)
		if told = append(told, fmt.Sprint(entry.Index, " ", entry.Stream)); entry.FollowsRemoval {
			t.Errorf("index %d is said to follow a removal", entry.Index)
		}
		c.user("change", "bob", "--read", fmt.Sprint(round))
	}
	if want := []string{"0 event", "1 event", "2 s", "3 event", "4 s", "5 event", "6 s"}; !slices.Equal(told, want) {
		t.Errorf("the reader was told %q", told)
	}

	// A client that has not asked to hear of removals may take any for a loss.
	for query, isTold := range map[string]bool{"": false, "&from=0": false, "&last=9": false, "&backward=true": false, "&skip_removed=true": true} {
		got := c.fetch("admin", "/v1/read?linearizable=true"+query)
		if !strings.HasPrefix(got, "200") || strings.Contains(got, "removed") != isTold || strings.Count(got, `"stream"`) != 3 {
			t.Errorf("%q gave %s", query, got)
		}
	}
	if code, out, complaints := run(t, c.environmentOf("admin"), "", "read", "--linearizable"); code != 0 || out != "v\nv\nv" || complaints != "" {
		t.Errorf("tideline read ended with %d: %q, %q", code, out, complaints)
	}
	succeed(t, c.environmentOf("admin"), "verify")
}

func TestLookingBackDoesNotShowTheTrail(t *testing.T) {
	c := startCluster(t)
	c.passwords["all"] = c.user("add", "all", "--read", "*", "--append", "*")
	localtest.Get(c.as("all", "").Append(c.ctx, record("_own", "1")))(t)
	c.user("change", "bob", "--read", "x")
	c.eventually("the node knows the user", func() bool { return strings.HasPrefix(c.fetch("all", "/v1/status"), "200") })
	for _, path := range []string{"/v1/read?linearizable=true&backward=true&limit=1", "/v1/read?linearizable=true&last=1", "/v1/follow?to_end=true&last=1"} {
		for _, selection := range []string{"", "&prefix=_"} {
			if got := c.fetch("all", path+selection); !strings.Contains(got, "_own") || strings.Contains(got, wire.AuditStream) {
				t.Errorf("%s%s gave %s", path, selection, got)
			}
		}
		for _, naming := range []string{"&stream=", "&topic=", "&stream=_own&stream="} {
			if got := c.fetch("all", path+naming+wire.AuditStream); !strings.HasPrefix(got, "403") {
				t.Errorf("%s%s gave %s", path, naming, got)
			}
		}
	}
}

func TestATrimOfTheTrailStopsNoReaderOfTheWholeLog(t *testing.T) {
	c := startCluster(t)
	admin, environment := c.as("admin", ""), c.environmentOf("admin")
	localtest.Get(admin.Append(c.ctx, record("s", "v")))(t)
	erased := localtest.Get(admin.Append(c.ctx, client.Record{Stream: "gone", Key: []byte("k"), Value: []byte("v")}))(t)
	succeed(t, environment, "trim", wire.AuditStream, "--before", "2")
	succeed(t, environment, "erase", "gone", "--key", "k") // For the collection that it takes.
	for _, query := range []client.Query{{}, {Prefix: "_"}} {
		query.From, query.Until = client.AtIndex(0), erased.Index
		for _, err := range admin.Read(c.ctx, query) {
			c.expect("a read of the prefix "+query.Prefix, err, nil)
		}
	}
}

func TestABenchmarksAuditAllowsForEvents(t *testing.T) {
	c := startCluster(t)
	workload := filepath.Join(t.TempDir(), "small.toml")
	localtest.Must(t, os.WriteFile(workload, []byte(`about = "A trickle."
seconds = 2
warmup_seconds = 1
streams = {count = 2}
producers = [{count = 2, rate = 50}]
consumers = [{count = 2, streams = 1}, {count = 1, streams = "all", linearizable_per_s = 5}, {count = 1, streams = "all", from = "start"}]
`), 0o600))
	bench := exec.CommandContext(c.ctx, localtest.Binary(t), "bench", workload, "--addr", strings.Join(c.Addrs(), ","))
	bench.Env = append(os.Environ(), c.environmentOf("admin")...)
	ended := make(chan error)
	var out []byte
	go func() {
		var err error
		out, err = bench.CombinedOutput()
		ended <- err
	}()
	for round := 0; ; round++ {
		select {
		case err := <-ended:
			if err != nil {
				t.Errorf("%v: %s", err, out)
			}
			return
		case <-time.After(300 * time.Millisecond):
			c.user("change", "bob", "--read", fmt.Sprint(round))
		}
	}
}
