package io.skerry.api.read;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.TypeLabels;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.Division;
import io.skerry.promql.plan.Result;
import io.skerry.query.protocol.Chunks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes an exported result that is larger than a query's memory. Each run of equal steps, such
 * as a month, is read by itself into a {@link Spool} that has a bin for each part of the query's
 * {@link Division}. So the disk holds one month of the fleet, and memory a few of its meters.
 */
final class PartsExport {
  private static final int PARTS_MAX = 256;
  private static final int PIECES_MAX = 256;

  /** The bins' open blocks may take this share of a query's memory. */
  private static final int OPEN_BLOCKS_DIVISOR = 8;

  /** Takes some series of the result. */
  interface Sink {
    void accept(List<Result.Series> series) throws IOException;
  }

  private final Request request;
  private final Evaluation evaluation;
  private final Supplier<Spool> spools;
  private final Division division;
  private final int parts;
  private @Nullable Spool spool;

  /** False once a storage node has failed at such a join. */
  private boolean joinsInRegions = true;

  PartsExport(Request request, Evaluation evaluation, Supplier<Spool> spools, Division division) {
    this.request = request;
    this.evaluation = evaluation;
    this.spools = spools;
    this.division = division;
    parts =
        Math.clamp(
            request.budget().bytesMax() / OPEN_BLOCKS_DIVISOR / Spool.BLOCK_BYTES, 1, PARTS_MAX);
  }

  void run(Query whole, Sink sink) throws IOException {
    for (int slice = 0; slice < whole.sliceCount(); slice++) {
      try (QueryBudget memory = request.budget().newPart();
          QueryBudget bin = request.budget().newPart();
          QueryBudget kept = request.budget().newPart()) {
        kept.reserve((long) parts * Spool.BLOCK_BYTES);
        Query query = read(whole, slice, memory);
        var fragments = new DistinctFragments(query.fragments());
        Spool bins = Objects.requireNonNull(spool);
        query.finishInParts(
            new Iterator<>() {
              private final Iterator<Slice> pieces =
                  IntStream.range(0, parts)
                      .boxed()
                      .flatMap(part -> piecesOf(bins, part, bin))
                      .iterator();

              @Override
              public boolean hasNext() {
                return pieces.hasNext();
              }

              @Override
              public List<List<Partial>> next() {
                return fragments.outputs(pieces.next(), memory);
              }
            },
            kept,
            series -> {
              try {
                sink.accept(series);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
      } catch (UncheckedIOException e) {
        throw new IOException(e);
      } finally {
        closeSpool();
      }
    }
  }

  /** Divides a bin further, since joins and sorts are far quicker in the processor's cache. */
  private Stream<Slice> piecesOf(Spool bins, int part, QueryBudget memory) {
    memory.release(memory.reservedBytes());
    ByteWriter[] pieces = new ByteWriter[Math.clamp(bins.blocks(part), 1, PIECES_MAX)];
    Arrays.setAll(pieces, _ -> new ByteWriter(0));
    bins.read(part)
        .forEach(
            block -> {
              memory.reserve(2L * block.length());
              Chunks.forEachPartial(
                  block, (entry, _) -> pieces[hashOf(entry) / parts % pieces.length].write(entry));
            });
    return Stream.of(pieces).map(ByteWriter::slice);
  }

  private int hashOf(Slice entry) {
    return division.hashOf(Chunks.keyOf(entry));
  }

  /** Fills the spool, and returns the plan whose outputs it has. */
  private Query read(Query whole, int slice, QueryBudget memory) throws IOException {
    Query query = whole.alone(slice, joinsInRegions, memory);
    try {
      var task = evaluation.taskOf(new DistinctFragments(query.fragments()).toRead());
      var _ = request.gather(task, _ -> newSpool(), this::add);
      return query;
    } catch (QueryException failure) {
      if (!joinsInRegions || !(QueryBudget.wasOutgrown(failure) || TypeLabels.stopped(failure))) {
        throw failure;
      }
      joinsInRegions = false;
      return read(whole, slice, memory);
    }
  }

  private boolean add(Spool bins, Slice chunk) {
    Chunks.forEachPartial(chunk, (entry, _) -> bins.add(hashOf(entry) % parts, entry));
    return true;
  }

  private Spool newSpool() throws IOException {
    closeSpool();
    spool = spools.get();
    return spool;
  }

  private void closeSpool() throws IOException {
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }
}
