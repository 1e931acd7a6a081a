package io.skerry.promql.pipeline;

import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A further scan of the same snapshot, for series that a {@link FragmentRunner} has put off.
 *
 * @param wanted if not null, the scan may pass over the series that fail it
 * @param inParts whether a long series may come {@linkplain io.skerry.series.SeriesCursor#nextPart
 *     in parts}
 */
public record Rereading(
    Selection selection, @Nullable Predicate<SeriesKey> wanted, boolean inParts) {}
