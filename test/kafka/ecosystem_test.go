//go:build clients

// These need Apache Kafka's broker, Debezium, PostgreSQL and Spring, and take some minutes. `make ecosystem` runs them.

package kafka

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"tideline/client"
	"tideline/internal/tools/local/localtest"
)

func startApacheKafka(t *testing.T, more ...string) *site {
	s := newSite(&cluster{t: t})
	broker, controller := s.nextAddress(), s.nextAddress()
	settings := s.writeFile("kafka.properties", "process.roles=broker,controller", "node.id=1", "controller.quorum.voters=1@"+controller,
		"listeners=PLAINTEXT://"+broker+",CONTROLLER://"+controller, "controller.listener.names=CONTROLLER", "log.dirs="+s.dir+"/data",
		"offsets.topic.num.partitions=1", "offsets.topic.replication.factor=1", "transaction.state.log.replication.factor=1", "transaction.state.log.min.isr=1",
		strings.Join(more, "\n"))
	server := java("-cp", installed("broker")+"/*:"+installed("java")+"/*")
	s.run(slices.Concat(server, []string{"kafka.tools.StorageTool", "format", "-t", "AAAAAAAAAAAAAAAAAAAAAg", "-c", settings})...)
	s.launch(slices.Concat(server, []string{"kafka.Kafka", settings})...)
	s.brokers = []string{broker}
	probe := s.franz()
	s.await("Kafka answers", func() bool { return probe.Ping(s.ctx) == nil })
	admin := s.admin()
	s.await("Kafka has made its topic of offsets", func() bool {
		_, err := admin.FetchOffsets(s.ctx, "probe")
		return err == nil || errors.Is(err, kerr.GroupIDNotFound)
	})
	return s
}

func (s *site) run(words ...string) string { return localtest.Get(execute(s.ctx, nil, words...))(s.t) }

func TestEcosystemJobsGiveTheSameOnApacheKafka(t *testing.T) {
	t.Parallel()
	jobs := map[string]func(*site){"streams": countWindows, "connect": copyFile, "debezium": captureChanges, "registry": registerSchemas, "spring": runSpring}
	for name, job := range jobs {
		t.Run(name, func(t *testing.T) { job(startApacheKafka(t)) })
	}
}

// It takes a minute, which is the least that the cleaner waits for this reason.
func TestEcosystemAFewNewRecordsAreCompactedAfterTheLongestLag(t *testing.T) {
	const keys = 100
	s := newSite(startCluster(t))
	for topic, lag := range map[string]string{"prompt": "1000", "lazy": "3600000"} {
		localtest.Get(s.createWith(topic, -1, "cleanup.policy=compact", "segment.ms=1", "max.compaction.lag.ms="+lag))(t)
		var records []client.Record
		for key := range 2 * keys {
			records = append(records, client.Record{Stream: topic, Key: fmt.Append(nil, key%keys), Value: []byte("v")})
		}
		localtest.Get(s.native.Append(s.ctx, records...))(t)
		s.await("the first pass ends", func() bool { return len(s.entries(topic)) == keys })
	}
	localtest.Get(s.native.Append(s.ctx, client.Record{Stream: "lazy", Key: []byte("0"), Value: []byte("w")}, client.Record{Stream: "prompt", Key: []byte("0"), Value: []byte("w")}))(t)
	s.await("one new record is enough", func() bool { return len(s.entries("prompt")) == keys })
	if left := len(s.entries("lazy")); left != keys+1 {
		t.Errorf("the other topic has %d records", left)
	}
}

// startPostgres returns the server's port, and a way to run statements.
func (s *site) startPostgres() (port string, sql func(string) string) {
	programs := localtest.Get(filepath.Glob("/usr/lib/postgresql/*/bin/initdb"))(s.t)
	if len(programs) == 0 {
		s.t.Fatal("PostgreSQL is not installed: run `make ecosystem`")
	}
	bin, dir := filepath.Dir(programs[0]), localtest.Get(os.MkdirTemp("/tmp", "postgres"))(s.t)
	var asOwner []string
	if os.Getuid() == 0 { // It refuses to run as root.
		s.run("chown", "postgres", dir)
		asOwner = []string{"setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"}
	}
	_, port, _ = strings.Cut(s.nextAddress(), ":")
	control := slices.Concat(asOwner, []string{bin + "/pg_ctl", "-D", dir})
	s.run(slices.Concat(asOwner, []string{bin + "/initdb", "--no-sync", "-U", "postgres", "-A", "trust", dir})...)
	s.run(slices.Concat(control, []string{"-l", dir + "/log", "-o", "-c wal_level=logical -h 127.0.0.1 -k " + dir + " -p " + port, "start"})...)
	s.t.Cleanup(func() {
		execute(context.Background(), nil, slices.Concat(control, []string{"-m", "immediate", "stop"})...)
		os.RemoveAll(dir)
	})
	return port, func(statement string) string {
		return s.run(bin+"/psql", "-h", "127.0.0.1", "-p", port, "-U", "postgres", "-Atc", statement)
	}
}

func TestEcosystemDebeziumFollowsPostgreSQL(t *testing.T) { captureChanges(newSite(startCluster(t))) }

func captureChanges(s *site) {
	const converter = ".converter=org.apache.kafka.connect.json.JsonConverter"
	port, sql := s.startPostgres()
	sql("create table accounts (id int primary key, balance int, papers text); insert into accounts select n, 0 from generate_series(1, 500) n")
	workers := &connect{site: s, settings: []string{"key" + converter, "value" + converter, "plugin.path=" + installed("plugins")}}
	workers.addWorker()
	workers.addWorker()
	workers.create("bank", map[string]string{
		"connector.class": "io.debezium.connector.postgresql.PostgresConnector", "plugin.name": "pgoutput", "topic.prefix": "bank",
		"topic.creation.default.partitions": "1", "topic.creation.default.replication.factor": "1", "topic.creation.default.compression.type": "lz4",
		"topic.creation.default.max.message.bytes": "10485760", "producer.override.max.request.size": "10485760",
		"database.hostname": "127.0.0.1", "database.port": port, "database.user": "postgres", "database.dbname": "postgres",
	})
	changes := s.followerOf("bank.public.accounts")
	awaitTable := func() {
		want := strings.Fields(sql("select id || '=' || balance from accounts"))
		s.await("the topic gives the same table", func() bool {
			table := map[int]string{}
			for _, record := range changes() {
				var key struct{ Payload struct{ ID int } }
				var value struct {
					Payload struct{ After *struct{ Balance int } }
				}
				localtest.Must(s.t, json.Unmarshal(record.Key, &key))
				if delete(table, key.Payload.ID); json.Unmarshal(record.Value, &value) == nil && value.Payload.After != nil {
					table[key.Payload.ID] = fmt.Sprintf("%d=%d", key.Payload.ID, value.Payload.After.Balance)
				}
			}
			return slices.Equal(slices.Sorted(maps.Values(table)), slices.Sorted(slices.Values(want)))
		})
	}
	change := func(round int) {
		sql(fmt.Sprintf("update accounts set balance = balance + id where id %% 3 = %d; delete from accounts where id %% 50 = %[1]d; "+
			"insert into accounts values (1000 + %[1]d, 7, repeat('manifest ', 135000))", round))
	}
	awaitTable()
	change(0)
	awaitTable()
	// Without a saved offset Debezium takes a new snapshot, which cannot show deletions.
	s.await("an offset is saved", func() bool { return strings.Contains(workers.call("GET", "/connectors/bank/offsets", ""), "lsn_proc") })
	change(1)
	s.killLeader()
	workers.killWorkerOf("bank")
	change(2)
	awaitTable()
}
