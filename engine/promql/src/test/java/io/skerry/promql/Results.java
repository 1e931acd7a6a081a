package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.plan.Result;
import io.skerry.series.Labels;
import java.util.Comparator;
import java.util.List;

/** Compares answers. */
final class Results {
  private Results() {}

  static List<Result.Series> series(Result result) {
    return switch (result) {
      case Result.Vector vector -> vector.series();
      case Result.Matrix matrix -> matrix.series();
      case Result.Scalar(long millis, double value) ->
          List.of(new Result.Series(Labels.EMPTY, new long[] {millis}, new double[] {value}));
      case Result.Text _ -> List.of();
    };
  }

  static void assertSame(
      List<Result.Series> actual, List<Result.Series> expected, boolean ordered, double tolerance) {
    Comparator<Result.Series> order =
        ordered ? (_, _) -> 0 : Comparator.comparing(Result.Series::labels);
    List<Result.Series> got = actual.stream().sorted(order).toList();
    List<Result.Series> wanted = expected.stream().sorted(order).toList();
    assertThat(got.stream().map(Result.Series::labels).toList())
        .isEqualTo(wanted.stream().map(Result.Series::labels).toList());
    for (int i = 0; i < got.size(); i++) {
      assertThat(got.get(i).millis())
          .as("times of %s", got.get(i).labels())
          .isEqualTo(wanted.get(i).millis());
      for (int point = 0; point < got.get(i).values().length; point++) {
        double a = got.get(i).values()[point];
        double b = wanted.get(i).values()[point];
        boolean close =
            Math.abs(a - b) / Math.min(Math.abs(a) + Math.abs(b), Double.MAX_VALUE) < tolerance;
        assertThat(a == b || (Double.isNaN(a) && Double.isNaN(b)) || close)
            .as("%s: got %s, expected %s", got.get(i).labels(), a, b)
            .isTrue();
      }
    }
  }
}
