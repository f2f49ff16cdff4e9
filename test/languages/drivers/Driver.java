import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tideline.Client;
import tideline.ConditionFailedException;
import tideline.Entries;
import tideline.NewRecord;
import tideline.Producer;
import tideline.Query;
import tideline.Receipt;
import tideline.RefusedException;
import tideline.TidelineException;

/** Makes the calls that test/languages asks for, a line of JSON each, with no retries of its own. */
public record Driver(Client log, JsonNode call) {
  private static final PrintStream OUT = new PrintStream(System.out, true, UTF_8);
  private static final ObjectMapper JSON = new ObjectMapper();

  public static void main(String[] arguments) throws Exception {
    JSON.getFactory().setStreamReadConstraints(StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build());
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Client log = connect(JSON.readTree(in.readLine()));
    Executor threads = Executors.newCachedThreadPool();
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      threads.execute(new Driver(log, JSON.readTree(line))::answer);
    }
    System.exit(0);
  }

  private static Client connect(JsonNode settings) throws Exception {
    Client.Builder builder = Client.builder(settings.path("urls").asText());
    if (settings.has("user")) {
      builder.password(settings.path("user").asText(), settings.path("password").asText());
    }
    if (settings.has("token")) {
      builder.token(() -> contentsOf(settings.path("token").asText()));
    }
    if (settings.has("timeout")) {
      builder.timeout(Duration.ofSeconds(settings.path("timeout").asLong()));
    }
    if (settings.has("ca")) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(settings.path("ca").asText())));
      TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(settings.has("cert") ? keysOf(settings) : null, trust.getTrustManagers(), null);
      builder.tls(tls);
    }
    return builder.build();
  }

  static KeyManager[] keysOf(JsonNode settings) throws GeneralSecurityException, IOException {
    String encoded = Files.readString(Path.of(settings.path("key").asText())).replaceAll("-----.*-----", "");
    PrivateKey key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(encoded)));
    Certificate certificate = CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(settings.path("cert").asText()));
    KeyStore own = KeyStore.getInstance(KeyStore.getDefaultType());
    own.load(null, null);
    own.setKeyEntry("own", key, new char[0], new Certificate[] {certificate});
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(own, new char[0]);
    return keys.getKeyManagers();
  }

  private static String contentsOf(String file) {
    try {
      return Files.readString(Path.of(file));
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  private void say(Map<String, Object> fields) {
    OUT.println(JSON.<ObjectNode>valueToTree(fields).set("id", call.get("id")));
  }

  private void answer() {
    long began = System.nanoTime();
    try {
      Receipt receipt = carryOut();
      say(Map.of("outcome", "saved", "index", receipt.index(), "offset", receipt.offset(), "took", System.nanoTime() - began));
    } catch (TidelineException error) {
      long offset = error instanceof ConditionFailedException failed ? failed.nextOffset() : 0;
      String outcome = error instanceof RefusedException ? "refused" : "unknown";
      say(Map.of("outcome", outcome, "reason", error.reason(), "detail", error.detail(), "offset", offset));
    } catch (InterruptedException unexpected) {
      throw new IllegalStateException(unexpected);
    }
  }

  private Receipt carryOut() throws InterruptedException {
    int times = call.path("times").asInt(1);
    String action = call.path("do").asText();
    switch (action) {
      case "append" -> {
        Map<String, Long> conditions = new HashMap<>();
        call.path("if").forEachEntry((stream, end) -> conditions.put(stream, end.asLong()));
        return log.append(records(), conditions, call.path("key").textValue());
      }
      case "produce" -> {
        Producer producer = log.producer();
        try (producer) {
          Collections.nCopies(times, records()).forEach(round -> round.forEach(producer::send));
        } finally {
          say(Map.of("saved", producer.saved()));
        }
      }
      case "close" -> {
        Producer producer = log.producer();
        records().forEach(producer::send);
        for (int left = call.path("times").asInt(); left > 0; left--) {
          log.append(NewRecord.of("meanwhile", ""));
        }
        log.close();
        say(Map.of("saved", producer.saved()));
        producer.flush();
      }
      case "end" -> {
        return new Receipt(0, log.nextOffsets(streams()).get(streams()[0]));
      }
      case "process" -> log.process(call.path("key").asText(), query(), entries -> entries.stream()
          .map(entry -> NewRecord.of(call.path("into").asText(), entry.value()).key(Long.toString(entry.index())))
          .flatMap(copy -> Collections.nCopies(times, copy).stream())
          .toList());
      default -> {
        try (Entries entries = action.equals("read") ? log.read(query()) : log.follow(query())) {
          entries.forEach(entry -> say(Map.of("entry", entry)));
        }
      }
    }
    return new Receipt(0, 0);
  }

  private String[] streams() {
    return JSON.convertValue(call.get("streams"), String[].class);
  }

  private Query query() {
    Query query = call.has("streams") ? Query.streams(streams()) : call.has("prefix") ? Query.prefix(call.get("prefix").asText()) : Query.wholeLog();
    query = call.has("topics") ? Query.topics(JSON.convertValue(call.get("topics"), String[].class)) : query;
    query = call.has("since") ? query.fromTime(call.get("since").asLong()) : call.has("latest") ? query.fromEnd() : query;
    query = call.has("from") ? query.fromIndex(call.get("from").asLong()) : query;
    return (call.has("skip") ? query.onRemoved(removal -> say(Map.of("removed", removal))) : query).linearizable();
  }

  private List<NewRecord> records() {
    List<NewRecord> records = new ArrayList<>();
    for (JsonNode given : call.path("records")) {
      NewRecord record = NewRecord.of(given.path("stream").asText(), unbase(given.get("value"))).key(unbase(given.get("key")));
      for (JsonNode header : given.path("headers")) {
        record = record.header(header.path("name").asText(), unbase(header.get("value")));
      }
      records.add(given.has("time") ? record.time(given.get("time").asLong()) : record);
    }
    return records;
  }

  private static byte[] unbase(JsonNode text) {
    return text.isNull() ? null : Base64.getDecoder().decode(text.asText());
  }
}
