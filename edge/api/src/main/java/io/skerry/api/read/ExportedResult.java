package io.skerry.api.read;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.plan.Result;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.util.Arrays;

/** A range query's result, for the writers of exports. */
record ExportedResult(Result.Matrix result, JsonResponse out) implements ExportEndpoint.Source {
  @Override
  public void send(SeriesStreamReader.Listener writer, boolean timestampsFirst) throws IOException {
    for (Result.Series series : result.series()) {
      byte[] key = series.labels().key();
      long[] nanos = Arrays.stream(series.millis()).map(ExportedResult::toNanos).toArray();
      long[] bits = Arrays.stream(series.values()).mapToLong(Double::doubleToLongBits).toArray();
      writer.begin(new SeriesKey().set(series.labels().metric(), key, 0, key.length));
      if (timestampsFirst) {
        writer.timestamps(nanos, nanos.length, false);
      }
      writer.numbers(Points.FLOAT, bits, bits.length);
      if (!timestampsFirst) {
        writer.timestamps(nanos, nanos.length, false);
      }
      writer.end();
      out.sendIfFull();
    }
  }

  private static long toNanos(long millis) {
    if (Math.abs(millis) > Grid.STORABLE_MILLIS_MAX) {
      throw QueryException.badRequest("an export's times must lie within the years 1678 to 2261");
    }
    return Grid.firstNano(millis);
  }
}
