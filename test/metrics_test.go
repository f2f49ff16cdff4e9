package test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
)

func TestMetricsFollowTheConventionsAndTheDocuments(t *testing.T) {
	c := startCluster(t)
	a, leader := c.api(), c.leader()
	a.call(leader, "POST /v1/append/s?lines=true&"+slowly, "1\n2\n3").is(200)
	a.call(leader, "POST /v1/append/s?if_next_offset=0&"+slowly, "").is(412)
	metrics := a.call(leader, "GET /metrics", "").is(200,
		"tideline_entries 3\n", "tideline_voters 5\n", `tideline_standing{standing="proven"} 1`,
		`tideline_http_requests_total{code="412",route="POST /v1/append/{stream}"} 1`).body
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
	for _, used := range regexp.MustCompile(`tideline_\w+(\{\w+="[\w.-]+"\})?`).FindAllString(read("../deploy/alerts.yml"), -1) {
		if !strings.Contains(metrics, "\n"+used) {
			t.Errorf("an alert rests on %s, which no replica serves", used)
		}
	}
}
