import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes one invoice for each record of the topic "bookings", exactly once, with Kafka's own client. A booking's value is its
 * kilograms. Run any number of these: java -cp 'kafka/libs/*' Billing.java localhost:9092
 */
public class Billing {
  static final long CENTS_PER_KILOGRAM = 35;

  public static void main(String[] args) throws InterruptedException {
    while (true) {
      try {
        bill(args[0]);
      } catch (KafkaException failure) {
        // Whatever became of the last transaction, the group's offsets agree with it. So start again from those.
        System.err.println("starting again: " + failure);
        Thread.sleep(100);
      }
    }
  }

  static void bill(String brokers) {
    Map<String, Object> reading = Map.of("bootstrap.servers", brokers, "group.id", "billing", "enable.auto.commit", false,
        "auto.offset.reset", "earliest", "isolation.level", "read_committed", "session.timeout.ms", 3000, "heartbeat.interval.ms", 500);
    Map<String, Object> writing = Map.of("bootstrap.servers", brokers, "transactional.id", "billing-" + UUID.randomUUID());
    try (var consumer = new KafkaConsumer<>(reading, new StringDeserializer(), new StringDeserializer());
        var producer = new KafkaProducer<>(writing, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      consumer.subscribe(List.of("bookings"));
      while (true) {
        var bookings = consumer.poll(Duration.ofSeconds(1));
        if (bookings.isEmpty()) {
          continue;
        }
        producer.beginTransaction();
        for (var booking : bookings) {
          long cents = Long.parseLong(booking.value()) * CENTS_PER_KILOGRAM;
          producer.send(new ProducerRecord<>("invoices", booking.key(), Long.toString(cents)));
        }
        producer.sendOffsetsToTransaction(bookings.nextOffsets(), consumer.groupMetadata());
        producer.commitTransaction();
      }
    }
  }
}
