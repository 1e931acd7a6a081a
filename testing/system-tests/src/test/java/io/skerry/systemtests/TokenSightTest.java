package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A token learns nothing that its kind and its db do not allow. */
class TokenSightTest {
  private static final String ROOT = "r".repeat(16);
  private static final String GRID = "g".repeat(16);
  private static final String WRITER = "w".repeat(16);

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    Path tokens =
        Files.writeString(
            dir.resolve("tokens"),
            "admin %s\nadmin %s db=grid\nwrite %s\n".formatted(ROOT, GRID, WRITER));
    cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --controllers 1 --regions 1 --tokens-file %s --token %s"
                .formatted(tokens, ROOT));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void showDatabasesCannotBeMadeToTellOfSeries() throws IOException {
    String show = "/query?q=SHOW+DATABASES&db=any&epoch=ms&";
    assertThat(as(WRITER).get(show).toString()).contains("databases");
    for (String narrowing :
        List.of(
            "match=m",
            "match%5B%5D=m",
            "extra_filters=m",
            "extra_filters%5B%5D=m",
            "extra_label=a=b",
            "extra_label=&extra_label=a=b",
            "start=1",
            "end=1")) {
      assertThatThrownBy(() -> as(WRITER).get(show + narrowing), narrowing)
          .hasMessageContaining("bad_data");
    }
  }

  @Test
  void aDbsTokenSeesItsOwnPurgedDeletesAndNoOthers() throws IOException {
    delete(ROOT, "start=1&extra_label=db=staff");
    delete(GRID, "start=2");
    delete(ROOT, "start=3");
    delete(ROOT, "start=4&extra_filters=" + StoreClient.escape("{db!='grid'}"));
    as(ROOT).open("POST", "/api/v1/admin/tsdb/clean_tombstones").close();

    assertThat(as(ROOT).get("/admin/deletes")).hasSize(4);
    assertThat(as(GRID).get("/admin/deletes"))
        .singleElement()
        .asString()
        .contains("purged", "1970-01-01T00:00:02Z");
  }

  private static void delete(String token, String parameters) throws IOException {
    as(token).open("POST", "/api/v1/admin/tsdb/delete_series?match=m&" + parameters).close();
  }

  private static StoreClient as(String token) {
    return new StoreClient(cluster.client().urls(), token);
  }
}
