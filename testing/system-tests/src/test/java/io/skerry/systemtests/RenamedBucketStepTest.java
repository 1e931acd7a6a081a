package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the changelog's step that moves a bucket of 0.4.0 to its new name, as it is written. */
class RenamedBucketStepTest {
  private static final Pattern STEP = Pattern.compile("`(skerry export '\\{db=\"grid/raw\"[^`]*)`");
  private static final Path BIN = Path.of(Programs.skerry()).getParent();

  @TempDir private Path dir;

  @Test
  void itKeepsWhatWasCorrectedSinceTheUpgrade() throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      assertThat(
              cluster
                  .write("m,db=grid/raw v=111 1000000\nm,db=grid/raw v=333 2000000")
                  .statusCode())
          .isEqualTo(204);
      assertThat(cluster.write("m,db=grid,rp=raw v=222 1000000").statusCode()).isEqualTo(204);
      run(cluster.url(), step());
      assertThat(run(cluster.url(), "skerry export '{rp=\"raw\"}'")).contains("[222,333]");
    }
  }

  @Test
  void itDoesSoThoughAnOldPointHasExpiredSinceTheExport() throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      long now = System.currentTimeMillis() * 1_000_000;
      String lines =
          "m,db=grid/raw v=1 1000000\nm,db=grid/raw v=111 %d\nm,db=grid,rp=raw v=222 %d"
              .formatted(now, now);
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      // Only the new name has the period, so the export still has the point that it excludes.
      cluster
          .client()
          .post("/admin/retention?period=1d&confirm=true&match=" + escape("{rp='raw'}"));
      assertThatThrownBy(() -> run(cluster.url(), step())).hasMessageContaining("retention");
      assertThat(run(cluster.url(), "skerry export '{rp=\"raw\"}'")).contains("[222]");
    }
  }

  @Test
  void itKeepsATagNamedRpAsAWriteNowDoes() throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      String lines =
          """
          other,db=grid/raw,rp=x v=1 1000000
          same,db=grid/raw,rp=raw v=2 1000000
          other,db=grid,rp=raw,exported_rp=x v=3 2000000
          same,db=grid,rp=raw v=4 2000000
          """;
      assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      run(cluster.url(), step());
      assertThat(run(cluster.url(), "skerry export '{db=\"grid\",rp=\"raw\"}'"))
          .contains("[1,3]", "[2,4]");
    }
  }

  @Test
  void itFailsIfItsExportDoes() throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      String failingExports = "skerry() { [ $1 != export ] && command skerry \"$@\"; }; " + step();
      assertThatThrownBy(() -> run(cluster.url(), failingExports)).isInstanceOf(IOException.class);
    }
  }

  private static String step() throws IOException {
    Matcher step = STEP.matcher(Files.readString(BIN.resolveSibling("CHANGELOG.md")));
    assertThat(step.find()).isTrue();
    return step.group(1);
  }

  private String run(URI gateway, String commands) throws IOException, InterruptedException {
    return Programs.run(
        "env",
        "--chdir=" + dir,
        "PATH=" + BIN + ":" + System.getenv("PATH"),
        "SKERRY_URL=" + gateway,
        "bash",
        "-c",
        commands);
  }
}
