package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.lsm.file.FileIndex;
import io.skerry.lsm.scan.Source;
import io.skerry.series.LabelSink;
import io.skerry.series.ScanGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Reads a file's label values straight from a store, for those who have no caches. */
public final class FileLabels {
  private FileLabels() {}

  /**
   * Blocks. Reports each of the labels with each of its values, maybe repeatedly. Any of them may
   * have been the replica label, so each also gets the file's replicas.
   */
  public static void read(
      ObjectStore store, FileInfo file, Set<String> labels, BiConsumer<String, String> onValue)
      throws IOException {
    try {
      FileIndex index =
          OpenFiles.index(
              file, range(store, file, file.bytes() - file.indexBytes(), file.indexBytes()));
      Map<Integer, Slice> pages = new HashMap<>();
      Source source =
          index.source(
              number ->
                  pages.computeIfAbsent(
                      number,
                      page ->
                          index.checkPage(
                              page,
                              range(store, file, index.pageOffset(page), index.pageLength(page)))));
      for (String label : labels) {
        source.labelValues(
            label.getBytes(UTF_8),
            ScanGuard.NONE,
            LabelSink.of(value -> onValue.accept(label, value)));
        source.labelValues(
            new byte[0],
            ScanGuard.NONE,
            (mark, from, to) -> {
              onValue.accept(label, new String(mark, from, to - from - 1, UTF_8));
              return true;
            });
      }
    } catch (UncheckedIOException failure) {
      throw new IOException("cannot read " + file.name() + ": " + failure.getCause(), failure);
    } catch (MalformedException damage) {
      throw new MalformedException(file.name() + " is damaged: " + damage.getMessage());
    }
  }

  private static Slice range(ObjectStore store, FileInfo file, long offset, int length) {
    try {
      return Slice.of(store.getRange(file.name(), offset, length));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
