package io.skerry.storage.intake;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Numbering;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.WriteMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * What the numbers of gateways of 0.8.0 mean in one {@link Numbering}. They number texts
 * themselves, in the order in which they spell them out. Without this they would spell out every
 * key until they are upgraded, which a busy one has no time for. It goes with the next release.
 */
final class OldGatewayNumbers {
  /**
   * One gateway's numbering.
   *
   * @param numbers four bytes for each of its texts
   */
  private record Translation(long generation, long firstCut, ByteWriter numbers) {}

  private final Map<Integer, Translation> bySlot = new HashMap<>();

  /** Whether the part builds on exactly the texts that it has had. */
  boolean knows(Arrival arrival, int part) {
    Translation known = bySlot.get(arrival.frame().slot());
    return known != null
        && known.generation == arrival.frame().generation()
        && known.firstCut == firstCut(arrival, part)
        && known.numbers.size() == (long) Integer.BYTES * arrival.parts().knownTexts(part);
  }

  /** As {@link NumberedFrameReader#number}, for a part that stands alone or that it knows. */
  void number(Arrival arrival, int part, Numbering own, ByteWriter definitions) {
    WriteMessage.Frame frame = arrival.frame();
    if (arrival.parts().knownTexts(part) == 0) {
      bySlot.put(
          frame.slot(),
          new Translation(frame.generation(), firstCut(arrival, part), new ByteWriter(0)));
    }
    ByteWriter numbers = Objects.requireNonNull(bySlot.get(frame.slot())).numbers;
    byte[] known = numbers.array();
    Slice more =
        arrival
            .parts()
            .translate(part, own, definitions, text -> Bytes.getInt(known, Integer.BYTES * text));
    numbers.write(more);
  }

  long heapBytes() {
    return bySlot.values().stream().mapToLong(each -> each.numbers.array().length).sum();
  }

  /** In place of an id, their parts say how many cuts ago the numbering began. */
  private static long firstCut(Arrival arrival, int part) {
    return arrival.cut() - arrival.parts().numbering(part);
  }
}
