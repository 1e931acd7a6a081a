package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreCallsTest {
  private final List<String> calls = new ArrayList<>();

  @Test
  void theSweepsOfManyRegionsAreSpreadAndStillComeEachHalfHour() {
    Rig rig = new Rig(1, 60, Rig.UNSETTLED.withDeletionDelay(Duration.ofMinutes(1)));
    for (int region = 0; region < 60; region++) {
      rig.write(region, 1, 0);
      rig.flush(region);
    }
    rig.world.store().watch(calls::add);
    long most = 0;
    for (int second = 0; second < 33 * 60; second += 10) {
      long before = count("LIST regions/");
      rig.runMillis(10_000);
      most = Math.max(most, count("LIST regions/") - before);
    }
    assertThat(calls.stream().filter(call -> call.startsWith("LIST regions/")))
        .hasSize(60)
        .doesNotHaveDuplicates();
    assertThat(most).isLessThan(20);
  }

  @Test
  void aStoresLatencyDoesNotKeepARegionToOneUploadAtATime() {
    Rig rig = new Rig(1, 1, Rig.UNSETTLED.withWriteBufferBytes(4 << 20));
    rig.world.store().delayPuts(_ -> true, Duration.ofMillis(1_500));
    rig.world.store().watch(calls::add);
    for (int flushes = 0; flushes < 80; flushes++) {
      rig.write(0, 1, 0);
      rig.askToFlush(0);
      rig.runMillis(500);
    }
    assertThat(rig.log.state(0).checkpoint().sequence()).isGreaterThan(60);
  }

  @Test
  void noMergeBeginsWhileAnEmptyPutTakesSeconds() {
    Rig rig = new Rig(1, 1, Rig.UNSETTLED);
    int width = Rig.UNSETTLED.lsm().mergeFiles();
    rig.world.store().delayPuts(key -> key.endsWith(".proof"), Duration.ofSeconds(3));
    for (int files = 0; files < width; files++) {
      rig.write(0, 1, 0);
      rig.flush(0);
    }
    rig.runMillis(10_000);
    assertThat(rig.manifest(0).files()).hasSize(width);
    rig.runMillis(30_000);
    assertThat(rig.manifest(0).files()).hasSizeLessThan(width);
  }

  private long count(String kind) {
    return calls.stream().filter(call -> call.startsWith(kind)).count();
  }
}
