package io.skerry.lsm.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PackedKeysTest {
  private static PackedKeys keys(String... texts) {
    int[] starts = new int[texts.length + 1];
    for (int at = 0; at < texts.length; at++) {
      starts[at + 1] = starts[at] + texts[at].length();
    }
    return new PackedKeys(String.join("", texts).getBytes(UTF_8), starts);
  }

  @Test
  void aPrefixSortsFirstEvenIfZerosFollowIt() {
    assertThat(keys("ab\0\0", "ab", "b", "", "ab\0").sortedOrder()).containsExactly(3, 1, 4, 0, 2);
  }

  @Test
  void equalStringsAreInTheOrderOfTheirNumbers() {
    assertThat(keys("ab", "1234567", "ab", "1234567").sortedOrder()).containsExactly(1, 3, 0, 2);
  }
}
