package io.skerry.lsm.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.lsm.cache.MemoryCache.Slot;
import io.skerry.lsm.cache.MemoryCache.Worth;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class MemoryCacheTest {
  private static final int CAPACITY = 100_000;

  private final MemoryCache cache =
      new MemoryCache(CAPACITY, used -> assertThat(used).isLessThanOrEqualTo(CAPACITY));

  @Test
  void aFloodOfPagesSparesTheListsThatAreUsedAndTakesTheRoomOfTheOthers() {
    List<Slot<String>> used = add(30, Worth.MIDDLE);
    List<Slot<String>> unused = add(50, Worth.HIGH);
    for (int round = 0; round < 30; round++) {
      add(150, Worth.LOW);
      assertThat(used).allMatch(slot -> slot.get() != null);
    }
    assertThat(unused).allMatch(Slot::isEmpty);
  }

  @Test
  void aFloodOfListsLeavesPagesSomeRoom() {
    List<Slot<String>> pages = add(10, Worth.LOW);
    add(1000, Worth.HIGH);
    assertThat(pages).noneMatch(Slot::isEmpty);
  }

  private List<Slot<String>> add(int count, Worth worth) {
    return Stream.generate(() -> cache.add("", 1000, worth, MemoryCache.NOTHING))
        .limit(count)
        .toList();
  }
}
