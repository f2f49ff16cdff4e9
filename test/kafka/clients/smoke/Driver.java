import java.time.Duration;
import org.apache.kafka.streams.tests.SmokeTestDriver;

/** The driver of Kafka's StreamsSmokeTest, which otherwise takes 90 s to send its records. With no brokers it lists the topics. */
public class Driver {
  public static void main(String[] arguments) {
    if (arguments.length == 0) {
      System.out.println(String.join(" ", SmokeTestDriver.topics()));
      return;
    }
    int keys = 10, recordsPerKey = 500;
    var sent = SmokeTestDriver.generate(arguments[0], keys, recordsPerKey, Duration.ofSeconds(20));
    System.exit(SmokeTestDriver.verify(arguments[0], sent, recordsPerKey, true).passed() ? 0 : 1);
  }
}
