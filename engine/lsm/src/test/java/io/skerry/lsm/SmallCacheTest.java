package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.cache.CachedObjects;
import io.skerry.lsm.cache.DiskCache;
import io.skerry.lsm.cache.LocalFiles;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The disk cache holds four of eight young files, of which readers want one page each. */
final class SmallCacheTest {
  private static final int FILES = 8;
  private static final int FILE_BYTES = 1 << 20;
  private static final int PAGE_BYTES = 4 << 10;

  private final Fixtures fixtures = new Fixtures();
  private final CachedObjects objects;
  private long nanos;

  SmallCacheTest() {
    var gauge = fixtures.metrics.gauge("bytes", "Cached");
    var disk = new DiskCache(fixtures.disk(), FILE_BYTES * 9L / 2, gauge, () -> nanos);
    objects =
        new CachedObjects(fixtures.objects, disk, new LocalFiles(disk, () -> 0), fixtures.metrics);
    for (int file = 0; file < FILES; file++) {
      fixtures.objects.put("f" + file, Slice.of(new byte[FILE_BYTES]));
    }
  }

  @Test
  void wholeFilesPushOutNoPageThatIsRead() {
    readAll();
    for (int file = 0; file < FILES; file++) {
      assertThat(objects.isLocal("f" + file, 0, PAGE_BYTES)).isTrue();
      assertThat(objects.isLocal("f" + file, FILE_BYTES)).isEqualTo(file < 3);
    }
  }

  @Test
  void aCacheThatIsLargerThanItsDiskLeavesSomeOfThatFree() {
    fixtures.diskCapacity = 4L * FILE_BYTES;
    var gauge = fixtures.metrics.gauge("bytes", "Cached");
    var cache = new DiskCache(fixtures.disk(), 16L * FILE_BYTES, gauge, () -> nanos);
    for (int file = 0; file < 10; file++) {
      cache.put("f" + file, 0, Slice.of(new byte[FILE_BYTES]));
    }
    assertThat(fixtures.diskBytes()).isEqualTo(3L * FILE_BYTES);
    assertThat(cache.has("f9", 0, FILE_BYTES)).isTrue();
  }

  @Test
  void theyTakeTheRoomOfWhatIsUnreadForAnHour() {
    readAll();
    nanos += Duration.ofMinutes(61).toNanos();
    read(1, 0);
    read(7, PAGE_BYTES);
    assertThat(objects.isLocal("f7", FILE_BYTES)).isTrue();
    assertThat(objects.isLocal("f1", FILE_BYTES)).isTrue();
  }

  private void readAll() {
    for (int file = 0; file < FILES; file++) {
      read(file, 0);
    }
  }

  private void read(int file, int offset) {
    byte[] page =
        objects.readFromWhole(
            "f" + file, FILE_BYTES, offset, PAGE_BYTES, () -> false, Slice::toArray);
    assertThat(page).hasSize(PAGE_BYTES);
  }
}
