//go:build clients

// These run the commands of docs/from-kafka.md against Apache Kafka's broker. `make ecosystem` runs them.

package kafka

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"tideline/internal/tools/local/localtest"
)

// guideSteps makes each block of commands in the guide a script, with Kafka's launchers on its path.
func (s *site) guideSteps(source *site) (scripts []string) {
	for name, class := range map[string]string{
		"connect-mirror-maker.sh": "connect.mirror.MirrorMaker", "kafka-get-offsets.sh": "tools.GetOffsetShell",
		"kafka-consumer-groups.sh": "tools.consumer.group.ConsumerGroupCommand", "kafka-console-consumer.sh": "tools.consumer.ConsoleConsumer",
	} {
		s.writeFile(name, "#!/bin/sh -f", "exec "+strings.Join(java("org.apache.kafka."+class), " ")+` "$@"`)
	}
	guide := localtest.Get(os.ReadFile("../../docs/from-kafka.md"))(s.t)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(string(guide), -1) {
		if strings.HasPrefix(block[1], "tideline ") { // These have tests of their own.
			continue
		}
		setting := fmt.Sprintf("cd %s; PATH=$PWD:$PATH KAFKA=%s TIDELINE=%s", s.dir, source.bootstrap(), s.bootstrap())
		commands := strings.Replace(block[1], "connect-mirror-maker.sh", "exec connect-mirror-maker.sh", 1) // So that it can be killed.
		scripts = append(scripts, s.writeFile(fmt.Sprint("step-", len(scripts)), setting, commands))
	}
	return scripts
}

// repeatStep runs one of the guide's checks until it passes.
func (s *site) repeatStep(script, verdict string) {
	s.await("the guide says: "+verdict, func() bool {
		output, err := execute(s.ctx, nil, "sh", script)
		if err != nil {
			s.t.Log(output, err)
		}
		return err == nil && strings.Contains(output, verdict)
	})
}

func TestEcosystemTheGuideMovesTopicsAndGroupsFromKafka(t *testing.T) {
	const partitions, each = 3, 3000
	s := newSite(startCluster(t))
	old := startApacheKafka(t)
	settings := map[string]*string{"retention.ms": new("604800000"), "compression.type": new("lz4")}
	localtest.Get(old.admin().CreateTopic(s.ctx, partitions, 1, settings, "orders"))(t)
	producer, produced := old.franz(), 0
	produce := func() {
		var records []*kgo.Record
		for range each {
			records = append(records, &kgo.Record{Topic: "orders", Key: fmt.Append(nil, produced), Value: fmt.Append(nil, "order-", produced)})
			produced++
		}
		localtest.Must(t, producer.ProduceSync(s.ctx, records...).FirstErr())
	}
	consume := func(from *site, count int) []*kgo.Record {
		consumer := from.franz(kgo.ConsumerGroup("billing"), kgo.ConsumeTopics("orders"))
		defer consumer.Close()
		records := from.poll(consumer, count)
		localtest.Must(t, consumer.CommitRecords(s.ctx, records...))
		return records
	}
	produce()
	consume(old, each)
	var trimmed kadm.Offsets // So that the two clusters' offsets differ.
	trimmed.AddOffset("orders", 0, 100, -1)
	localtest.Get(old.admin().DeleteRecords(s.ctx, trimmed))(t)

	steps, copied := s.guideSteps(old), s.followerOf("orders")
	awaitCopy := func() {
		s.await("every record is copied", func() bool {
			distinct := map[string]bool{}
			for _, record := range copied() {
				distinct[string(record.Value)] = true
			}
			return len(distinct) == produced-100
		})
	}
	kill := s.launch("sh", steps[0])
	awaitCopy()
	produce()
	s.killLeader()
	kill()
	kill = s.launch("sh", steps[0])
	produce()
	awaitCopy()
	s.repeatStep(steps[1], "Every record is copied.")
	consume(old, 2*each)
	noLag := regexp.MustCompile(`billing +orders +\d+ +\d+ +\d+ +0 `)
	s.await("the group has no lag", func() bool {
		described, _ := execute(s.ctx, nil, "sh", steps[2])
		return len(noLag.FindAllString(described, -1)) == partitions
	})
	kill()
	s.repeatStep(steps[3], "Every group is moved.")

	producer = s.franz()
	produce()
	for _, record := range consume(s, each) {
		if number := localtest.Get(strconv.Atoi(string(record.Key)))(t); number < produced-each {
			t.Fatalf("the group was given order %d again", number)
		}
	}
	if topic := localtest.Get(s.native.Topic(s.ctx, "orders"))(t); topic.Settings["retention.ms"] != *settings["retention.ms"] {
		t.Errorf("the topic's settings are %v", topic.Settings)
	}
}

func TestEcosystemTheGuideKeepsCompressedTopicsAndBacklogs(t *testing.T) {
	// Kafka's tools put a name this long in quotes, and MirrorMaker's defaults leave out one that ends so.
	const topic, count, trimmed = "orders-of-the-whole-year.replica", 20000, 100
	s := newSite(startCluster(t))
	old := startApacheKafka(t)
	s.ctx = old.ctx // It lasts longer, and each check takes half a minute.
	settings := map[string]*string{"retention.bytes": new("4000000"), "max.message.bytes": new("5000000"), "retention.ms": new("604800000")}
	localtest.Get(old.admin().CreateTopic(s.ctx, 2, 1, settings, topic))(t)
	// Partition 0 ends in a transaction's marker, which is never copied. Partition 1 stays empty.
	producer := old.franz(kgo.TransactionalID("shop"), kgo.ProducerBatchCompression(kgo.ZstdCompression()), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	var records []*kgo.Record
	for number := range count {
		records = append(records, &kgo.Record{Topic: topic, Key: fmt.Append(nil, number), Value: make([]byte, 1000)})
	}
	localtest.Must(t, producer.BeginTransaction())
	localtest.Must(t, producer.ProduceSync(s.ctx, records...).FirstErr())
	localtest.Must(t, producer.EndTransaction(s.ctx, kgo.TryCommit))
	at := func(offset int64) (offsets kadm.Offsets) {
		offsets.AddOffset(topic, 0, offset, -1)
		return offsets
	}
	// MirrorMaker never translates an offset from before the first record that it copied.
	groups := map[string]int64{"billing, by night": trimmed - 1, "connect-warehouse": count}
	for group, offset := range groups {
		localtest.Must(t, old.admin().CommitAllOffsets(s.ctx, group, at(offset)))
	}
	localtest.Get(old.admin().DeleteRecords(s.ctx, at(trimmed)))(t)

	steps := s.guideSteps(old)
	kill := s.launch("sh", steps[0])
	s.awaitTopic(topic)
	localtest.Get(old.admin().AlterTopicConfigs(s.ctx, []kadm.AlterConfig{{Name: "retention.ms", Value: new("-1")}}, topic))(t)
	s.await("a later change of retention is copied", func() bool {
		return localtest.Get(s.native.Topic(s.ctx, topic))(t).Settings["retention.ms"] == "-1"
	})
	s.repeatStep(steps[1], "Every record is copied.")
	admin := s.admin()
	s.await("the group that has finished has no lag", func() bool {
		offsets, _ := admin.FetchOffsets(s.ctx, "connect-warehouse")
		return offsets[topic][0].At == count-trimmed
	})
	kill()
	s.repeatStep(steps[3], "Every group is moved.")

	start := localtest.Get(s.admin().ListStartOffsets(s.ctx, topic))(t)[topic][0].Offset
	end := localtest.Get(s.admin().ListEndOffsets(s.ctx, topic))(t)[topic][0].Offset
	if start != 0 || end != count-trimmed {
		t.Errorf("Tideline has offsets %d to %d of %d records", start, end, count-trimmed)
	}
	if got := localtest.Get(s.native.Topic(s.ctx, topic))(t).Settings; got["retention.bytes"] != "" {
		t.Errorf("the topic's settings are %v", got)
	}
	for group, offset := range groups {
		moved, found := localtest.Get(s.admin().FetchOffsets(s.ctx, group))(t).Lookup(topic, 0)
		if want := max(0, offset-trimmed); !found || moved.At != want {
			t.Errorf("%q should be at %d, and is at %d (found: %v)", group, want, moved.At, found)
		}
	}
}

func (s *site) awaitTopic(topic string) {
	copied := s.followerOf(topic)
	s.await("the copy has begun", func() bool { return len(copied()) > 0 })
}

func TestEcosystemTheGuideNoticesADeadCopy(t *testing.T) {
	s := newSite(startCluster(t))
	old := startApacheKafka(t)
	s.ctx = old.ctx
	localtest.Get(old.admin().CreateTopics(s.ctx, 1, 1, nil, "orders", "documents"))(t)
	producer := old.franz(kgo.ProducerBatchCompression(kgo.ZstdCompression()), kgo.ProducerBatchMaxBytes(5<<20))
	produce := func(topic string, size int) {
		localtest.Must(t, producer.ProduceSync(s.ctx, &kgo.Record{Topic: topic, Value: make([]byte, size)}).FirstErr())
	}
	produce("orders", 10)
	steps := s.guideSteps(old)
	kill := s.launch("sh", steps[0])
	s.awaitTopic("orders")
	produce("documents", 1500000) // Kafka takes it, since it is compressed.
	if output, err := execute(s.ctx, nil, "sh", steps[1]); err == nil {
		t.Fatal("the check passed without the document:", output)
	}
	produce("orders", 10)

	kill()
	start := string(localtest.Get(os.ReadFile(steps[0]))(t))
	s.launch("sh", s.writeFile("restart", strings.Replace(start, "topics=(?!__)", "topics=(?!__|documents$)", 1)))
	copied := s.followerOf("orders")
	s.await("the other topic is copied", func() bool { return len(copied()) >= 2 })
	s.repeatStep(steps[1], "Every record is copied.")
}
