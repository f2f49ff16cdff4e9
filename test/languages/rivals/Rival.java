import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times Kafka's own producer. Its batches are raised to 512 KiB, since the default of 16 would hold it to a few thousand a second. */
public class Rival {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "batch.size", 512 << 10);
    try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      byte[] value = new byte[1024];
      new Random().nextBytes(value);
      var last = producer.send(new ProducerRecord<>(arguments[1], value));
      last.get();
      long began = System.nanoTime();
      for (int left = Integer.parseInt(arguments[2]); left > 0; left--) {
        last = producer.send(new ProducerRecord<>(arguments[1], value));
      }
      last.get();
      System.out.println(System.nanoTime() - began + "ns");
    }
  }
}
