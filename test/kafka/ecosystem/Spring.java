// Spring for Apache Kafka: one listener with retry topics and dead letters, and one that relays in transactions.
// Usage: Spring BOOTSTRAP. It runs until it is killed.
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.kafka.annotation.BackOff;
import org.springframework.kafka.annotation.EnableKafka;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.RetryableTopic;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaAdmin;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.DefaultAfterRollbackProcessor;
import org.springframework.kafka.transaction.KafkaTransactionManager;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;
import org.springframework.util.backoff.FixedBackOff;

public class Spring {
  static Map<String, Object> settings;
  static KafkaTemplate<String, String> plain;
  static KafkaTemplate<String, String> atomic;

  public static class Listeners {
    final Set<String> rolledBack = ConcurrentHashMap.newKeySet();

    @RetryableTopic(attempts = "2", backOff = @BackOff(delay = 200), kafkaTemplate = "plain")
    @KafkaListener(topics = "jobs", groupId = "work")
    public void work(String job) {
      if (job.endsWith("00")) throw new IllegalStateException("this job always fails");
      plain.send("done", job).join();
    }

    @KafkaListener(topics = "jobs", groupId = "bill", containerFactory = "transactional")
    public void bill(String job) {
      atomic.send("invoices", job).join();
      if (job.endsWith("77") && rolledBack.add(job)) throw new IllegalStateException("this job fails once");
    }
  }

  @Configuration(proxyBeanMethods = false)
  @EnableKafka
  public static class Beans {
    @Bean KafkaAdmin admin() { return new KafkaAdmin(settings); }
    @Bean KafkaTemplate<String, String> plain() { return plain; }
    @Bean ThreadPoolTaskScheduler scheduler() { return new ThreadPoolTaskScheduler(); }
    @Bean Listeners listeners() { return new Listeners(); }

    @Bean ConcurrentKafkaListenerContainerFactory<String, String> kafkaListenerContainerFactory() {
      var factory = new ConcurrentKafkaListenerContainerFactory<String, String>();
      factory.setConsumerFactory(new DefaultKafkaConsumerFactory<>(settings, StringDeserializer::new, StringDeserializer::new));
      return factory;
    }

    @Bean ConcurrentKafkaListenerContainerFactory<String, String> transactional() {
      var factory = kafkaListenerContainerFactory();
      factory.getContainerProperties().setKafkaAwareTransactionManager(new KafkaTransactionManager<>(atomic.getProducerFactory()));
      factory.setAfterRollbackProcessor(new DefaultAfterRollbackProcessor<>(new FixedBackOff(0, Long.MAX_VALUE)));
      return factory;
    }
  }

  static DefaultKafkaProducerFactory<String, String> producers() {
    return new DefaultKafkaProducerFactory<>(settings, StringSerializer::new, StringSerializer::new);
  }

  public static void main(String[] args) {
    settings = Map.of("bootstrap.servers", args[0], "auto.offset.reset", "earliest", "isolation.level", "read_committed");
    var transactional = producers();
    transactional.setTransactionIdPrefix("bill-");
    plain = new KafkaTemplate<>(producers());
    atomic = new KafkaTemplate<>(transactional);
    new AnnotationConfigApplicationContext(Beans.class);
  }
}
