//go:build clients

package kafka

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tideline/internal/tools/local/localtest"
)

func (c *cluster) length(stream string) int {
	return int(localtest.Get(c.native.End(c.ctx, stream))(c.t).Offsets[0])
}

// restartLeaderWhenBusy waits until a stream has grown.
func (c *cluster) restartLeaderWhenBusy(stream string, finalLength int) {
	before := c.length(stream)
	c.eventually(stream+" grows", func() bool { return c.length(stream) >= min(before+1, finalLength) })
	leader := c.leader()
	leader.Kill()
	localtest.Must(c.t, leader.Start())
}

// inBackground returns what waits for the program to succeed.
func (c *cluster) inBackground(words []string) (wait func()) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if out, err := execute(c.ctx, nil, words...); err != nil {
			c.t.Errorf("%v\n%s", err, out)
		}
	}()
	wait = func() { <-ended }
	c.t.Cleanup(wait)
	return wait
}

func TestClientFlinkDiesBetweenACheckpointAndItsCommit(t *testing.T) {
	const count = 10_000
	c, folder := startCluster(t), t.TempDir()
	c.createTopic("out", 1)
	path := folder + ":" + installed("flink") + "/*"
	localtest.Get(execute(c.ctx, nil, "javac", "-cp", path, "-d", folder, "clients/flink/Job.java"))(t)
	job := java("-cp", path, "Job", strings.Join(c.brokers, ","), strconv.Itoa(count), folder)

	var checkpoint string
	var covered int
	localtest.Get(fmt.Sscan(localtest.Get(execute(c.ctx, nil, job...))(t), &checkpoint, &covered))(t)
	t.Logf("the checkpoint covers %d records, of which the log has %d", covered, c.length("out"))
	if c.length("out") >= covered {
		t.Fatal("the job should have died before its commit")
	}
	c.restartLeaderWhenBusy("out", 0)
	wait := c.inBackground(append(job, checkpoint))
	c.restartLeaderWhenBusy("out", count)
	c.restartLeaderWhenBusy("out", count)
	wait()

	entries := c.entries("out")
	for number, entry := range entries {
		if got := strings.TrimSpace(string(entry.Value)); got != strconv.Itoa(number) {
			t.Fatalf("offset %d has number %s", number, got)
		}
	}
	if len(entries) != count {
		t.Errorf("the log has %d records", len(entries))
	}
}

func TestClientStreamsSmokeTestIsExactlyOnce(t *testing.T) {
	const count = 5000
	c := startCluster(t)
	path, brokers := installed("smoke")+"/*", strings.Join(c.brokers, ",")
	driver := java("-cp", path, "clients/smoke/Driver.java")
	for topic := range strings.FieldsSeq(localtest.Get(execute(c.ctx, nil, driver...))(t)) {
		c.createTopic(topic, 3)
	}
	start := func() *exec.Cmd {
		folder := t.TempDir()
		settings := filepath.Join(folder, "streams.properties")
		localtest.Must(t, os.WriteFile(settings, fmt.Appendf(nil, "bootstrap.servers=%s\nstate.dir=%s\nprocessing.guarantee=exactly_once_v2\n"+
			"session.timeout.ms=6000\nheartbeat.interval.ms=500\n", brokers, folder), 0o600))
		words := java("-cp", path, "-Djava.io.tmpdir="+folder, "org.apache.kafka.streams.tests.StreamsSmokeTest", settings, "process")
		instance := exec.CommandContext(t.Context(), words[0], words[1:]...)
		instance.Stderr = t.Output()
		localtest.Must(t, instance.Start())
		t.Cleanup(func() { instance.Wait() })
		return instance
	}
	victim := start()
	start()
	wait := c.inBackground(append(driver, brokers))
	c.restartLeaderWhenBusy("echo", count)
	localtest.Must(t, victim.Process.Kill())
	c.restartLeaderWhenBusy("echo", count)
	wait()
}

// franz-go's TestTxnEtl passes records down a chain of three groups, whose workers leave and are replaced as it goes.
func TestClientFranzGosTxnEtlPassesWhileLeadersAreKilled(t *testing.T) {
	const records = 50_000
	c := startCluster(t)
	wait := c.inBackground([]string{
		"env", "-C", installed("franz-go/source"), "KGO_SEEDS=" + strings.Join(c.brokers, ","), "KGO_LOG_LEVEL=none",
		"KGO_TEST_RECORDS=" + strconv.Itoa(records), installed("franz-go/kgo.test"), "-test.run=^TestTxnEtl$",
	})
	// Each of its six cases writes every record three times.
	for copies := 2; copies < 3*6; copies += 4 {
		for !t.Failed() && int(localtest.Get(c.native.End(c.ctx))(t).Index) < copies*records {
			time.Sleep(20 * time.Millisecond)
		}
		leader := c.leader()
		leader.Kill()
		localtest.Must(t, leader.Start())
	}
	wait()
}
