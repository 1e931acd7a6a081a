package io.skerry.lsm.coding;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.series.Floats;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LastWritesTest {
  @Test
  void ofOverlappingRunsEachTimeKeepsItsLastValue() {
    checkRuns(8, 2);
  }

  @Test
  void soItDoesWhereLongStretchesAreWrittenAgain() {
    checkRuns(10, 200);
  }

  /**
   * Runs have under two to the power of {@code lengthBits} points, and skip a time now and then.
   */
  private static void checkRuns(int lengthBits, int stepsPerGap) {
    Column column = new Column();
    for (int seed = 0; seed < 3000; seed++) {
      var random = new SplittableRandom(seed);
      Map<Long, Double> expected = new TreeMap<>();
      column.clear();
      int longestRun = 1 << random.nextInt(lengthBits);
      for (int runs = 1 + random.nextInt(20); runs > 0; runs--) {
        long time = random.nextInt(-100, 100);
        for (int left = 1 + random.nextInt(longestRun); left > 0; left--) {
          int at = column.extend(1);
          column.times()[at] = time;
          column.numbers()[at] = at;
          column.tags()[at] = 1;
          expected.put(time, at / 10.0);
          time += 1 + (random.nextInt(stepsPerGap) == stepsPerGap - 1 ? 1 : 0);
        }
      }
      column.resolve();
      Floats found = requireNonNull(column.asFiniteFloats());
      assertThat(Arrays.stream(found.timestamps(), 0, found.size()).boxed().toArray())
          .as("seed %d", seed)
          .isEqualTo(expected.keySet().toArray());
      assertThat(Arrays.stream(found.values(), 0, found.size()).boxed().toArray())
          .as("seed %d", seed)
          .isEqualTo(expected.values().toArray());
    }
  }

  @Test
  void knowingWhichTimesAscendChangesNoResult() {
    Column told = new Column();
    Column untold = new Column();
    for (int seed = 0; seed < 20_000; seed++) {
      change(told, true, new SplittableRandom(seed));
      change(untold, false, new SplittableRandom(seed));
      assertThat(Arrays.copyOf(told.times(), told.size()))
          .as("seed %d", seed)
          .isEqualTo(Arrays.copyOf(untold.times(), untold.size()));
    }
  }

  private static void change(Column column, boolean tells, SplittableRandom random) {
    int index = random.nextInt(column.size() + 1);
    long time = random.nextInt(30);
    switch (random.nextInt(10)) {
      case 0 -> column.clear();
      case 1 -> column.truncate(index);
      case 2 -> column.dropFirst(index);
      case 3 -> column.erase(index, nanos -> nanos > time);
      case 4 -> column.trimTail(index, time - 10, time);
      case 5 -> column.resolve();
      default -> {
        int first = column.extend(1 + random.nextInt(4));
        for (int at = first; at < column.size(); at++) {
          column.times()[at] = time + at - first;
        }
        if (tells) {
          column.noteAscendingFrom(first);
        }
      }
    }
  }
}
