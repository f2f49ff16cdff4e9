//go:build clients

// The tag tests clients in other languages. It is off so that `go test ./...` needs only Go. `make clients` and `make test`
// set it. See journal/decisions/testing/the-whole-check.md.

package kafka

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tideline/internal/tools/local/localtest"
)

// installed is a path in the folder that clients/install fills.
func installed(name string) string {
	path, _ := filepath.Abs(filepath.Join("../../.clients", name))
	return path
}

func java(arguments ...string) []string {
	return append([]string{"java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
		"-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", installed("java") + "/*"}, arguments...)
}

func execute(ctx context.Context, input io.Reader, words ...string) (string, error) {
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Env = append(os.Environ(), "PYTHONPATH="+installed("python"), "NODE_PATH="+installed("node/node_modules"))
	var out, complaints strings.Builder
	command.Stdin, command.Stdout, command.Stderr = input, &out, &complaints
	if err := command.Run(); err != nil {
		return out.String(), fmt.Errorf("%s: %w\n%s", strings.Join(words, " "), err, complaints.String())
	}
	return out.String(), nil
}

// program is a client in another process. Its command lines have BROKERS, TOPIC and COUNT filled in, and NAME,
// which is a producer's client ID or a consumer's group.
type program struct {
	command              []string
	producing, consuming string
}

func example(command ...string) program {
	return program{command, "produce BROKERS TOPIC NAME", "consume BROKERS TOPIC NAME COUNT"}
}

func (p program) words(line string, brokers []string, topic, name string, count int) []string {
	blanks := strings.NewReplacer("BROKERS", strings.Join(brokers, ","), "TOPIC", topic, "NAME", name, "COUNT", strconv.Itoa(count))
	return slices.Concat(p.command, strings.Fields(blanks.Replace(line)))
}

func (p program) produce(ctx context.Context, brokers []string, id, topic string, lines io.Reader) error {
	_, err := execute(ctx, lines, p.words(p.producing, brokers, topic, id, 0)...)
	return err
}

func (p program) produceWithDefaults(ctx context.Context, brokers []string, topic string, lines io.Reader) error {
	_, err := execute(ctx, lines, p.words("produce-with-defaults BROKERS TOPIC", brokers, topic, "", 0)...)
	return err
}

func (p program) consume(ctx context.Context, brokers []string, topic, group string, count int) ([]string, error) {
	out, err := execute(ctx, nil, p.words(p.consuming, brokers, topic, group, count)...)
	return strings.Fields(out), err
}

func TestClientJava(t *testing.T)    { trial(t, example(java("clients/java/Example.java")...)) }
func TestClientPython(t *testing.T)  { trial(t, example("python3", "clients/python/example.py")) }
func TestClientKafkaJS(t *testing.T) { trial(t, example("node", "clients/node/example.js")) }

func TestClientKcat(t *testing.T) {
	trial(t, program{
		[]string{"kcat"},
		"-b BROKERS -P -E -t TOPIC -X client.id=NAME -z gzip -X enable.idempotence=true -X socket.timeout.ms=1000 -X api.version.request.timeout.ms=1000 " +
			"-X socket.connection.setup.timeout.ms=1000 -X topic.metadata.refresh.interval.ms=1000 -X metadata.max.age.ms=900000",
		"-b BROKERS -G NAME -c COUNT -X auto.offset.reset=earliest TOPIC",
	})
}

func TestClientKafkasOwnTools(t *testing.T) {
	c := startCluster(t)
	tool := func(class, input, arguments string, wanted ...string) string {
		t.Helper()
		line := "org.apache.kafka.tools." + class + " --bootstrap-server " + c.brokers[0] + " " + arguments
		out := localtest.Get(execute(c.ctx, strings.NewReader(input), java(strings.Fields(line)...)...))(t)
		for _, pattern := range wanted {
			if !regexp.MustCompile(pattern).MatchString(out) {
				t.Fatalf("%s should print %q, but printed:\n%s", line, pattern, out)
			}
		}
		return out
	}
	const topics, groups = "TopicCommand", "consumer.group.ConsumerGroupCommand"
	tool(topics, "", "--create --topic orders --partitions 2 --replication-factor 3", "Created topic orders")
	tool(topics, "", "--alter --topic orders --partitions 3")
	tool(topics, "", "--describe --topic orders", "PartitionCount: 3", `Partition: 2\s+Leader: \d\s+Replicas: (\d,){4}\d`)
	tool("ConsoleProducer", "a\nb\nc\n", "--topic orders")
	tool(
		"consumer.ConsoleConsumer",
		"",
		"--topic orders --group billing --from-beginning --max-messages 3",
		"a\n",
		"b\n",
		"c\n",
	)
	tool(
		"ProducerPerformance",
		"",
		"--topic orders --num-records 20000 --record-size 100 --throughput -1",
		"20000 records sent",
	)
	tool("ConsumerPerformance", "", "--topic orders --group speed --num-records 20003 --timeout 120000", ", 20003, ")
	tool("consumer.ConsoleConsumer", "", "--topic orders --group modern --from-beginning --max-messages 3 --command-property group.protocol=consumer")
	tool(groups, "", "--list --type consumer", `modern\s+Consumer`)
	tool(groups, "", "--describe --group modern --state", `uniform\s+Empty`)
	tool(groups, "", "--list", "billing", "speed")
	tool(groups, "", "--group billing --topic orders --reset-offsets --to-earliest --execute", `billing\s+orders\s+2\s+0`)
	tool(groups, "", "--describe --group billing", `billing\s+orders\s+2\s+0\s+\d+`)
	tool(groups, "", "--delete --group billing", "was successful")
	tool(topics, "", "--delete --topic orders")
	if out := tool(topics, "", "--list"); out != "\n" {
		t.Fatalf("after the deletion the topics are %q", out)
	}
}

// TestClientFranzGosOwnSuite runs all of it but the tests that need what Tideline does not have. Those of share groups
// skip themselves.
func TestClientFranzGosOwnSuite(t *testing.T) {
	c := startCluster(t)
	leftOut := []string{
		"TestConsumeRegex",                           // A topic named __consumer_offsets.
		"Test848RegexBrokerResolves",                 // The same.
		"TestIssueFetchLargerThanBrokerMaxReadBytes", // A record of 5 MiB.
	}
	out, err := execute(c.ctx, nil, "env", "-C", installed("franz-go/source"),
		"KGO_SEEDS="+strings.Join(c.brokers, ","), "KGO_TEST_RECORDS=50000", "KGO_LOG_LEVEL=none",
		installed("franz-go/kgo.test"), "-test.v", "-test.parallel=8", "-test.skip=^("+strings.Join(leftOut, "|")+")$")
	passed := strings.Count(out, "\n--- PASS")
	t.Logf("%d passed, and %d skipped themselves", passed, strings.Count(out, "\n--- SKIP"))
	if err != nil || passed < 150 {
		t.Fatalf("%v\n%s", err, out)
	}
}
