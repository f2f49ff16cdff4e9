package test

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

const operatorsWord = "--no-machine-was-restored"

func TestAWaitAfterRebootsIsExplainedEverywhereAndEndsByResume(t *testing.T) {
	const why = "waiting for replicas 4, 5"
	load := startCluster(t).startLoad()
	nodes, api := load.Nodes(), load.api()
	if said := load.command("", "resume", operatorsWord).done(); !strings.Contains(said, "nothing is waiting") {
		t.Errorf("with a leader, resume says %q", said)
	}

	must(t, load.PowerOff())
	load.start(nodes[:2]...)
	load.command("", "resume", operatorsWord).fails(3, "no majority", "replicas 3, 4, 5")
	load.start(nodes[2])
	load.stalls()

	load.notices(nodes[0], notice.Waiting)
	if said := load.command("", "status").done(); !strings.Contains(said, why) || !strings.Contains(said, "tideline resume") {
		t.Errorf("status says:\n%s", said)
	}
	var status struct{ Waiting client.Wait }
	must(t, json.Unmarshal([]byte(load.command("", "status", "--json").done()), &status))
	if w := status.Waiting; w.Cause != "voter_away" || !slices.Equal(w.For, []int{4, 5}) || !w.Resumable {
		t.Errorf("status --json says %+v", w)
	}
	api.call(nodes[0], "GET /readyz", "").is(503, why, "empty replica", "tideline resume")
	api.call(nodes[0], "GET /v1/status", "").is(200, "voter_away")
	api.call(nodes[0], "GET /metrics", "").is(200, `tideline_waiting{cause="voter_away"} 1`, "tideline_absent_voters 2\n")
	api.call(nodes[0], "POST /v1/append/s?timeout=1s", "refused").is(503, why)
	load.command("refused\n", "append", "--stream", "s", "--timeout", "1s").fails(3, why)
	load.command("", "read", "--timeout", "1s").fails(3, why)
	_, err := load.client(client.Config{Timeout: time.Second}).LastSequence(t.Context(), "anyone")
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), why) {
		t.Errorf("the Go client says %v", err)
	}

	load.command("", "resume").fails(3, "can lose acknowledged entries", operatorsWord)
	if said := load.command("", "resume", operatorsWord).done(); !strings.Contains(said, "resumed with replicas 1, 2, 3") {
		t.Errorf("resume says %q", said)
	}
	load.resumes()
	until(t, nodes[0], "the resume is on record", func(s *wire.Status) bool { return s.Unconfirmed > 0 })
	load.start(nodes[3:]...)
	load.whole(nodes...)
	load.audit()
}

func TestAResumeOnOneDeviceNeedsTheWordForThatDevice(t *testing.T) {
	const deviceWord = "--no-device-was-restored"
	load := startCluster(t, func(settings *config.Config) { settings.OneDevice = true }).startLoad()
	nodes := load.Nodes()
	must(t, load.PowerOff())
	load.start(nodes[:3]...)
	for _, node := range nodes[:3] {
		until(t, node, "it waits", func(s *wire.Status) bool { return s.Wait.Cause.Resumable() && len(s.Wait.Runs) == 3 })
	}
	load.command("", "resume", operatorsWord).fails(3, "[1 2 3]", deviceWord)
	load.stalls()
	load.command("", "resume", operatorsWord, deviceWord).done()
	load.resumes()
	load.start(nodes[3:]...)
	load.whole(nodes...)
	load.audit()
}
