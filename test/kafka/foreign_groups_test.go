//go:build clients

package kafka

import (
	"strings"
	"testing"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func TestClientPythonIsAStaticMemberWithTheConsumerProtocol(t *testing.T) {
	c := startCluster(t)
	for _, value := range []string{"before", "after"} {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: "in-a", Value: []byte(value)}))(t)
		got := localtest.Get(execute(c.ctx, nil, "python3", "clients/python/reconciled.py", strings.Join(c.brokers, ","), "^in-.*", "1"))(t)
		if got != value+"\n" {
			t.Fatalf("it read %q, and not %q", got, value)
		}
		c.leader().Kill()
	}
}

func TestClientPythonAdminsTakeTurnsWithOneTopic(t *testing.T) {
	c := startCluster(t)
	got := localtest.Get(execute(c.ctx, nil, "python3", "clients/python/administer.py", strings.Join(c.brokers, ","), "2", "6"))(t)
	if got != strings.Repeat("round\n", 6) {
		t.Fatalf("it printed:\n%s", got)
	}
}

func TestClientJavaIsToldThatThereAreNoShareGroups(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	out, err := execute(c.ctx, nil, java("-Dorg.slf4j.simpleLogger.logFile=System.out", "org.apache.kafka.tools.consumer.ConsoleShareConsumer",
		"--bootstrap-server", c.brokers[0], "--topic", "t", "--timeout-ms", "15000")...)
	if !strings.Contains(out, "The cluster does not support the share group protocol") {
		t.Errorf("it ended with %v:\n%s", err, out)
	}
}
