package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.influxdb.client.InfluxDBClient;
import com.influxdb.client.InfluxDBClientFactory;
import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Retention and deletes as an operator uses them, on one small cluster. */
class RemovalTest {
  /** Sorts first, so that the files' prefix coding stores it whole. */
  private static final String CUSTOMER = "0x7Qz9Lw4";

  private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @TempDir private Path dir;
  private LocalCluster cluster;

  @Test
  void pointsGoWhenAnOperatorSaysSoAndOnlyThen() throws Exception {
    String options =
        "--small --storage 2 --controllers 1 --regions 4 --retention 30d --deletion-delay 1h";
    try (LocalCluster started = LocalCluster.start(dir, options)) {
      cluster = started;
      retentionIsTheClusters();
      aRuleCoversOnlyItsSeries();
      deletesAreOrderedWithWrites();
      cluster.killAll();
      String data = cluster.dataDir().toString();
      assertThatThrownBy(
              () ->
                  Programs.run(
                      Programs.skerry(), "up", "--port=0", "--dir", data, "--retention=18m"))
          .hasMessageContaining("would shorten the cluster's retention, which is 30d");
      cluster.reopen();
      assertThat(ages("{site=\"b\"}")).containsExactly(3L, 1L);
      aPurgeLeavesNoTrace();
    }
  }

  private void retentionIsTheClusters() throws Exception {
    var answer = cluster.write(line("m,site=a v=1", 40) + line("m,site=a v=1", 20));
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains("line 1", "past retention");
    cluster.client().post("/admin/flush");

    String store = cluster.dataDir().resolve("store").toString();
    String folder = dir.resolve("x").toString();
    assertThatThrownBy(
            () ->
                Programs.run(
                    Programs.skerry(),
                    "storage",
                    "--id=x",
                    "--dir",
                    folder,
                    "--store",
                    store,
                    "--retention=12m"))
        .hasMessageContaining("would shorten");
    assertThatThrownBy(() -> skerry("retention", "12m")).hasMessageContainingAll("m_v", "--yes");
    assertThatThrownBy(() -> cluster.client().post("/admin/retention?period=12m"))
        .hasMessageContaining("confirm=true");
    assertThat(ages("m_v")).containsExactly(20L);

    skerry("retention", "12m", "--yes");
    assertThat(ages("m_v")).isEmpty();
    assertThat(skerry("retention", "30d")).contains("all series: 30d");
    assertThat(ages("m_v")).containsExactly(20L);
  }

  private void aRuleCoversOnlyItsSeries() throws Exception {
    write(line("m,site=a phase=1", 10) + line("m,site=a phase=1", 1));
    skerry("retention", "7d", "--match", "m_phase", "--yes");
    assertThat(cluster.write(line("m,site=a phase=1,v=1", 9)).statusCode()).isEqualTo(400);
    assertThat(ages("m_phase")).containsExactly(1L);
    assertThat(ages("m_v")).containsExactly(20L, 9L);
  }

  private void deletesAreOrderedWithWrites() throws Exception {
    write(line("m,site=b,db=grid v=1", 4) + line("m,site=b,db=grid v=1", 2));
    cluster.client().post("/admin/flush");
    write(line("m,site=b,db=grid v=1", 3) + line("m,site=b,db=grid v=1", 1));
    skerry(
        "delete",
        "--yes",
        "--match",
        "{site=\"b\"}",
        "--start",
        at(3).toString(),
        "--end",
        at(2).toString());
    assertThat(ages("{site=\"b\"}")).containsExactly(4L, 1L);
    write(line("m,site=b,db=grid v=2", 3));
    try (InfluxDBClient influx = InfluxDBClientFactory.create(cluster.url().toString())) {
      influx
          .getDeleteApi()
          .delete(
              at(5).atOffset(ZoneOffset.UTC),
              at(4).atOffset(ZoneOffset.UTC),
              "_measurement=\"m\" AND site=\"b\"",
              "grid",
              "any");
    }
    assertThat(ages("{site=\"b\"}")).containsExactly(3L, 1L);
  }

  private void aPurgeLeavesNoTrace() throws Exception {
    write(line("m,site=" + CUSTOMER + " v=1", 2));
    cluster.client().post("/admin/flush");
    skerry("retention", "60d", "--match", "{site=\"" + CUSTOMER + "\"}", "--yes");
    skerry("retention", "--remove", "--match", "{site=\"" + CUSTOMER + "\"}", "--yes");
    assertThat(objectsThatName(CUSTOMER))
        .anyMatch(name -> name.endsWith(".data"))
        .anyMatch(name -> name.contains("journal-"))
        .anyMatch(name -> name.contains("cache-"))
        .anyMatch(name -> name.contains("settings"));
    assertThat(skerry("delete", "--yes", "--match", "{site=\"" + CUSTOMER + "\"}"))
        .contains("purge starts by");
    assertThat(cluster.client().get("/api/v1/label/site/values").toString())
        .doesNotContain(CUSTOMER);
    assertThat(skerry("delete", "--purge")).contains("purged from the store");
    assertThat(objectsThatName(CUSTOMER)).isEmpty();
    JsonNode audit = cluster.client().get("/admin/deletes/audit");
    assertThat(audit.get(0).path("action").asString()).isEqualTo("purge");
    assertThat(audit.get(1).path("asked_by").asString()).isEqualTo("anonymous at 127.0.0.1");
    byte[] salted = (audit.get(1).path("salt").asString() + ":" + CUSTOMER).getBytes(ISO_8859_1);
    String digest = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(salted));
    assertThat(audit.get(1).path("match").toString()).contains(digest.substring(0, 32));
    skerry("delete", "--yes", "--match", "{site=~\"" + CUSTOMER + "-.*\"}");
    assertThat(skerry("delete", "--purge")).contains("purged from the store");
    assertThat(objectsThatName(CUSTOMER)).isEmpty();
    assertThat(ages("m_v{site=\"a\"}")).containsExactly(20L, 9L);
    assertThat(ages("{site=\"b\"}")).containsExactly(3L, 1L);
  }

  private String skerry(String... arguments) throws Exception {
    return Programs.run(
        Stream.of(List.of(Programs.skerry()), List.of(arguments), List.of("--url=" + cluster.url()))
            .flatMap(List::stream)
            .toArray(String[]::new));
  }

  private Instant at(int daysAgo) {
    return now.minus(Duration.ofDays(daysAgo));
  }

  private String line(String point, int daysAgo) {
    return point + " " + at(daysAgo).getEpochSecond() + "000000000\n";
  }

  private void write(String lines) throws Exception {
    assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
  }

  /** In days, of the selected points. */
  private List<Long> ages(String selector) throws IOException {
    List<Long> ages = new ArrayList<>();
    try (ExportReader export = cluster.export(selector)) {
      while (export.next()) {
        for (int index = 0; index < export.size(); index++) {
          ages.add(Duration.between(Instant.ofEpochMilli(export.timestamp(index)), now).toDays());
        }
      }
    }
    return ages;
  }

  private List<String> objectsThatName(String text) throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> store = Files.walk(cluster.dataDir())) {
      for (Path object : store.filter(Files::isRegularFile).toList()) {
        try {
          if (Files.readString(object, ISO_8859_1).contains(text)) {
            names.add(object.toString());
          }
        } catch (NoSuchFileException _) {
          // The settings are replaced as the retention clock advances.
        }
      }
    }
    return names;
  }
}
