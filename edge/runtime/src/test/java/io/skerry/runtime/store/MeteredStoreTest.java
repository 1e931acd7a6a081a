package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.runtime.PrometheusMetrics;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MeteredStoreTest {
  @Test
  void aSmallUploadPassesALargeOneUnderTheLimit(@TempDir Path directory) throws Exception {
    var store = new MeteredStore(new DirectoryStore(directory), 1_000, new PrometheusMetrics());
    var large = new FutureTask<>(() -> store.putIfAbsent("merged", Slice.of(new byte[2_000])));
    Thread uploader = Thread.ofPlatform().start(large);
    while (uploader.getState() != Thread.State.TIMED_WAITING && uploader.isAlive()) {
      Thread.onSpinWait();
    }

    store.put("manifest", Slice.of(new byte[10]));

    assertThat(store.get("merged")).isEmpty();
    assertThat(large.get()).isTrue();
  }
}
