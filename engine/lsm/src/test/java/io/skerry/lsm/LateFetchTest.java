package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.cache.DiskCache;
import io.skerry.lsm.cache.LocalFiles;
import io.skerry.testkit.WatchedStore;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A purge wipes the cache while the store's answer to a read is still on its way. */
final class LateFetchTest {
  @Test
  void itsBytesReachTheReaderButNotTheDisk() {
    Fixtures fixtures = new Fixtures();
    fixtures.objects.put("erased", Slice.of(new byte[100]));
    Queue<Runnable> duringAFetch = new ArrayDeque<>();
    var store =
        new WatchedStore(
            fixtures.objects,
            _ -> {
              while (!duringAFetch.isEmpty()) {
                duringAFetch.remove().run();
              }
            });
    var disk =
        new DiskCache(fixtures.disk(), 1 << 20, fixtures.metrics.gauge("bytes", "Cached"), () -> 0);
    CachedObjects objects =
        new CachedObjects(store, disk, new LocalFiles(disk, () -> 0), fixtures.metrics);

    duringAFetch.add(() -> objects.sweep(Set.of()));
    duringAFetch.add(() -> objects.sweep(Set.of()));
    assertThat(objects.read("erased", 100, 0, 100, () -> true, Slice::toArray)).hasSize(100);
    assertThat(fixtures.diskBytes()).isZero();

    assertThat(objects.read("erased", 100, 0, 100, () -> true, Slice::toArray)).hasSize(100);
    assertThat(objects.isLocal("erased", 100)).isTrue();
  }
}
