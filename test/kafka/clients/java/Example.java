import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * "produce BROKERS TOPIC CLIENT" sends each line of its input. "consume BROKERS TOPIC GROUP COUNT" prints records.
 * "produce-with-defaults BROKERS TOPIC" keeps the library's own timeouts.
 */
public class Example {
  public static void main(String[] args) throws Exception {
    if (args[0].equals("produce")) {
      produce(args[1], args[2], args[3]);
    } else if (args[0].equals("produce-with-defaults")) {
      sendLines(args[2], Map.of("bootstrap.servers", args[1]));
    } else {
      consume(args[1], args[2], args[3], Integer.parseInt(args[4]));
    }
  }

  static void produce(String brokers, String topic, String client) throws Exception {
    Map<String, Object> settings = Map.of(
        "bootstrap.servers", brokers,
        "client.id", client,
        "compression.type", "snappy",
        "request.timeout.ms", 1000,
        "socket.connection.setup.timeout.ms", 1000,
        "retry.backoff.max.ms", 200);
    sendLines(topic, settings);
  }

  static void sendLines(String topic, Map<String, Object> settings) throws Exception {
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line ->
          producer.send(new ProducerRecord<>(topic, line), (saved, error) -> {
            if (error != null) {
              error.printStackTrace();
              Runtime.getRuntime().halt(1);
            }
          }));
    }
  }

  static void consume(String brokers, String topic, String group, int count) {
    Map<String, Object> settings = Map.of("bootstrap.servers", brokers, "group.id", group, "auto.offset.reset", "earliest");
    try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (count > 0) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          System.out.println(record.value());
          count--;
        }
      }
      consumer.commitSync();
    }
  }
}
