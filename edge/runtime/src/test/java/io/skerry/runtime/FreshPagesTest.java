package io.skerry.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class FreshPagesTest {
  private static final long HEAP_BYTES = 0x7_0000_0000L - 0x6_1000_0000L;

  private static final List<String> MAPS =
      List.of(
          "610000000-6ff000000 rw-p 00000000 00:00 0 ",
          "6ff000000-700000000 rw-p 02000000 fe:00 17     /opt/sk-erry/aot/storage-1.aot",
          "7f0000000000-7f0400000000 ---p 00000000 00:00 0 ",
          "7f1000000000-7f1004000000 rw-p 00000000 00:00 0 ",
          "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0    [vsyscall]");

  @Test
  void theHeapIsTheLargestWritableMapping() {
    assertThat(FreshPages.heapIn(MAPS, HEAP_BYTES))
        .contains(new FreshPages.Mapping(0x6_1000_0000L, 0x6_ff00_0000L));
  }

  @Test
  void aHeapThatIsNotCommittedWholeIsLeftAlone() {
    assertThat(FreshPages.heapIn(MAPS, 2 * HEAP_BYTES)).isEmpty();
  }
}
