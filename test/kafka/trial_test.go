package kafka

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/tools/local/localtest"
)

// kafkaClient is a client library, set up as docs/kafka.md advises.
type kafkaClient interface {
	// produce sends each line as a record, with idempotence, and succeeds only if every one was acknowledged.
	produce(ctx context.Context, brokers []string, id, topic string, lines io.Reader) error
	// consume joins a group, returns the values of so many records, commits and leaves.
	consume(ctx context.Context, brokers []string, topic, group string, count int) ([]string, error)
}

const trialTopic = "numbers"

// trial is what every client must pass. It produces 0, 1, 2 and so on through a handover, a leader's death and a
// leader's silence, and each number must then be in the log once and in order. A group must read the same, and after
// leaving and coming back, only what is new.
//
// The producer must also get by without each replica's door in turn, the leader's among them.
func trial(t *testing.T, kafka kafkaClient) {
	c := startCluster(t)
	c.createTopic(trialTopic, 1)
	lines, feed := io.Pipe()
	defer lines.Close()
	stop, sent, produced := make(chan struct{}), make(chan int, 1), make(chan error, 1)
	go func() { sent <- writeNumbers(feed, stop) }()
	go func() { produced <- kafka.produce(c.ctx, c.brokers, "trial", trialTopic, lines) }()
	progress := func(after string) time.Duration {
		took := c.awaitProgress(after, produced)
		t.Logf("went on %v after %s", took.Round(time.Millisecond), after)
		return took
	}

	progress("the start")
	c.eventually("a successor takes over in time", func() bool { _, err := c.native.Handover(c.ctx, 0); return err == nil })
	progress("a handover")

	// With slow disks the leader always has batches in flight. They commit under the next, and are sent again.
	for _, node := range c.Nodes() {
		localtest.Must(t, node.SlowDisk(50*time.Millisecond))
	}
	progress("slowing the disks")
	killed := c.leader()
	killed.Kill()
	afterDeath := progress("the leader's death")
	localtest.Must(t, killed.Start())
	silent := c.leader()
	localtest.Must(t, silent.Isolate())
	afterSilence := progress("the leader's silence")
	localtest.Must(t, silent.Heal())
	if max(afterDeath, afterSilence) > audit.ResumeWithin {
		t.Errorf("the producer did not resume within %v", audit.ResumeWithin)
	}

	c.deafenEach(progress)

	close(stop)
	localtest.Must(t, <-produced)
	count := <-sent
	var values []string
	for _, entry := range c.entries(trialTopic) {
		values = append(values, string(entry.Value))
	}
	requireNumbers(t, "the log", values, 0, count)
	requireNumbers(t, "the group", localtest.Get(kafka.consume(c.ctx, c.brokers, trialTopic, "readers", count))(t), 0, count)
	const more = 3
	for number := range more {
		localtest.Get(c.native.Append(c.ctx, client.Record{Stream: trialTopic, Value: []byte(strconv.Itoa(count + number))}))(t)
	}
	requireNumbers(
		t,
		"the group, on returning,",
		localtest.Get(kafka.consume(c.ctx, c.brokers, trialTopic, "readers", more))(t),
		count,
		more,
	)
}

func (c *cluster) deafenEach(progress func(after string) time.Duration) {
	c.leader()
	for _, node := range c.Nodes() {
		localtest.Must(c.t, node.DeafenKafka(true))
		time.Sleep(300 * time.Millisecond) // For the batches that it had already taken in.
		if progress(fmt.Sprintf("the deafness of %v", node)) > audit.ResumeWithin-300*time.Millisecond {
			c.t.Errorf("the producer did not resume within %v", audit.ResumeWithin)
		}
		localtest.Must(c.t, node.DeafenKafka(false))
	}
}

func writeNumbers(feed io.WriteCloser, stop <-chan struct{}) (count int) {
	defer feed.Close()
	for {
		var text strings.Builder
		for range 20 {
			fmt.Fprintln(&text, count)
			count++
		}
		if _, err := io.WriteString(feed, text.String()); err != nil {
			return count
		}
		select {
		case <-stop:
			return count
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// awaitProgress waits for the trial's topic to grow twice, since the first time may be what was in flight before.
func (c *cluster) awaitProgress(after string, produced <-chan error) time.Duration {
	began := time.Now()
	end := func() uint64 {
		leader := localtest.Get(c.Leader(c.ctx))(c.t)
		status, err := leader.Status(c.ctx)
		if err != nil {
			return 0
		}
		return uint64(status.Entries)
	}
	last, rises := end(), 0
	c.eventually("the producer went on after "+after, func() bool {
		select {
		case err := <-produced:
			c.t.Fatalf("the producer stopped after %s: %v", after, err)
		default:
		}
		if now := end(); now > last {
			last, rises = now, rises+1
		}
		return rises >= 2
	})
	return time.Since(began)
}

func requireNumbers(t *testing.T, where string, values []string, first, count int) {
	t.Helper()
	want := make([]string, count)
	for i := range want {
		if want[i] = strconv.Itoa(first + i); i < len(values) && values[i] != want[i] {
			t.Fatalf("%s has %q where %s should be", where, values[i], want[i])
		}
	}
	if !slices.Equal(values, want) {
		t.Fatalf("%s has %d records, not %d", where, len(values), count)
	}
}
