package io.skerry.lsm;

import static java.util.Objects.requireNonNull;

import io.skerry.lsm.scan.Source;
import io.skerry.lsm.volume.LookUp;
import io.skerry.lsm.volume.MatchingFiles;
import io.skerry.series.Matcher;
import io.skerry.series.RequiredLabels;
import io.skerry.series.ScanGuard;
import io.skerry.series.ScanScope;
import io.skerry.series.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The files of a read that one volume describes, and what it says of them. */
record DescribedParts(OpenVolumes opener, Volume volume, List<Part> parts) {
  /** About what a list of labels fetches of a file: its index and a page. */
  private static final int LABELS_BYTES = 32 << 10;

  /** A rule's range mostly spans no more. */
  private static final int OPEN_FILES_MAX = 8;

  /**
   * What a volume makes of a scan.
   *
   * @param standIn lists series in place of the files; null if they must do that themselves
   * @param toOpen the files that must be read all the same, by number
   * @param narrowing what is wanted of those matches these too
   */
  record Answer(@Nullable LookUp standIn, BitSet toOpen, List<Matcher> narrowing) {}

  /** Asks each volume, and returns the parts that must still be read, in their order. */
  static List<Part> leftToOpen(
      List<Part> parts, OpenVolumes opener, Function<DescribedParts, Answer> asker) {
    Map<String, Answer> answers = new HashMap<>();
    among(parts, opener).forEach(each -> answers.put(each.volume.name(), asker.apply(each)));
    List<Part> left = new ArrayList<>();
    for (Part part : parts) {
      Answer answer = part.place() == null ? null : answers.get(part.place().volume().name());
      if (answer == null) {
        left.add(part);
      } else if (answer.toOpen.get(part.number())) {
        left.add(part.narrowed(answer.narrowing));
      }
    }
    return left;
  }

  static Collection<DescribedParts> among(List<Part> parts, OpenVolumes opener) {
    Map<String, DescribedParts> byVolume = new LinkedHashMap<>();
    for (Part part : parts) {
      if (part.place() != null) {
        Volume volume = part.place().volume();
        byVolume
            .computeIfAbsent(
                volume.name(), _ -> new DescribedParts(opener, volume, new ArrayList<>()))
            .parts
            .add(part);
      }
    }
    return byVolume.values();
  }

  /** Blocks. */
  Answer ask(Selection selection, ScanGuard guard) {
    if (!opener.mayHold(volume, RequiredLabels.of(selection.matchers()))) {
      return opening(new BitSet());
    } else if (selection.need() == Selection.Need.LABELS) {
      return isDearerThan(fileBytes() / 4) || onlyFilesAreCached()
          ? opening(numbers())
          : unlessDamaged(() -> lookUp(selection, _ -> selection, guard));
    } else if (selection.matchers().isEmpty() || areOpen(OPEN_FILES_MAX) || onlyFilesAreCached()) {
      return opening(numbers());
    }
    try (ScanScope scope = new ScanScope(guard)) {
      return unlessDamaged(
          () -> opening(MatchingFiles.among(numbers(), opener.walk(volume, selection, scope))));
    }
  }

  /**
   * Blocks. Has the labels of all series listed, as far as the volume can tell them.
   *
   * @param ranges the range of time that counts for each file
   */
  Answer list(
      Function<Part, Selection> ranges, BiConsumer<Source, ScanGuard> lister, ScanGuard guard) {
    if (areOpen(1) || onlyFilesAreCached()) {
      return opening(numbers());
    }
    // First, since this may open a file, whose damage must not be put down to the volume.
    Selection[] known = new Selection[volume.files().size()];
    parts.forEach(part -> known[part.number()] = ranges.apply(part));
    Function<Part, Selection> rangeOf = part -> known[part.number()];
    boolean isWhole =
        parts.size() == volume.files().size()
            && parts.stream()
                .allMatch(part -> part.inVolume().isEmpty() && part.liesIn(rangeOf.apply(part)));
    if (!isWhole && isDearerThan((long) LABELS_BYTES * parts.size())) {
      return opening(numbers());
    }
    try (ScanScope scope = new ScanScope(guard)) {
      return unlessDamaged(
          () -> {
            if (isWhole) {
              lister.accept(opener.walk(volume, Selection.of(), scope).wholeFile(), scope);
              return opening(new BitSet());
            }
            Answer answer = lookUp(Selection.of(), rangeOf, scope);
            LookUp found = requireNonNull(answer.standIn);
            if (found.hasClaims()) {
              // Whether a claim counts depends on the other keys of its file.
              return opening(numbers());
            }
            lister.accept(found.asSource(), scope);
            return new Answer(null, answer.toOpen, answer.narrowing);
          });
    }
  }

  /** Whether a pass over the volume costs more than reading so much of the files. */
  private boolean isDearerThan(long bytes) {
    return volume.object().bytes() > Math.max(OpenVolumes.SMALL_BYTES, bytes);
  }

  private long fileBytes() {
    return parts.stream().mapToLong(part -> requireNonNull(part.file()).bytes()).sum();
  }

  /** The read then needs no store, which may be down. */
  private boolean onlyFilesAreCached() {
    return !opener.files().isLocal(volume.object())
        && parts.stream().allMatch(part -> opener.files().isLocal(requireNonNull(part.file())));
  }

  /** So few open files answer as quickly as the volume would. */
  private boolean areOpen(int filesMax) {
    return parts.size() <= filesMax
        && parts.stream().allMatch(part -> opener.files().isOpen(requireNonNull(part.file())));
  }

  private Answer lookUp(Selection selection, Function<Part, Selection> ranges, ScanGuard guard) {
    var questions = new LookUp.Question[volume.files().size()];
    for (Part part : parts) {
      Selection range = ranges.apply(part);
      questions[part.number()] =
          new LookUp.Question(
              requireNonNull(part.file()).presence(),
              range.minNanos(),
              range.maxNanos(),
              part.inVolume());
    }
    LookUp found = new LookUp(opener.walk(volume, selection, guard), questions, guard);
    return new Answer(found, found.doubts().files(), found.doubts().matchers());
  }

  private Answer unlessDamaged(Supplier<Answer> reading) {
    return opener.read(volume, reading).orElseGet(() -> opening(numbers()));
  }

  private static Answer opening(BitSet files) {
    return new Answer(null, files, List.of());
  }

  private BitSet numbers() {
    BitSet numbers = new BitSet();
    parts.forEach(part -> numbers.set(part.number()));
    return numbers;
  }
}
