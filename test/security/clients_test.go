//go:build clients

// The tag tests the logins of clients in other languages. It is off so that `go test ./...` needs only Go. `make clients` and
// `make test` set it. See journal/decisions/testing/the-whole-check.md.

package security

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tideline/internal/server/security"
	"tideline/internal/tools/local/localtest"
)

// SASL is where Kafka's clients differ most from the standard, so each logs in here by every mechanism.
func TestClientsOfOtherLanguagesLogIn(t *testing.T) {
	c := startCluster(t)
	installed, broker := localtest.Get(filepath.Abs("../../.clients"))(t), c.Node(1).Config.Kafka
	authority, password := filepath.Join(c.dir, security.AuthorityFile), c.passwords["alice"]
	execute := func(input string, words ...string) string {
		command := exec.CommandContext(patient(t), words[0], words[1:]...)
		command.Env = append(os.Environ(), "PYTHONPATH="+installed+"/python", "NODE_PATH="+installed+"/node/node_modules")
		command.Stdin = strings.NewReader(input)
		out, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", words[0], err, out)
		}
		return string(out)
	}
	for mechanism, module := range map[string]string{
		"PLAIN": "plain.Plain", "SCRAM-SHA-256": "scram.Scram", "SCRAM-SHA-512": "scram.Scram",
	} {
		topic, path := "a."+mechanism, filepath.Join(t.TempDir(), "client.properties")
		common := "security.protocol=SASL_SSL\nsasl.mechanism=" + mechanism + "\n"
		localtest.Must(t, os.WriteFile(path, fmt.Appendf(nil, "%sssl.ca.location=%s\nsasl.username=alice\nsasl.password=%s\n",
			common, authority, password), 0o600))
		execute("kcat\n", "kcat", "-F", path, "-b", broker, "-P", "-t", topic, "-X", "enable.idempotence=true")
		execute(pythonProducer, "python3", "-", broker, authority, mechanism, password, topic)
		execute(nodeProducer, "node", "-", broker, authority, mechanism, password, topic)

		localtest.Must(t, os.WriteFile(path, fmt.Appendf(nil, "%sssl.truststore.type=PEM\nssl.truststore.location=%s\n"+
			`sasl.jaas.config=org.apache.kafka.common.security.%sLoginModule required username="alice" password="%s";`,
			common, authority, module, password), 0o600))
		read := execute("", "java", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", installed+"/java/*",
			"org.apache.kafka.tools.consumer.ConsoleConsumer", "--bootstrap-server", broker, "--command-config", path,
			"--topic", topic, "--group", topic, "--from-beginning", "--max-messages", "3")
		if !strings.Contains(read, "kcat\npython\nnode\n") {
			t.Errorf("with %s, Java read:\n%s", mechanism, read)
		}
	}
}

const pythonProducer = `
import sys, confluent_kafka
broker, authority, mechanism, password, topic = sys.argv[1:]
producer = confluent_kafka.Producer({"bootstrap.servers": broker, "security.protocol": "SASL_SSL",
    "ssl.ca.location": authority, "sasl.mechanism": mechanism, "sasl.username": "alice", "sasl.password": password})
producer.produce(topic, b"python")
sys.exit(producer.flush(100))`

const nodeProducer = `
const [broker, authority, mechanism, password, topic] = process.argv.slice(2)
const producer = new (require("kafkajs").Kafka)({brokers: [broker], ssl: {ca: require("fs").readFileSync(authority)},
  sasl: {mechanism, username: "alice", password}}).producer({idempotent: true})
producer.connect().then(() => producer.send({topic, messages: [{value: "node"}]})).then(() => producer.disconnect())`
