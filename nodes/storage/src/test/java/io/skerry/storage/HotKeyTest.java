package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.rows.Keys;
import io.skerry.storage.intake.HotKey;
import io.skerry.storage.services.Lineage;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class HotKeyTest {
  private final HotKey finder =
      new HotKey(new Lineage(new ClusterSpec("", 1, List.of("site"), List.of(List.of()))));

  private void write(int rows, IntFunction<String> site) {
    for (int row = 0; row < rows; row++) {
      finder.sample(Keys.encode(Map.of("site", site.apply(row), "device", "d" + row)));
    }
  }

  @Test
  void rowsWithoutPartitionLabelsAreNotOneKey() {
    write(200, _ -> "");
    assertThat(finder.name()).isEmpty();

    for (int row = 0; row < 200; row++) {
      finder.sample(Keys.encode(Map.of("device", "d1")));
    }
    assertThat(finder.name()).isEqualTo("{device=\"d1\"}");
  }

  @Test
  void namesAKeyOnlyWhileItHasMostOfTheWrites() {
    write(200, row -> row % 2 == 0 ? "a" : "other" + row);
    assertThat(finder.name()).isEmpty();
    write(200, row -> row % 10 == 0 ? "other" + row : "a");
    assertThat(finder.name()).isEqualTo("{site=\"a\"}");
    write(200, _ -> "b");
    assertThat(finder.name()).isEqualTo("{site=\"b\"}");
    write(200, row -> "other" + row);
    assertThat(finder.name()).isEmpty();
  }
}
