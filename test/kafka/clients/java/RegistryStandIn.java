// This is no schema registry. It makes the requests that Confluent's makes of its brokers, through the same classes of Kafka's Java client
// and with its default timers: it makes or checks a compacted topic, elects a writer in a group of type "sr", and reads back what it writes.
//
// Its arguments are the brokers, its name, and a file. While it is elected it registers schemas under the next ID, deletes every
// third, and adds a line to the file for each one that it would have answered for.
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.consumer.internals.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.JoinGroupRequestData.*;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.common.utils.*;
import org.apache.kafka.common.utils.Timer;
import org.apache.kafka.common.utils.internals.*;

public class RegistryStandIn {
  static final String TOPIC = "_schemas";
  static final int START_MS = 60_000, WRITE_MS = 500;

  static Producer<String, String> producer;
  static volatile long readTo = -1;
  static volatile int lastId;

  public static void main(String[] arguments) throws Exception {
    String brokers = arguments[0], name = arguments[1];
    try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", brokers))) {
      prepareTopic(admin);
    }
    producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", brokers), new StringSerializer(), new StringSerializer());
    var reader = new Thread(() -> read(brokers, name));
    reader.setDaemon(true);
    reader.start();
    write("NOOP", null, START_MS);

    var election = Election.join(brokers, name);
    for (int count = 0, levelIn = -1; ; count++) {
      if (!election.isWon()) continue;
      try {
        if (levelIn != election.wonIn) write("NOOP", null, WRITE_MS); // Its offset shows where the topic ends.
        levelIn = election.wonIn;
        int id = lastId + 1;
        write(name + "-" + count, String.valueOf(id), WRITE_MS);
        if (id % 3 == 0) write(name + "-" + (count - 1), null, WRITE_MS);
        Files.writeString(Path.of(arguments[2]), name + "-" + count + " " + id + "\n", StandardOpenOption.APPEND);
      } catch (TimeoutException unknown) {
        levelIn = -1;
      }
    }
  }

  static void prepareTopic(Admin admin) throws Exception {
    if (!admin.listTopics().names().get().contains(TOPIC)) {
      var copies = (short) Math.min(3, admin.describeCluster().nodes().get().size());
      try {
        admin.createTopics(List.of(new NewTopic(TOPIC, 1, copies).configs(Map.of("cleanup.policy", "compact")))).all().get();
        return;
      } catch (ExecutionException refusal) {
        if (!(refusal.getCause() instanceof TopicExistsException)) throw refusal;
      }
    }
    var partitions = admin.describeTopics(List.of(TOPIC)).allTopicNames().get().get(TOPIC).partitions();
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    var policy = admin.describeConfigs(List.of(topic)).all().get().get(topic).get("cleanup.policy").value();
    if (partitions.size() != 1 || !policy.equals("compact")) throw new IllegalStateException(partitions + " " + policy);
  }

  static void read(String brokers, String name) {
    Map<String, Object> settings = Map.of("bootstrap.servers", brokers, "group.id", "schema-registry-" + name,
        "enable.auto.commit", false, "auto.offset.reset", "earliest");
    var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    while (consumer.partitionsFor(TOPIC).isEmpty()) Time.SYSTEM.sleep(1000);
    consumer.assign(List.of(new TopicPartition(TOPIC, 0)));
    consumer.seekToBeginning(consumer.assignment());
    while (true) {
      for (var record : consumer.poll(Duration.ofDays(1))) {
        if (record.value() != null) lastId = Math.max(lastId, Integer.parseInt(record.value()));
        readTo = record.offset();
      }
    }
  }

  static void write(String key, String value, int milliseconds) throws Exception {
    long offset = producer.send(new ProducerRecord<>(TOPIC, 0, key, value)).get(milliseconds, MILLISECONDS).offset();
    for (var timer = Time.SYSTEM.timer(milliseconds); readTo < offset; timer.sleep(1)) {
      if (timer.isExpired()) throw new TimeoutException();
    }
  }

  // Election is won by the member with the least name.
  static class Election extends AbstractCoordinator {
    final String name;
    int wonIn = -1; // The generation.

    static Election join(String brokers, String name) {
      var log = new LogContext();
      var metrics = new Metrics();
      var metadata = new Metadata(100, 1000, 300_000, log, new ClusterResourceListeners());
      var addresses = List.of(brokers.split(","));
      metadata.bootstrap(ClientUtils.parseAndValidateAddresses(addresses, ClientDnsLookup.USE_ALL_DNS_IPS));
      var network = ClientUtils.createNetworkClient(new AdminClientConfig(Map.of("bootstrap.servers", brokers)), addresses, metrics, "sr", log,
          new ApiVersions(), Time.SYSTEM, 100, metadata, null, null);
      return new Election(name, log, new ConsumerNetworkClient(log, network, metadata, Time.SYSTEM, 100, 305_000, Integer.MAX_VALUE), metrics);
    }

    Election(String name, LogContext log, ConsumerNetworkClient client, Metrics metrics) {
      super(new GroupRebalanceConfig(10_000, 300_000, 3000, "schema-registry", Optional.empty(), "", 100, 1000), log, client, metrics, "sr", Time.SYSTEM);
      this.name = name;
    }

    boolean isWon() {
      ensureActiveGroup();
      pollHeartbeat(time.milliseconds());
      client.poll(time.timer(20));
      return wonIn >= 0;
    }

    protected String protocolType() {
      return "sr";
    }

    protected JoinGroupRequestProtocolCollection metadata() {
      var protocols = new JoinGroupRequestProtocolCollection();
      protocols.add(new JoinGroupRequestProtocol().setName("v0").setMetadata(name.getBytes(UTF_8)));
      return protocols;
    }

    protected boolean onJoinPrepare(Timer timer, int generation, String member) {
      return true;
    }

    protected Map<String, ByteBuffer> onLeaderElected(String leader, String protocol, List<JoinGroupResponseMember> members, boolean skip) {
      var least = members.stream().map(JoinGroupResponseMember::metadata).min(Arrays::compare).orElseThrow();
      var assignments = new HashMap<String, ByteBuffer>();
      members.forEach(member -> assignments.put(member.memberId(), ByteBuffer.wrap(least)));
      return assignments;
    }

    protected void onJoinComplete(int generation, String member, String protocol, ByteBuffer assignment) {
      wonIn = UTF_8.decode(assignment).toString().equals(name) ? generation : -1;
    }
  }
}
