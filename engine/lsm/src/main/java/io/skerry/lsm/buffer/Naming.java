package io.skerry.lsm.buffer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.skerry.base.NameKeptApart;
import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.buffer.Schemas.Spelled;
import io.skerry.lsm.buffer.Schemas.Variant;
import io.skerry.lsm.scan.SpellingSearch;
import io.skerry.lsm.scan.SpellingSearch.Wanted;
import io.skerry.rows.SpelledNames;
import io.skerry.rows.Spellings;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;

/**
 * Decides, for a buffer's streams in their order, the names that are {@linkplain Spellings in
 * doubt}. A field is renamed if lines of another measurement have its series, or if none have and
 * its own renamed series exists. That may take a look at files, so the writer decides nothing. A
 * read decides its own series, for itself. Flushes share their decisions, of which the first
 * stands.
 */
final class Naming {
  /**
   * What is decided.
   *
   * @param streams how many streams that covers
   * @param variantOfStream one more than the place among the variants, or zero. It may be too short
   */
  record Decided(int streams, int[] variantOfStream, List<Variant> variants) {
    static final Decided NOTHING = new Decided(0, new int[0], List.of());
  }

  private record Question(int stream, int field, SpelledNames names, Wanted plain, Wanted apart) {}

  private final Spellings spellings;
  private final AtomicReference<Decided> decided = new AtomicReference<>(Decided.NOTHING);

  /** The first stream to decide from one on, or -1. */
  private final IntUnaryOperator nextStream;

  private final LongPredicate wantedNames;

  Naming(Spellings spellings) {
    this(spellings, IntUnaryOperator.identity(), _ -> true);
  }

  private Naming(Spellings spellings, IntUnaryOperator nextStream, LongPredicate wantedNames) {
    this.spellings = spellings;
    this.nextStream = nextStream;
    this.wantedNames = wantedNames;
  }

  /** One that leaves all else as it was sent. A series' name depends on no other labels or name. */
  Naming only(BitSet streams, LongPredicate names) {
    return new Naming(spellings, streams::nextSetBit, names);
  }

  boolean covers(int streams) {
    return requireNonNull(decided.get()).streams >= streams;
  }

  /**
   * Blocks. It goes in steps, so a reader that is stopped has not worked in vain.
   *
   * @param older has a search read what the region stored before this buffer
   */
  Decided decide(BufferContents contents, Consumer<SpellingSearch> older, ScanGuard guard) {
    while (true) {
      Decided before = requireNonNull(decided.get());
      if (before.streams >= contents.streamCount) {
        return before;
      }
      try (ScanScope scope = new ScanScope(guard)) {
        Decided after = new Step(contents.with(before), before, older, scope).run();
        if (decided.compareAndSet(before, after)
            && after.variants.size() > before.variants.size()) {
          Variant last = after.variants.getLast();
          SpelledNames names = requireNonNull(contents.schemas.spelled(last.schema())).names();
          spellings.report(names.keptApart(last.renamed().length() - 1));
        }
      }
    }
  }

  /** Some streams whose questions fit in memory together, or a single one whose do not. */
  private final class Step {
    private final BufferContents contents;
    private final Decided before;
    private final Consumer<SpellingSearch> older;
    private final ScanGuard guard;
    private final List<Question> questions = new ArrayList<>();
    private final SortedMap<Integer, BitSet> renamedByStream = new TreeMap<>();
    private final SpellingSearch search;
    private final int first;
    private boolean wasFull;

    Step(BufferContents contents, Decided before, Consumer<SpellingSearch> older, ScanGuard guard) {
      this.contents = contents;
      this.before = before;
      this.older = older;
      this.guard = guard;
      search = new SpellingSearch(guard);
      first = from(before.streams);
    }

    private int from(int stream) {
      int next = nextStream.applyAsInt(stream);
      return next < 0 ? contents.streamCount : next;
    }

    Decided run() {
      int stream = first;
      while (stream < contents.streamCount && !wasFull && ask(stream)) {
        stream = from(stream + 1);
      }
      answer();
      renamedByStream.remove(stream);
      return renamedByStream.isEmpty()
          ? new Decided(stream, before.variantOfStream, before.variants)
          : withRenamed(stream);
    }

    /**
     * Returns false if the stream does not fit. A new search knows nothing of this step's answers,
     * so only its first stream, which has no name twice, may take several.
     */
    private boolean ask(int stream) {
      Spelled spelled = contents.schemas.spelled(contents.schemaOf(stream));
      if (spelled == null || spelled.inDoubt().isEmpty()) {
        return true;
      }
      guard.admitKeys(1);
      Slice key = contents.keyOf(stream);
      if (!spelled.dbs().get(Spellings.dbOf(key)) || !spellings.mayHaveRival(key)) {
        return true;
      }
      SpelledNames names = spelled.names();
      names.forEachName(
          (field, name) -> {
            if (stream == first && search.isFull()) {
              answer();
              wasFull = true;
            }
            if (spelled.isOpen(field)
                && wantedNames.test(names.hashOf(field))
                && !search.isFull()) {
              String sent = new String(name.array(), 0, name.size(), UTF_8);
              Wanted plain = search.add(sent, key);
              String renamed = NameKeptApart.of(sent, names.measurement());
              questions.add(
                  new Question(stream, field, names, plain, search.addUnless(plain, renamed, key)));
            }
          });
      return stream == first || !search.isFull();
    }

    private void answer() {
      if (!questions.isEmpty()) {
        search.read(contents);
        older.accept(search);
        questions.forEach(this::answer);
        questions.clear();
        search.clear();
      }
    }

    private void answer(Question asked) {
      if (asked.names.isKeptApart()) {
        asked.apart.found(Spelling.NO_LINE);
        return;
      }
      int own = asked.names.spelling();
      int owner = spellings.of(asked.plain.metric(), asked.plain.spelling());
      if (Spelling.isOfLines(owner)
          ? owner != own
          : asked.apart.exists() || asked.names.cameRenamed()) {
        renamedByStream.computeIfAbsent(asked.stream, _ -> new BitSet()).set(asked.field);
        asked.apart.found(own);
      } else {
        asked.plain.found(own);
      }
    }

    private Decided withRenamed(int streams) {
      Map<Variant, Integer> numbers = new LinkedHashMap<>();
      before.variants.forEach(variant -> numbers.put(variant, numbers.size() + 1));
      int[] ofStream = Arrays.copyOf(before.variantOfStream, renamedByStream.lastKey() + 1);
      renamedByStream.forEach(
          (stream, fields) -> {
            var variant = new Variant(contents.schemaOf(stream), fields);
            ofStream[stream] = numbers.computeIfAbsent(variant, _ -> numbers.size() + 1);
          });
      return new Decided(streams, ofStream, List.copyOf(numbers.keySet()));
    }
  }
}
