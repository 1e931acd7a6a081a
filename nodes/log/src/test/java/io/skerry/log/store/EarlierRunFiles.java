package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.testkit.SimDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Writes files of runs as 0.4.0 did: with an index file's header, and a slot for each entry. */
public final class EarlierRunFiles {
  private EarlierRunFiles() {}

  /** Converts those on the disk of a node that is down. */
  public static void convert(SimDisk disk) {
    Map<String, byte[]> files = new HashMap<>(disk.image().files());
    files.replaceAll(
        (name, bytes) -> name.matches("(copy|side)-[0-9]+-[0-9]+") ? convert(bytes) : bytes);
    disk.restore(new SimDisk.Image(files));
  }

  private static byte[] convert(byte[] file) {
    int bodyStart = Integer.BYTES + Bytes.getInt(file, 0);
    var header = RunFile.FORMAT.decode(Arrays.copyOfRange(file, Integer.BYTES, bodyStart));
    ByteReader in = new ByteReader(Slice.of(file));
    in.skip(bodyStart);
    ByteWriter slots = new ByteWriter();
    List<IndexFile.Run> runs = new ArrayList<>();
    for (RunFile.Run run : header.runs()) {
      int count = Chunks.entries(run.chunks());
      for (int entry = 0; entry < count; entry++) {
        int length = in.readVarInt();
        int offset = in.skip(length);
        new Slots().add(slots, offset - bodyStart, run.first() + entry, file, offset, length);
      }
      long bytes = Chunks.bytes(run.chunks());
      runs.add(new IndexFile.Run(run.topic(), run.region(), run.first(), count, bytes, 0));
    }
    var out = Framed.of(IndexFile.FORMAT.encode(new IndexFile.Header(Optional.empty(), runs)));
    out.write(slots.slice());
    out.write(file, bodyStart, in.position() - bodyStart);
    return out.slice().toArray();
  }
}
