package kafka

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/check/audit"
	"tideline/internal/check/knownbug"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestDefaultFranzGoLeavesAFrozenReplica(t *testing.T) {
	startCluster(t).silenceEach(franz{}, freezing)
}

func TestDefaultFranzGoOutlastsAFreezeJustAfterARefresh(t *testing.T) {
	startCluster(t).silenceOwnBroker(freezing)
}

// Each consumer has just asked for metadata because of the first fault, and by default will not do so again for 5 s.
func TestDefaultFranzGoConsumersOutlastANewLeadersFreeze(t *testing.T) {
	c := startCluster(t)
	bug := knownbug.Sometimes(t, "H8b")
	c.createTopic("t", 1)
	producer := c.franz(kgo.DefaultProduceTopic("t"))
	var consumers []*kgo.Client
	for group := range 10 {
		consumer := localtest.Get(kgo.NewClient(kgo.SeedBrokers(c.brokers...), kgo.ConsumeTopics("t"), kgo.ConsumerGroup(fmt.Sprint(group))))(t)
		defer consumer.Close()
		consumers = append(consumers, consumer)
	}
	deliver := func() {
		localtest.Must(t, producer.ProduceSync(c.ctx, new(kgo.Record)).FirstErr())
		for _, consumer := range consumers {
			c.poll(consumer, 1)
		}
	}
	deliver()
	c.leader().Kill()
	frozen := c.leader()
	localtest.Must(t, frozen.Pause())
	defer frozen.Kill()
	began := time.Now()
	if deliver(); time.Since(began) > audit.ResumeWithin {
		bug.Errorf("the last consumer resumed after %v", time.Since(began))
	}
	if time.Since(began) > longestDefaultPause {
		t.Errorf("that is over %v, and worse than the known bug", longestDefaultPause)
	}
}

// requireReset waits for the end of a connection, and requires that it was a reset.
func requireReset(t *testing.T, which string, connection net.Conn) {
	t.Helper()
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("%s ended with %v", which, err)
	}
}

func TestTheWatchdogResetsOldConnectionsAndForwardsNewOnesUntilTheThaw(t *testing.T) {
	c := startCluster(t)
	node := c.follower()
	old := c.dial(node)
	if old.ask(new(kmsg.ApiVersionsRequest)) == nil {
		t.Fatal("a healthy replica hung up")
	}
	localtest.Must(t, node.Pause())
	requireReset(t, "an old connection", old)
	var forwarded line
	c.eventually("another replica answers in its place", func() bool {
		forwarded = c.dial(node)
		request := new(kmsg.ApiVersionsRequest)
		_, err := forwarded.Write(encode(request))
		return err == nil && forwarded.receive(request) != nil
	})
	localtest.Must(t, node.Resume())
	requireReset(t, "a forwarded connection", forwarded)
	c.eventually("the replica serves again", func() bool {
		kafka := c.franz()
		defer kafka.Close()
		_, err := kafka.Broker(int(node.ID())).Request(c.ctx, kmsg.NewPtrMetadataRequest())
		return err == nil
	})
}

func TestWatchdogsDoNotForwardToEachOther(t *testing.T) {
	c := startCluster(t)
	var old []line
	for _, node := range c.Nodes() {
		connection := c.dial(node)
		// An answer shows that the replica has accepted the connection, and has given its watchdog a copy.
		if connection.ask(new(kmsg.ApiVersionsRequest)) == nil {
			t.Fatal("a healthy replica hung up")
		}
		old = append(old, connection)
	}
	for _, node := range c.Nodes() {
		localtest.Must(t, node.Pause())
	}
	for _, connection := range old {
		requireReset(t, "an old connection", connection)
	}
	requireReset(t, "a new connection", c.dial(c.Node(1)))
}

func TestAFrozenReplicaStaysInTheListOfBrokersForAWhile(t *testing.T) {
	c := startCluster(t)
	c.createTopic("t", 1)
	leader, frozen := c.leader(), c.follower()
	localtest.Must(t, frozen.Pause())
	withTopic := &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}}
	c.eventually("only an answer that names the partitions' leaders leaves it out", func() bool {
		l := c.dial(leader)
		told, answered := l.ask(withTopic).(*kmsg.MetadataResponse)
		return answered && len(told.Brokers) == 4 && l.brokerCount() == 5
	})
	c.eventually("every answer leaves it out", func() bool { return c.dial(leader).brokerCount() == 4 })
}

func TestDefaultFranzGoOutlastsADeathJustAfterARefresh(t *testing.T) {
	if c := startCluster(t); !c.resumesAfter(c.killBesideSlowDisks) {
		t.Errorf("the producer did not resume within %v", audit.ResumeWithin)
	}
}

// The watchdog would keep the port for longer than a replica that is starting waits for it.
func TestAKilledReplicaGetsItsPortBackFromItsWatchdog(t *testing.T) {
	c := startCluster(t)
	node := c.follower()
	old := c.dial(node)
	if old.ask(new(kmsg.ApiVersionsRequest)) == nil {
		t.Fatal("a healthy replica hung up")
	}
	node.Kill()
	requireReset(t, "an old connection", old)
	localtest.Must(t, node.Start())
}

// watchdogOf finds a running replica's only child.
func watchdogOf(t *testing.T, node *local.Node) *os.Process {
	replica := strings.TrimSpace(string(localtest.Get(os.ReadFile(node.Config.PIDFile))(t)))
	for _, path := range localtest.Get(filepath.Glob("/proc/[0-9]*/status"))(t) {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%s\n", replica)) {
			pid := localtest.Get(strconv.Atoi(filepath.Base(filepath.Dir(path))))(t)
			return localtest.Get(os.FindProcess(pid))(t)
		}
	}
	t.Fatalf("%v has no watchdog", node)
	return nil
}

// When a replica dies, systemd sends SIGTERM to what is left of its unit, and starts it again only once that has ended.
func TestAWatchdogThatIsToldToStopDoesNotHoldUpARestart(t *testing.T) {
	const limit = 6 * time.Second // Left alone, it stays for 8.
	c := startCluster(t)
	node := c.follower()
	old := c.dial(node)
	if old.ask(new(kmsg.ApiVersionsRequest)) == nil {
		t.Fatal("a healthy replica hung up")
	}
	watchdog := watchdogOf(t, node)
	node.Kill()
	requireReset(t, "an old connection", old)
	told := time.Now()
	watchdog.Signal(syscall.SIGTERM) // It may have gone already, if the others were too slow to answer it.
	c.eventually("the port is closed", func() bool {
		connection, err := net.Dial("tcp", node.Config.Kafka)
		if err == nil {
			connection.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	})
	if took := time.Since(told); took > limit {
		t.Errorf("the watchdog stayed for %v after SIGTERM", took)
	}
}

// New producers go to the leader, and will not ask for metadata again for 5 s. The slow disks add a commit's time to that.
func TestDefaultFranzGoOutlastsAnOrderlyStopJustAfterARefresh(t *testing.T) {
	c := startCluster(t)
	stopped := c.leader()
	watchdog := watchdogOf(t, stopped)
	producers := c.startProducers(3, func() []kgo.Opt { return nil })
	localtest.Must(t, watchdog.Signal(syscall.SIGTERM)) // As systemd does.
	localtest.Must(t, stopped.Stop())
	for _, node := range c.Nodes() {
		if node != stopped {
			localtest.Must(t, node.SlowDisk(200*time.Millisecond))
		}
	}
	c.awaitProducers(producers)
	if pause, log := producers.worst(); pause > audit.ResumeWithin {
		t.Errorf("a producer paused for %v:\n%s", pause, log)
	}
}
