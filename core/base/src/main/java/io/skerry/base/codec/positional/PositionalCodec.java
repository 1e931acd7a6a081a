package io.skerry.base.codec.positional;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.codec.Codec;
import java.util.Map;

/** Codes a record's components in order. It is only for the formats that were released so. */
public final class PositionalCodec<T> implements Codec<T> {
  /** Each format's last version in 0.3.0. This never changes. */
  private static final Map<String, Integer> LAST_VERSIONS =
      Map.of(
          "skerry-cluster", 1,
          "skerry-node", 1,
          "skerry-generation", 1,
          "skerry-control", 1,
          "skerry-log-members", 1,
          "skerry-log-floors", 1,
          "skerry-log-index", 1,
          "skerry-manifest", 2,
          "skerry-series-file", 4);

  private final Class<T> type;
  private final Parts.Part part;

  public PositionalCodec(Class<T> type) {
    this.type = type;
    this.part = Parts.forClass(type);
  }

  /** Whether this version of a stored format is coded by position. */
  public static boolean codes(String format, int version) {
    return version <= LAST_VERSIONS.getOrDefault(format, 0);
  }

  @Override
  public Class<T> type() {
    return type;
  }

  @Override
  public void write(T value, ByteWriter out) {
    part.write(value, out);
  }

  @Override
  public T read(ByteReader in) {
    return type.cast(part.read(in));
  }
}
