package io.skerry.base.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class CodecTest {
  sealed interface Tree {}

  @Tag(1)
  record Leaf(boolean flag, int small, long large, double real, String text, Role role, Slice raw)
      implements Tree {}

  @Tag(7)
  record Branch(List<Tree> children, Map<String, Long> weights, Optional<Integer> limit)
      implements Tree {}

  private static final Tree TREE =
      new Branch(
          List.of(
              new Leaf(
                  true, -1, Long.MIN_VALUE, -0.0, "Tromsø", Role.LOG, Slice.of(new byte[] {1})),
              new Branch(List.of(), Map.of(), Optional.empty())),
          Map.of("a", Long.MAX_VALUE),
          Optional.of(300));
  private static final StoredFormat<Tree> FORMAT = StoredFormat.of("tree", 1, Tree.class);

  @Test
  void readsBackWhatItWrote() {
    assertThat(FORMAT.decode(FORMAT.encode(TREE))).isEqualTo(TREE);
  }

  @Test
  void everyCutIsMalformed() {
    Slice whole = Slice.of(FORMAT.codec().encode(TREE));
    for (int length = 0; length < whole.length(); length++) {
      Slice cut = whole.slice(0, length);
      assertThatThrownBy(() -> FORMAT.codec().decode(cut)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void garbledBytesGiveAValueOrMalformed() {
    SplittableRandom random = new SplittableRandom(1);
    int malformed = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = FORMAT.codec().encode(TREE);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(FORMAT.codec().decode(Slice.of(bytes))).isNotNull();
      } catch (MalformedException _) {
        malformed++;
      }
    }
    assertThat(malformed).isBetween(1, 19_999);
  }

  @Test
  void aStoredValueDetectsEveryFlippedBit() {
    for (int bit = 0; bit < FORMAT.encode(TREE).length() * 8; bit++) {
      byte[] bytes = FORMAT.encode(TREE).toArray();
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> FORMAT.decode(bytes)).hasMessageContaining("damaged");
    }
  }

  @Test
  void aStoredValueOfAnotherVersionIsNamed() {
    Slice later = StoredFormat.of("tree", 2, Tree.class).encode(TREE);
    assertThatThrownBy(() -> FORMAT.decode(later)).hasMessageContaining("tree version 2");
  }
}
