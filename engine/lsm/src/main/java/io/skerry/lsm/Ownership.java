package io.skerry.lsm;

import io.skerry.series.SeriesKey;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which part of its files is a region's own, since a split leaves files shared. Thread-safe. */
@FunctionalInterface
public interface Ownership {
  Ownership WHOLE = _ -> null;

  /** A test for the file's series that belong to other regions; null if it has none. */
  @Nullable Predicate<SeriesKey> foreignIn(FileInfo file);
}
