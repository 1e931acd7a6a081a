package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Disk;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.cache.DiskCache;
import io.skerry.lsm.cache.LocalFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The cache's disk hangs, and later does all that it was asked meanwhile. */
final class HungCacheDiskTest implements Disk.Impatient {
  private final Fixtures fixtures = new Fixtures();
  private final List<Disk.Work<?>> givenUp = new ArrayList<>();
  private boolean hung;

  @Override
  public <T> T call(Disk.Work<T> work) throws IOException {
    if (!hung) {
      return work.run();
    }
    if (givenUp.isEmpty()) {
      givenUp.add(work);
    }
    throw new InterruptedIOException();
  }

  @Test
  void itIsOnlyAMissAndAPurgeStillLeavesNothing() throws IOException {
    var cache = new DiskCache(disk(), 1 << 20, fixtures.metrics.gauge("bytes", "Cached"), () -> 0);
    var objects =
        new CachedObjects(
            fixtures.objects, cache, new LocalFiles(cache, () -> 0), fixtures.metrics);
    objects.put("kept", Slice.of(new byte[7]));
    objects.put("old", Slice.of(new byte[100]));

    hung = true;
    objects.put("new", Slice.of(new byte[100]));
    for (String name : List.of("old", "new")) {
      assertThat(objects.read(name, 100, 0, 100, () -> true, Slice::toArray)).hasSize(100);
    }
    assertThatThrownBy(() -> objects.sweep(Set.of("kept")))
        .isInstanceOf(UncheckedIOException.class);

    hung = false;
    givenUp.getFirst().run();
    assertThat(fixtures.diskBytes()).isEqualTo(207);
    objects.sweep(Set.of("kept"));
    assertThat(fixtures.diskBytes()).isEqualTo(7);
  }

  @Test
  void aCopyThatIsAskedForMeanwhileIsKept() {
    var cache = new DiskCache(disk(), 1 << 20, fixtures.metrics.gauge("bytes", "Cached"), () -> 0);
    cache.put("a", 0, Slice.of(new byte[100]));
    hung = true;
    assertThat(cache.read("a", 0, 100)).isEmpty();
    hung = false;
    assertThat(cache.read("a", 0, 100)).isPresent();
  }

  @Test
  void aSpilledFileIsLostByOneLongStallButNotByTwoBriefOnes() throws IOException {
    long[] nanos = {0};
    var cache = new DiskCache(disk(), 1 << 20, fixtures.metrics.gauge("bytes", "Cached"), () -> 0);
    var local = new LocalFiles(cache, () -> nanos[0]);
    List<String> lost = new ArrayList<>();
    local.onLost(lost::add);
    local.add("a", Slice.of(new byte[100]));
    local.moveToDisk("a", 0);
    hung = true;
    for (int second : List.of(0, 1, 7200, 7203, 7206)) {
      assertThat(lost).isEmpty();
      nanos[0] = second * 1_000_000_000L;
      assertThatThrownBy(() -> local.readWhole("a"));
    }
    assertThat(lost).containsExactly("a");
  }

  private Disk disk() {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              assertThat(hung).as("a call that would never return").isFalse();
              return method.getName().equals("newImpatient")
                  ? this
                  : method.invoke(fixtures.disk(), arguments);
            });
  }
}
