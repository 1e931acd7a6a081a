package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.store.StoreClient;
import io.skerry.ingest.request.Limits;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import okhttp3.OkHttpClient;
import org.influxdb.BatchOptions;
import org.influxdb.InfluxDB;
import org.influxdb.InfluxDB.ResponseFormat;
import org.influxdb.InfluxDBException;
import org.influxdb.InfluxDBFactory;
import org.influxdb.dto.Point;
import org.influxdb.dto.Query;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** InfluxDB's Java client for 1.x, which goes by an error's words, repeats no refused write. */
class InfluxOneClientTest {
  private static final String ADMIN = "a".repeat(16);
  private static final String GRID = "g".repeat(16);
  private static final String READER = "r".repeat(16);

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    Path tokens =
        Files.writeString(
            dir.resolve("tokens"),
            "admin %s\nwrite %s db=grid\nread %s\n".formatted(ADMIN, GRID, READER));
    cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --controllers 1 --regions 1 --tokens-file %s --token %s"
                .formatted(tokens, ADMIN));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void itGoesOnAfterABadPointAndSendsTheGoodOnesOnce(ResponseFormat format) throws IOException {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (InfluxDB influx = connect(format, GRID)) {
      influx.enableBatch(
          BatchOptions.DEFAULTS
              .flushDuration(Integer.MAX_VALUE)
              .exceptionHandler((_, failure) -> failures.add(failure)));
      influx.write(Point.measurement("breaker" + format).addField("trips", 1).build());
      influx.write(Point.measurement("bad").tag("__name__", "x").addField("f", 1).build());
      influx.flush();
      influx.write(
          Point.measurement("later" + format)
              .addField("f", 1)
              .time(System.currentTimeMillis(), TimeUnit.MILLISECONDS)
              .build());
      influx.flush();
    }
    StoreClient admin = new StoreClient(cluster.client().urls(), ADMIN);
    assertThat(admin.get("/api/v1/export?match=breaker" + format + "_trips").path("values"))
        .hasSize(1);
    assertThat(admin.get("/api/v1/export?match=later" + format + "_f").path("values")).hasSize(1);
    assertThat(failures).singleElement().asString().contains("partial write: line 2");
  }

  @ParameterizedTest
  @EnumSource
  void itGivesUpOnAWrongTokenAndOnABodyThatIsTooLarge(ResponseFormat format) {
    assertGivesUp(format, "unknown", "grid", "m f=1", "unknown");
    assertGivesUp(format, READER, "grid", "m f=1", "write access");
    assertGivesUp(format, GRID, "staff", "m f=1", "only for the db");
    assertGivesUp(format, GRID, "grid", "#".repeat(Limits.BODY_BYTES + 1), "over the limit");
  }

  @ParameterizedTest
  @EnumSource
  void itReadsTheDatabasesAndTheErrorsOfQueries(ResponseFormat format) {
    try (InfluxDB influx = connect(format, GRID)) {
      assertThat(influx.query(new Query("CREATE DATABASE grid")).getResults()).hasSize(1);
      var result = influx.query(new Query("SHOW DATABASES")).getResults().getFirst();
      assertThat(result.getSeries().getFirst().getValues()).containsExactly(List.of("grid"));
      assertThatThrownBy(() -> influx.query(new Query("SELECT * FROM meter")))
          .isInstanceOf(InfluxDBException.class)
          .hasMessageContaining("only SHOW DATABASES");
    }
  }

  @Test
  void itWouldGiveUpOnAWriteThatIsRefusedWhole() throws Exception {
    URI url = cluster.url().resolve("/write?accept_partial=false&p=" + GRID);
    var request = HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.ofString("bad"));
    try (HttpClient http = HttpClient.newHttpClient()) {
      String answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
      assertThat(answer).contains("nothing was stored");
      assertThat(InfluxDBException.buildExceptionForErrorState(answer).isRetryWorth()).isFalse();
    }
  }

  private static void assertGivesUp(
      ResponseFormat format, String token, String db, String lines, String cause) {
    try (InfluxDB influx = connect(format, token).setDatabase(db)) {
      assertThatThrownBy(() -> influx.write(lines))
          .hasMessageContaining(cause)
          .isInstanceOfSatisfying(
              InfluxDBException.class, failure -> assertThat(failure.isRetryWorth()).isFalse());
    }
  }

  private static InfluxDB connect(ResponseFormat format, String token) {
    return InfluxDBFactory.connect(
            cluster.url().toString(), "me", token, new OkHttpClient.Builder(), format)
        .setDatabase("grid");
  }
}
