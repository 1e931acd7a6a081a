package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.net.Ports;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Runs against a real MinIO process, if {@code minio} is on the path. */
class S3StoreTest extends ObjectStoreContract {
  private static final String KEY = "skerry-test";
  private static final Ports PORTS = new Ports();

  private static Process minio;
  private static URI endpoint;

  @BeforeAll
  static void startMinio(@TempDir Path directory) throws Exception {
    Installed.require("minio");
    endpoint = URI.create("http://127.0.0.1:" + PORTS.take());
    Files.createDirectories(directory.resolve("data/bucket"));
    ProcessBuilder builder =
        new ProcessBuilder(
                "minio",
                "server",
                "--certs-dir",
                "certs",
                "--address",
                endpoint.getAuthority(),
                "data")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER", KEY,
                "MINIO_ROOT_PASSWORD", KEY,
                "MINIO_UPDATE", "off",
                "MINIO_BROWSER", "off",
                "MINIO_CALLHOME_ENABLE", "off"));
    minio = builder.start();
    ObjectStore probe = open("s3://bucket");
    for (int attempt = 0; ; attempt++) {
      try {
        probe.list("probe/");
        return;
      } catch (IOException starting) {
        assertThat(attempt).as("MinIO starts: %s", starting).isLessThan(100);
        Thread.sleep(200);
      }
    }
  }

  @AfterAll
  static void stopMinio() throws InterruptedException {
    if (minio != null) {
      minio.destroyForcibly().waitFor();
    }
  }

  private static ObjectStore open(String location) throws IOException {
    return new S3Store(
        location,
        new S3Store.Service(endpoint, "us-east-1", true),
        StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, KEY)),
        Duration.ofSeconds(30));
  }

  @Override
  ObjectStore emptyStore() throws IOException {
    return open("s3://bucket/" + UUID.randomUUID() + "/");
  }

  @Test
  void aPrefixMayHoldWhatUrlsAndXmlEscape() throws IOException {
    ObjectStore store = open("s3://bucket/r&d <é> 100%+?#=*~");
    assertThat(store.putIfAbsent("a/key", ONE)).isTrue();
    assertThat(store.get("a/key")).contains(ONE.toArray());
    assertThat(store.list("a/")).containsExactly("a/key");
    store.deleteAll(List.of("a/key"));
    assertThat(store.get("a/key")).isEmpty();
  }

  @Test
  void listingsAndDeletionsGoOnPastAThousandKeys() throws IOException {
    ObjectStore store = emptyStore();
    List<String> keys = IntStream.range(1000, 2002).mapToObj(number -> "a/" + number).toList();
    for (String key : keys) {
      store.put(key, ONE);
    }
    assertThat(store.list("a/")).isEqualTo(keys);
    store.deleteAll(keys);
    assertThat(store.list("a/")).isEmpty();
  }

  @Test
  void minioPassesTheStoreCheck() throws IOException {
    StoreCheck.run(open("s3://bucket/checked"));
    assertThat(open("s3://bucket").list("checked/")).isEmpty();
  }

  @Test
  void folderMarkersAndHiddenFilesAreNotListed() throws IOException {
    ObjectStore store = emptyStore();
    store.put("a/folder/", Slice.EMPTY);
    store.put("a/.DS_Store", ONE);
    store.put("a/key", ONE);
    assertThat(store.list("a/")).containsExactly("a/key");
  }

  @Test
  void aMissingBucketNeverPassesForAnEmptyStore() {
    assertThatIOException().isThrownBy(() -> open("s3://absent/prefix").get("a/key"));
  }
}
