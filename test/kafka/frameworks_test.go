//go:build clients

package kafka

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

var stockTimers = flag.Bool("stock-timers", false, "leave Streams' and Connect's timers as they are shipped, which takes minutes")

// quickly is settings that only shorten waits.
func quickly(settings ...string) []string {
	if *stockTimers {
		return nil
	}
	return settings
}

// site is where a framework runs: Tideline, or with no Cluster, Apache Kafka.
type site struct {
	*cluster
	dir   string
	ports int // The last that was used.
}

func newSite(c *cluster) *site {
	const patience = 12 * time.Minute
	ports := localtest.Get(local.ReservePorts())(c.t)
	c.t.Cleanup(ports.Release)
	if *stockTimers || c.ctx == nil {
		ctx, cancel := context.WithTimeout(c.t.Context(), patience)
		c.t.Cleanup(cancel)
		c.ctx = ctx
	}
	return &site{cluster: c, dir: c.t.TempDir(), ports: ports.First}
}

func (s *site) nextAddress() string {
	s.ports++
	return fmt.Sprint("127.0.0.1:", s.ports)
}

func (s *site) bootstrap() string { return strings.Join(s.brokers, ",") }

func (s *site) writeFile(name string, lines ...string) string {
	path := filepath.Join(s.dir, name)
	localtest.Must(s.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o755))
	return path
}

// launch starts a program, and returns what kills it. A test that fails shows the end of its output.
func (s *site) launch(words ...string) (kill func()) {
	log := localtest.Get(os.CreateTemp(s.dir, "log"))(s.t)
	command := exec.Command(words[0], words[1:]...)
	command.Stdout, command.Stderr = log, log
	localtest.Must(s.t, command.Start())
	kill = sync.OnceFunc(func() {
		command.Process.Kill()
		command.Wait()
		log.Close()
	})
	s.t.Cleanup(func() {
		if kill(); s.t.Failed() {
			output, _ := os.ReadFile(log.Name())
			s.t.Logf("%s:\n%s", words, output[max(0, len(output)-3000):])
		}
	})
	return kill
}

// await is eventually, for a condition that is dear to check.
func (s *site) await(what string, holds func() bool) {
	s.t.Helper()
	s.eventually(what, func() bool {
		time.Sleep(200 * time.Millisecond)
		return holds()
	})
}

func (s *site) killLeader() {
	if s.Cluster != nil {
		leader := s.leader()
		leader.Kill()
		localtest.Must(s.t, leader.Start())
	}
}

// followerOf reads a topic's committed records from its start.
func (s *site) followerOf(topic string) (soFar func() []*kgo.Record) {
	consumer := localtest.Get(kgo.NewClient(append(franzTiming[:len(franzTiming):len(franzTiming)], kgo.SeedBrokers(s.brokers...),
		kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.MetadataMaxAge(time.Second))...))(s.t)
	s.t.Cleanup(consumer.Close)
	var records []*kgo.Record
	return func() []*kgo.Record {
		ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		defer cancel()
		for ctx.Err() == nil {
			records = append(records, consumer.PollFetches(ctx).Records()...)
		}
		return records
	}
}

// The archive is bounded, and has given up the segments that the changelog was written to.
func TestClientStreamsRestoresOnAnotherWorker(t *testing.T) {
	countWindows(newSite(startCluster(t, func(settings *config.Config) { settings.RetainMB, settings.ArchiveRetainMB = 4, 16 })))
}

// turnOver appends until the archive's retention has deleted all of the log so far.
func (s *site) turnOver() {
	status := func() *wire.Status { return localtest.Get(s.leader().Status(s.ctx))(s.t) }
	if s.Cluster == nil || s.Nodes()[0].Config.ArchiveRetainMB == 0 {
		return
	}
	for end := status().Commit.Segment(); status().Archive.Deleted <= end; time.Sleep(20 * time.Millisecond) {
		localtest.Get(s.native.Append(s.ctx, client.Record{Stream: "a/filler", Value: make([]byte, 512<<10)}))(s.t)
	}
}

func countWindows(s *site) {
	const changelog = "counter-minutes-changelog"
	s.createTopic("clicks", 2)
	s.createTopic("counts", 2)
	worker := func() (kill func()) {
		return s.launch(append(java("clients/java/WindowedCount.java", "application.id=counter", "bootstrap.servers="+s.bootstrap(),
			"state.dir="+s.t.TempDir(), "processing.guarantee=exactly_once_v2"), quickly("session.timeout.ms=6000", "topic.segment.ms=1000")...)...)
	}
	producer, counts, want := s.franz(), s.followerOf("counts"), map[string]string{}
	clicks, firstMinute := map[string]int{}, time.Now().Add(-10*time.Minute).Truncate(time.Minute)
	click := func() {
		var records []*kgo.Record
		for i := range 500 {
			record := &kgo.Record{Topic: "clicks", Key: fmt.Append(nil, "page-", i%17), Value: []byte("x")}
			record.Timestamp = firstMinute.Add(time.Duration(i%5) * time.Minute)
			window := fmt.Sprintf("%s@%d", record.Key, record.Timestamp.UnixMilli())
			clicks[window]++
			records, want[window] = append(records, record), fmt.Sprint(clicks[window])
		}
		localtest.Must(s.t, producer.ProduceSync(s.ctx, records...).FirstErr())
	}
	awaitCounts := func() {
		s.await("every window has its exact count", func() bool {
			latest := map[string]string{}
			for _, record := range counts() {
				latest[string(record.Key)] = string(record.Value)
			}
			return maps.Equal(latest, want)
		})
	}

	killFirst := worker()
	for range 4 {
		click()
		awaitCounts()
	}
	click()
	s.killLeader()
	awaitCounts()
	s.await("the changelog is compacted", func() bool { return s.Cluster == nil || s.partition(changelog, 0)[0].Offset > 0 })
	s.turnOver()
	click()
	killFirst()
	worker()
	click()
	s.killLeader()
	awaitCounts()
}

// connect is the workers of distributed Connect.
type connect struct {
	*site
	settings []string
	urls     []string
	kills    []func()
}

func (c *connect) addWorker() {
	url := "http://" + c.nextAddress()
	settings := append([]string{
		"bootstrap.servers=" + c.bootstrap(), "group.id=connect", "listeners=" + url, "plugin.discovery=service_load",
		"config.storage.topic=connect-configs", "offset.storage.topic=connect-offsets", "status.storage.topic=connect-status",
	}, c.settings...)
	for _, topic := range []string{"config", "offset", "status"} {
		settings = append(settings, fmt.Sprint(topic, ".storage.replication.factor=", min(3, len(c.brokers))))
	}
	settings = append(settings, quickly("offset.flush.interval.ms=500", "scheduled.rebalance.max.delay.ms=0")...)
	kill := c.launch(java("org.apache.kafka.connect.cli.ConnectDistributed", c.writeFile(fmt.Sprint("worker-", len(c.urls)), settings...))...)
	c.urls, c.kills = append(c.urls, url), append(c.kills, kill)
}

// call returns the body of a success, from any worker.
func (c *connect) call(method, path, body string) string {
	for _, url := range c.urls {
		request := localtest.Get(http.NewRequestWithContext(c.ctx, method, url+path, strings.NewReader(body)))(c.t)
		request.Header.Set("Content-Type", "application/json")
		if response, err := http.DefaultClient.Do(request); err == nil {
			answer, _ := io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode < http.StatusMultipleChoices {
				return string(answer)
			}
		}
	}
	return ""
}

func (c *connect) create(name string, settings map[string]string) {
	body := string(localtest.Get(json.Marshal(settings))(c.t))
	c.await("Connect has "+name, func() bool { return c.call("PUT", "/connectors/"+name+"/config", body) != "" })
}

func (c *connect) killWorkerOf(name string) {
	c.await("a worker runs "+name, func() bool {
		var status struct {
			Tasks []struct {
				Worker string `json:"worker_id"`
			}
		}
		_ = json.Unmarshal([]byte(c.call("GET", "/connectors/"+name+"/status", "")), &status) // It is asked again.
		for i, url := range c.urls {
			if len(status.Tasks) > 0 && url == "http://"+status.Tasks[0].Worker {
				c.kills[i]()
				return true
			}
		}
		return false
	})
}

func TestClientConnectMovesATaskToAnotherWorker(t *testing.T) { copyFile(newSite(startCluster(t))) }

func copyFile(s *site) {
	const converter, lines = ".converter=org.apache.kafka.connect.storage.StringConverter", 1000
	workers := &connect{site: s, settings: []string{"key" + converter, "value" + converter}}
	workers.addWorker()
	workers.addWorker()
	input, output := localtest.Get(os.Create(filepath.Join(s.dir, "in")))(s.t), filepath.Join(s.dir, "out")
	defer input.Close()
	written, size, copies := 0, 0, map[string]int{}
	write := func() {
		for range lines {
			size += localtest.Get(fmt.Fprintln(input, written))(s.t)
			written++
		}
	}
	awaitCopy := func() {
		s.await("the sink has every line", func() bool {
			clear(copies)
			text, _ := os.ReadFile(output)
			for line := range strings.Lines(string(text)) {
				copies[line]++
			}
			for i := range written {
				if copies[fmt.Sprintln(i)] == 0 {
					return false
				}
			}
			return true
		})
	}
	write()
	workers.create("source", map[string]string{"connector.class": "FileStreamSource", "file": input.Name(), "topic": "lines"})
	workers.create("sink", map[string]string{"connector.class": "FileStreamSink", "file": output, "topics": "lines"})
	awaitCopy()
	s.await("the source's offset is saved", func() bool {
		return strings.Contains(workers.call("GET", "/connectors/source/offsets", ""), fmt.Sprintf(`"position":%d}`, size))
	})
	write()
	s.killLeader()
	workers.killWorkerOf("source")
	write()
	awaitCopy()

	// Connect may repeat what it had not saved an offset for, and nothing else.
	sent, seen := s.followerOf("lines"), map[string]int{}
	s.await("the topic has been read", func() bool { return len(sent()) >= written })
	for _, record := range sent() {
		seen[string(record.Value)]++
	}
	for i := range lines {
		if count := seen[fmt.Sprint(i)]; count != 1 {
			s.t.Fatalf("line %d was sent %d times", i, count)
		}
	}
}
