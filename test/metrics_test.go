package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"tideline/client"
	"tideline/internal/server/security"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestMetricsFollowTheConventionsAndTheDocuments(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Secure: true}), t}
	a, leader := c.api(), c.leader()
	a.call(leader, "POST /v1/append/s?lines=true&"+slowly, "1\n2\n3").is(200)
	a.call(leader, "POST /v1/append/s?if_next_offset=0&"+slowly, "").is(412)
	metrics := a.call(leader, "GET /metrics", "").is(200,
		"tideline_entries 3\n", "tideline_voters 5\n", `tideline_standing{standing="proven"} 1`,
		`tideline_stage_busy_seconds_total{stage="turn"}`, `tideline_http_requests_total{code="412",route="POST /v1/append/{stream}"} 1`).body
	var all string
	for _, node := range c.Nodes() {
		all += a.call(node, "GET /metrics", "").is(200).body
	}
	for _, sample := range []string{
		`role\{role="leader"\}`, `appends_total\{outcome="saved"\}`, `appends_total\{outcome="refused"\}`,
		`append_wait_seconds_count`, `notices_total\{notice="recovery.admitted"\}`,
	} {
		if !regexp.MustCompile(`(?m)^tideline_` + sample + ` [1-9]`).MatchString(all) {
			t.Errorf("no replica counts %s", sample)
		}
	}
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("the linter says %v, %v", problems, err)
	}

	read := func(path string) string {
		text, err := os.ReadFile(path)
		must(t, err)
		return string(text)
	}
	documents := read("../docs/monitoring.md")
	for _, served := range regexp.MustCompile(`# TYPE (tideline_\w+)`).FindAllStringSubmatch(metrics, -1) {
		if !strings.Contains(documents, "`"+served[1]+"`") {
			t.Errorf("docs/monitoring.md does not list %s", served[1])
		}
	}
	rules := read("../deploy/alerts.yml") + read("../deploy/dashboard.json")
	for _, used := range regexp.MustCompile(`tideline_\w+(\{\w+="[\w.-]+"\})?`).FindAllString(rules, -1) {
		// This cluster has no consumers. Other tests see their lag served.
		if !regexp.MustCompile(`^tideline_(group|cursor)_lag_(entries|seconds)$`).MatchString(used) && !strings.Contains(metrics, "\n"+used) {
			t.Errorf("an alert or a panel rests on %s, which no replica serves", used)
		}
	}
}

// The page's replica and the verify command both call on other replicas, and must do so as their user.
func TestOperatorsToolsWorkWithSecurity(t *testing.T) {
	t.Parallel()
	c := cluster{localtest.Start(t, local.Options{Secure: true}), t}
	a, node, dir := c.api(), c.Node(1), filepath.Dir(c.Node(1).ConfigPath)
	a.call(node, "POST /v1/append/secret?"+slowly, "v").is(200)
	eventually(t, "the page hears from all five", func() bool {
		return strings.Count(a.call(node, "GET /live/data/cluster", "").is(200).body, `"standing":"proven"`) == 5
	})
	a.call(node, "PUT /v1/cursors/private?position=0&"+slowly, "").is(200)
	a.call(node, "GET /v1/end?"+slowly, "").is(200)
	a.call(node, "GET /live/data/catalog", "").is(200, `"secret":1`, `"private"`)
	a.call(node, "GET /metrics", "").is(200, `topic="secret"`, `user="admin"`)
	a.call(node, "GET /debug/pprof/goroutine?debug=1", "").is(200, "host.(*loop).run")
	said := c.command("", "verify", "--ca", filepath.Join(dir, security.AuthorityFile), "--user", security.Admin,
		"--password-file", filepath.Join(dir, security.AdminPasswordFile)).done()
	if said != "Replicas 1, 2, 3, 4, 5 agree on entry 0.\n" {
		t.Errorf("verify said %q", said)
	}

	a.user.User, a.user.Password = "scraper", "the scraper's password"
	a.call(node, "GET /metrics", "").is(401)
	_, err := c.client(client.Config{TLS: c.Admin().TLS, User: c.Admin().User, Password: c.Admin().Password}).
		AddUser(t.Context(), client.User{Name: a.user.User, NewPassword: a.user.Password})
	must(t, err)
	eventually(t, "a user without rights gets the metrics", func() bool {
		return a.call(node, "GET /metrics", "").status == 200
	})
	if shown := a.call(node, "GET /metrics", "").body; strings.Contains(shown, `topic="secret"`) || strings.Contains(shown, `user="admin"`) {
		t.Error("the metrics name a topic or a user that the scraper has no right to see")
	}
	a.call(node, "GET /debug/pprof/goroutine", "").is(403)
	a.call(node, "GET /v1/hash?until=1", "").is(403)
	a.call(node, "GET /live/data/catalog", "").is(200, `"streams":{}`, `"cursors":[]`)
}
