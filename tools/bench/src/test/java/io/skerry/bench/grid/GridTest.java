package io.skerry.bench.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class GridTest {
  @Property(seed = "1", tries = 20)
  void aFloatOfSeventeenDigitsIsTheOneThatItsTextGives(@ForAll long key) {
    for (Field field : Source.PUSHED.fields(10)) {
      for (long pass = -1000; pass < 1000; pass++) {
        long scaled = field.scaled(key & Long.MAX_VALUE, pass, false);
        assertThat(field.toDouble(scaled))
            .isEqualTo(Double.parseDouble(scaled + "e-" + field.decimals()));
      }
    }
  }

  @Property(seed = "1", tries = 60)
  void everyLineIsNewAndLeadsBackToItsBatch(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 3000) int devices,
      @ForAll @IntRange(min = 1, max = 12) int fields,
      @ForAll @IntRange(min = 1, max = 150) int lines,
      @ForAll boolean shuffled,
      @ForAll boolean scattered,
      @ForAll @IntRange(max = 60) int hotPercent) {
    Grid grid =
        new Grid(
            new Workload(
                "g",
                seed,
                (long) devices * fields,
                fields,
                lines,
                shuffled,
                scattered,
                false,
                false,
                hotPercent,
                0,
                1,
                1_800_000_000_000L,
                5000,
                0,
                Population.USUAL));
    Line line = new Line(grid);
    Set<List<Object>> points = new HashSet<>();
    for (int batch = 0; batch < 120; batch++) {
      for (int index = 0; index < lines; index++) {
        grid.fill(batch, index, line);
        Fleet fleet = line.fleet();
        long time = fleet.timestampMillis(line.device(), line.pass());
        assertThat(points.add(List.of(fleet, line.device(), line.firstField(), time))).isTrue();
        assertThat(fleet.passAt(line.device(), time)).isEqualTo(line.pass());
        assertThat(grid.batchOf(fleet, line.device(), line.firstField(), line.pass()))
            .isEqualTo(batch);
        assertThat(grid.passesWithin(fleet, batch + 1)).isGreaterThan(line.pass());
      }
    }
  }
}
