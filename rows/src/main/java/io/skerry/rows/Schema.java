package io.skerry.rows;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * The metric names of a row's values, in order, with no name twice. Equal bytes mean equal names,
 * but one name may appear in any number of schemas.
 *
 * @param bytes the form in a batch
 */
public record Schema(Slice bytes) {
  public static Schema of(String... names) {
    return of("", List.of(names));
  }

  /** Names with a shared start, which is stored once: a batch is often only a row or two. */
  public static Schema of(String prefix, List<String> suffixes) {
    ByteWriter out = new ByteWriter();
    out.writeVarInt(suffixes.size());
    out.writeString(prefix);
    suffixes.forEach(out::writeString);
    return new Schema(Slice.of(out.toArray()));
  }

  public int size() {
    return new ByteReader(bytes).readVarInt();
  }

  /** Decodes the full names. */
  public List<String> names() {
    ByteReader in = new ByteReader(bytes);
    int count = in.readCount();
    String prefix = in.readString();
    List<String> names = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      names.add(prefix + in.readString());
    }
    return names;
  }
}
