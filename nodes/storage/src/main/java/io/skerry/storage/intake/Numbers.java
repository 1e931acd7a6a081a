package io.skerry.storage.intake;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.rows.Numbering;
import io.skerry.rows.Translation;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.write.FrameParts;
import io.skerry.write.FrameReader;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.PartEntry;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The numbers that a leader's log entries use for keys and schemas, and what each gateway's own
 * numbers mean in them. They end at each flush, so that a checkpoint needs none.
 */
final class Numbers {
  /** How many pointers lie between this object and the memory that a row needs. */
  static final int WARMING_STEPS = 4;

  private static final Translation[] NONE = {};

  private final MemoryBudget memory;

  /** Null if the next entry starts the numbers again. */
  private @Nullable Numbering own;

  /** By gateway slot. */
  private @Nullable Translation[] translations = NONE;

  private long heapBytes;

  /** What entries call these numbers. */
  private int id;

  Numbers(MemoryBudget memory) {
    this.memory = memory;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Whether the next entry starts the numbers again. */
  boolean ended() {
    return own == null;
  }

  /** The next entry's place. New numbers take the given id. */
  PartEntry.Place placeOfNext(int nextId) {
    if (own == null) {
      id = nextId;
    }
    return new PartEntry.Place(id, own == null ? 0 : own.count());
  }

  /** Reads what a part will need, one pointer further at each step. See {@link Intake#warm}. */
  long warm(int step, FrameParts frame, int part, int slot) {
    if (step == 0 || own == null) {
      return translations.length;
    }
    int from = frame.firstRow(part);
    int to = frame.endRow(part);
    if (frame instanceof FrameReader spelled) {
      return step == 1 ? own.touch() : step == 2 ? own.warm(spelled.rows(), from, to) : 0;
    }
    Translation known = translationOf(slot);
    if (known == null || step == 1) {
      return known == null ? 0 : known.count();
    }
    return step == 2 ? known.touch() : known.warm(((NumberedFrameReader) frame).rows(), from, to);
  }

  /** Whether a part spells out its keys, stands alone, or builds on numbers that are known here. */
  boolean canWrite(FrameParts frame, int part, int slot) {
    if (frame instanceof NumberedFrameReader numbered && numbered.knownTexts(part) > 0) {
      Translation known = translationOf(slot);
      return known != null && known.isAt(numbered.numbering(part), numbered.knownTexts(part));
    }
    return true;
  }

  /** Writes a part's rows, and the texts that get a number, for an entry that will be logged. */
  void write(FrameParts frame, int part, int slot, ByteWriter definitions, ByteWriter rows) {
    if (own == null) {
      Invariant.check(
          translations.length == 0, "no translation outlives the numbers that it gives");
      own = new Numbering();
    }
    Numbering numbering = own;
    int from = frame.firstRow(part);
    int to = frame.endRow(part);
    boolean grew = false;
    switch (frame) {
      case FrameReader spelled -> numbering.write(spelled.rows(), from, to, definitions, rows);
      case NumberedFrameReader numbered -> {
        Translation translation = translationFor(numbered, part, slot);
        grew = numbered.endText(part) > numbered.firstText(part);
        if (grew) {
          translation.define(
              numbered.rows(),
              numbered.firstText(part),
              numbered.endText(part),
              numbering,
              definitions);
        }
        translation.write(numbered.rows(), from, to, rows);
      }
    }
    if (definitions.size() > 0 && numbering.isFull(memory.definitionsPerRegionBytes())) {
      end();
    } else if (grew || definitions.size() > 0) {
      measure();
    }
  }

  /** The slots of the gateways whose numbers are known. */
  IntStream translatedSlots() {
    return IntStream.range(0, translations.length).filter(slot -> translations[slot] != null);
  }

  /** Another process has taken the slot. */
  void forget(int slot) {
    if (slot < translations.length) {
      translations[slot] = null;
      measure();
    }
  }

  void forgetTranslations() {
    translations = NONE;
    measure();
  }

  void end() {
    own = null;
    forgetTranslations();
  }

  private @Nullable Translation translationOf(int slot) {
    return slot < translations.length ? translations[slot] : null;
  }

  private Translation translationFor(NumberedFrameReader frame, int part, int slot) {
    if (frame.knownTexts(part) == 0) {
      if (slot >= translations.length) {
        translations = Arrays.copyOf(translations, slot + 1);
      }
      translations[slot] = new Translation(frame.numbering(part));
    }
    return Objects.requireNonNull(translations[slot]);
  }

  private void measure() {
    long bytes = own == null ? 0 : own.heapBytes();
    for (Translation each : translations) {
      bytes += each == null ? 0 : each.heapBytes();
    }
    memory.addNumbers(bytes - heapBytes);
    heapBytes = bytes;
  }
}
