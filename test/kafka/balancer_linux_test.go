//go:build clients

// The tag tests clients behind a real balancer. It is off so that `go test ./...` needs only Go. `make clients` and `make
// test` set it. See journal/decisions/testing/the-whole-check.md.

package kafka

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

var isolating = silencing{(*local.Node).Isolate, (*local.Node).Heal}

func TestClientDefaultsLeaveAFrozenReplica(t *testing.T) {
	t.Parallel()
	for name, producer := range examples() {
		t.Run(name, func(t *testing.T) { startCluster(t).silenceEach(producer, freezing) })
	}
}

// An isolated replica's process still runs, so its watchdog does nothing. To a client it is a dead host.
func TestClientDefaultsLeaveADeadHostBehindTheBalancer(t *testing.T) {
	t.Parallel()
	producers := examples()
	producers["franz-go"] = franz{}
	for name, producer := range producers {
		t.Run(name, func(t *testing.T) { startBehindBalancer(t).silenceEach(producer, isolating) })
	}
}

func TestClientFranzGoOutlastsADeadHostJustAfterARefresh(t *testing.T) {
	startBehindBalancer(t).silenceOwnBroker(isolating)
}

func TestClientFranzGoKeepsItsRecordsBehindTheBalancer(t *testing.T) {
	t.Parallel()
	for survivors, name := range []string{"all dead", "no majority"} {
		t.Run(name, func(t *testing.T) {
			c := startBehindBalancer(t)
			c.keepsRecordsWithout(c.Nodes()[survivors:])
		})
	}
}

func TestClientsOfOneSourceCannotFloodTheBalancer(t *testing.T) {
	const limit = 400
	front := startBehindBalancer(t).brokers[0]
	request := new(kmsg.RequestFormatter).AppendRequest(nil, kmsg.NewPtrApiVersionsRequest(), 1)
	isServed := func(source string) bool {
		connection, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}).Dial("tcp", front)
		if err != nil {
			return false
		}
		defer connection.Close()
		connection.SetDeadline(time.Now().Add(localtest.Patience))
		connection.Write(request)
		_, err = connection.Read(make([]byte, 1))
		return err == nil
	}
	served := 0
	for ; isServed("127.0.0.3"); served++ {
		if served > 10*limit {
			t.Fatal("one source has no limit")
		}
	}
	if served < limit || !isServed("127.0.0.4") {
		t.Errorf("one source was stopped after %d connections, and another is served: %v", served, isServed("127.0.0.4"))
	}
}

func examples() map[string]defaultProducer {
	return map[string]defaultProducer{
		"Java":       example(java("clients/java/Example.java")...),
		"librdkafka": example("python3", "clients/python/example.py"),
	}
}

// startBehindBalancer runs deploy/haproxy.cfg on 127.0.0.2, in front of replicas on 127.0.0.1.
func startBehindBalancer(t *testing.T) *cluster {
	front := strings.NewReplacer("127.0.0.1", "127.0.0.2").Replace
	c := startCluster(t, func(settings *config.Config) {
		settings.Bind = "127.0.0.1"
		settings.Kafka = front(settings.Kafka)
		for i := range settings.Members {
			settings.Members[i].Kafka = front(settings.Members[i].Kafka)
		}
	})
	text := string(localtest.Get(os.ReadFile("../../deploy/haproxy.cfg"))(t))
	text = strings.ReplaceAll(text, "check-ssl verify none", "")
	text = strings.ReplaceAll(text, "maxconn 8000", "maxconn 200") // Within any limit on open files.
	for i, node := range c.Nodes() {
		_, kafkaPort, _ := net.SplitHostPort(node.Config.Kafka)
		_, httpPort, _ := net.SplitHostPort(node.Config.HTTP)
		text = strings.NewReplacer(
			fmt.Sprintf("bind :%d", 9092+i), "bind "+node.Config.Kafka,
			fmt.Sprintf("replica-%d.example:%d port 7160", i+1, 9092+i), "127.0.0.1:"+kafkaPort+" port "+httpPort,
		).Replace(text)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	localtest.Must(t, os.WriteFile(path, []byte(text), 0o600))

	program, err := exec.LookPath("haproxy")
	if err != nil {
		program = "/usr/sbin/haproxy"
	}
	balancer := exec.Command(program, "-db", "-f", path)
	balancer.Stderr = t.Output()
	balancer.SysProcAttr = local.ChildAttributes()
	localtest.Must(t, balancer.Start())
	t.Cleanup(func() {
		balancer.Process.Kill()
		balancer.Wait()
	})
	c.eventually("the balancer listens", func() bool {
		connection, err := net.Dial("tcp", c.brokers[len(c.brokers)-1])
		return err == nil && connection.Close() == nil
	})
	return c
}
