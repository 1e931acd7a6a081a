package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.Waiver;
import io.skerry.series.Selection;
import io.skerry.storage.data.LoggedPoints;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.StorageSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A region's unflushed log goes through every stage of a table's life, and then loses entries. A
 * point may go only with its own entry. If two are lost, it may also go with the one that named its
 * labels or its metric.
 */
class TableLifeTest {
  private static final StorageSettings SETTINGS =
      StorageSettings.tiny().withWriteBufferBytes(1 << 20).withFlushAge(Duration.ofHours(1));
  private static final long LAST = 27;

  static LongStream entries() {
    return LongStream.rangeClosed(2, LAST);
  }

  @ParameterizedTest
  @MethodSource("entries")
  void oneOrTwoLostEntriesCostOnlyWhatTheyNamed(long first) throws IOException {
    for (long second = first; second <= LAST; second++) {
      Life life = new Life(List.of(first, second));
      life.check(life.export());
      life.recover();
      life.check(life.shown());
      life.write(0, 99);
      life.rig.flush(0);
      life.failOver();
      life.check(life.shown());
    }
  }

  @ParameterizedTest
  @MethodSource("entries")
  void aReplayThatFlushesAndFailsOverLosesNoMore(long lost) throws IOException {
    for (long next = lost + 2; next <= LAST; next++) {
      Life life = new Life(List.of(lost));
      life.holdReplayAt(next);
      life.recover();
      life.rig.askToFlush(0);
      life.rig.runMillis(500);
      life.holdReplayAt(0);
      life.failOver();
      life.check(life.shown());
    }
  }

  private static final class Life {
    private static final int METRIC = -1;

    final Rig rig = new Rig(1, 1, SETTINGS);
    private final List<Long> lost;

    /** For each point, the entries without which it may be missing. */
    private final Map<String, List<Long>> needs = new TreeMap<>();

    /** The entry that first named each device, in the table and in the numbers now in use. */
    private final Map<Integer, Long> namedInTable = new HashMap<>();

    private Map<Integer, Long> named = namedInTable;
    private final Set<Integer> provisional = new HashSet<>();
    private long nanos;
    private long heldAt;

    Life(List<Long> lost) {

      this.lost = lost;

      write(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
      rig.flush(0);
      rig.world.store().failPuts(key -> key.startsWith("regions/"));
      write(0, 1);
      write(2, 10);

      failOverWithoutTheTable();
      write(0, 11);
      write(1, 10);
      failOverWithoutTheTable();
      write(2);
      write(12);
      write(3, 11, 12);
      write(13);
      write(2, 13);
      loadTheTable();
      write(0, 1, 2, 3, 4, 10, 11, 12, 13);
      write(5, 14);

      failOver();
      loadTheTable();
      write(0, 13);
      write(1, 14);
      write(6, 12, 15);

      restartTable();
      write(7, 16);
      write(0, 7);
      failOverWithoutTheTable();
      write(17, 0);
      loadTheTable();
      write(0, 7, 16, 17);
      write(1, 17);
      assertThat(last()).isEqualTo(LAST);
      assertThat(shown()).isEqualTo(needs.keySet());
      rig.log.setLost(0, lost);
      rig.world
          .network()
          .addFilter(
              (_, _, message) ->
                  !(message instanceof LogMessage.Read read
                      && read.replay()
                      && read.fromSequence() == heldAt));
    }

    void write(int... devices) {
      Slice batch = Devices.batch(++nanos, devices);
      rig.host("g1").post(() -> rig.sender.write(0, batch));
      rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) == nanos);
      boolean ofTable = leader().intake().numbersOutliveFlush();
      if (ofTable) {
        // The entry before this one has named them again.
        provisional.forEach(device -> namedInTable.put(device, last() - 1));
        provisional.clear();
      }
      named.putIfAbsent(METRIC, last());
      for (int device : devices) {
        named.putIfAbsent(device, last());
        if (!ofTable && !namedInTable.containsKey(device)) {
          provisional.add(device);
        }
        List<Long> entries =
            Set.copyOf(lost).size() == 1
                ? List.of(last())
                : List.of(last(), named.get(device), named.get(METRIC));
        needs.put(Devices.point(device, nanos), last() > LAST ? List.of() : entries);
      }
    }

    void failOver() {
      String old = rig.owner(0);
      rig.host(old).kill();
      rig.start(old);
      rig.lead(old.equals("s1") ? "s2" : "s1", 0);
    }

    private void failOverWithoutTheTable() {
      rig.world.store().failGets(key -> key.endsWith(".table"));
      failOver();
      named = new HashMap<>();
    }

    private void loadTheTable() {
      rig.world.store().failGets(_ -> false);
      rig.await("the table", leader().intake()::numbersOutliveFlush);
      named = namedInTable;
    }

    private void restartTable() {
      long before = last();
      rig.host(rig.owner(0)).post(leader()::restartTable);
      rig.await("a new table", () -> last() > before);
      namedInTable.clear();
    }

    /** No replay gets that entry; 0 for none. */
    void holdReplayAt(long sequence) {
      heldAt = sequence;
      List<Long> unserved = new ArrayList<>(lost);
      unserved.add(sequence);
      rig.log.setLost(0, unserved);
    }

    void recover() throws IOException {
      rig.host(rig.owner(0)).kill();
      rig.world.store().failPuts(_ -> false);
      new Baseline(100, List.of()).store(rig.world.store(), 0);
      new Waiver(List.of(new Waiver.Region(0, LAST))).store(rig.world.store(), 0, 100);
      rig.start(rig.owner(0));
      failOver();
      rig.await(
          "the replay",
          () -> leader().data().applied() >= (heldAt > 0 ? heldAt - 1 : Math.min(LAST, last())));
    }

    Set<String> export() throws IOException {
      Set<String> exported = new TreeSet<>();
      var points =
          new LoggedPoints(
              rig.world.store(),
              rig.world.cluster(),
              0,
              rig.log.state(0).checkpoint(),
              buffer -> exported.addAll(Devices.pointsOf(buffer.scan(Selection.of()))));
      entries()
          .filter(sequence -> !lost.contains(sequence))
          .forEach(sequence -> points.add(rig.log.entries(0).get((int) sequence - 1), sequence));
      assertThat(points.finish(LAST)).isFalse();
      needs.keySet().stream().filter(flushed -> flushed.endsWith("@1")).forEach(exported::add);
      return exported;
    }

    Set<String> shown() {
      return Devices.shownBy(rig, rig.owner(0));
    }

    void check(Set<String> points) {
      assertThat(points)
          .as("without entries %s", lost)
          .isSubsetOf(needs.keySet())
          .containsAll(
              needs.keySet().stream()
                  .filter(point -> Collections.disjoint(needs.get(point), lost))
                  .toList());
    }

    private Leader leader() {
      return rig.node(rig.owner(0)).regions().get(0).openLeader();
    }

    private long last() {
      return rig.log.state(0).nextSequence() - 1;
    }
  }
}
