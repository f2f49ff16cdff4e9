import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Job BROKERS COUNT FOLDER [CHECKPOINT] writes the numbers below COUNT to the topic "out", exactly once, in records of 10 KB.
 * Unless it resumes from a checkpoint, it dies between one and its commit, and prints that checkpoint and how many numbers it covers.
 */
public class Job {
  public static void main(String[] arguments) throws Exception {
    boolean resumes = arguments.length > 3;
    var settings = new Configuration();
    settings.setString("execution.checkpointing.dir", Path.of(arguments[2]).toUri().toString());
    settings.setString("execution.checkpointing.create-subdir", String.valueOf(resumes));
    for (var part : new String[] {"jobmanager.bind-host", "taskmanager.bind-host", "rest.bind-address"}) {
      settings.setString(part, "127.0.0.1");
    }
    if (resumes) {
      settings.setString("execution.state-recovery.path", Path.of(arguments[3]).toUri().toString());
    }
    var flink = StreamExecutionEnvironment.createLocalEnvironment(1, settings);
    flink.enableCheckpointing(2000);
    long count = Long.parseLong(arguments[1]);
    flink.fromSequence(0, count - 1).map(new Padder(resumes ? null : arguments[2], count / 4)).sinkTo(KafkaSink.<String>builder()
        .setBootstrapServers(arguments[0])
        .setRecordSerializer(KafkaRecordSerializationSchema.builder().setTopic("out").setValueSerializationSchema(new SimpleStringSchema()).build())
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix("job")
        .build());
    flink.execute();
  }

  /** It shares its thread with the sink. So while it waits for a checkpoint to be complete, the sink cannot commit. */
  public static class Padder implements MapFunction<Long, String>, CheckpointedFunction {
    private final String folder;
    private final long diesAfter;
    private long next, fatalCheckpoint;

    Padder(String folder, long diesAfter) {
      this.folder = folder;
      this.diesAfter = diesAfter;
    }

    @Override
    public String map(Long number) throws InterruptedException {
      if (fatalCheckpoint != 0) {
        var checkpoint = Path.of(folder, "chk-" + fatalCheckpoint);
        while (!Files.exists(checkpoint.resolve("_metadata"))) {
          Thread.sleep(10);
        }
        System.out.println(checkpoint + " " + next);
        Runtime.getRuntime().halt(0);
      }
      if (++next % 2 == 0) {
        Thread.sleep(1);
      }
      return number + " ".repeat(10_000);
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) {
      if (folder != null && next >= diesAfter) {
        fatalCheckpoint = context.getCheckpointId();
      }
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}
  }
}
