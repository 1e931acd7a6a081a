package io.skerry.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows reduced to the hashes of their keys and metric names.
 *
 * <pre>
 * row = number:varint region:varint epoch:varint key:i64 schema:varint [[0 spelling:varint] count:varint name:i64*]
 * </pre>
 *
 * <p>Schemas are numbered from 0, and each is defined by the first row that uses it. From format
 * level 5, it has the {@link Spelling} of a line whose names have others.
 */
public final class SeriesHashes {
  private static final long PER_SPELLING = 0xD6E8FEB86659FD93L;

  private SeriesHashes() {}

  public static long ofName(String metric) {
    byte[] bytes = metric.getBytes(UTF_8);
    return Partitioner.hash(bytes, 0, bytes.length);
  }

  public static long[] ofNames(Schema schema) {
    long[] hashes = new long[schema.size()];
    schema.forEachName(
        (field, name) -> hashes[field] = Partitioner.hash(name.array(), 0, name.size()));
    return hashes;
  }

  /** The key's hash is multiplied so that a key and a name with equal bytes cannot trade places. */
  public static long ofSeries(long keyHash, long nameHash) {
    return keyHash * 0x9E3779B97F4A7C15L + nameHash;
  }

  /** Tells a series' spellings apart. */
  public static long spelled(long series, int spelling) {
    return Spelling.isOfLines(spelling) ? series + spelling * PER_SPELLING : series;
  }

  /** Stands for the fact that lines of any spelling have a series. */
  public static long ofAnyLines(long series) {
    return series + PER_SPELLING;
  }

  /** Packs those of one request's rows that go to one node. */
  public static final class Writer {
    private final ByteWriter out = new ByteWriter();

    /** For each of the request's schemas, its number here plus one; zero if it has none yet. */
    private final int[] schemaNumbers;

    private int schemas;

    public Writer(int requestSchemas) {
      schemaNumbers = new int[requestSchemas];
    }

    public void add(int row, int region, long epoch, long keyHash, int schema, long[] names) {
      add(row, region, epoch, keyHash, schema, names, Spelling.NO_LINE);
    }

    public void add(
        int row, int region, long epoch, long keyHash, int schema, long[] names, int spelling) {
      out.writeVarInt(row);
      out.writeVarInt(region);
      out.writeVarLong(epoch);
      out.writeLong(keyHash);
      if (schemaNumbers[schema] > 0) {
        out.writeVarInt(schemaNumbers[schema] - 1);
        return;
      }
      out.writeVarInt(schemas);
      schemaNumbers[schema] = ++schemas;
      if (Spelling.isOfLines(spelling)) {
        out.writeVarInt(0);
        out.writeVarInt(spelling);
      }
      out.writeVarInt(names.length);
      for (long name : names) {
        out.writeLong(name);
      }
    }

    public Slice rows() {
      return out.slice();
    }
  }

  /** A cursor over what a {@link Writer} packed. */
  public static final class Reader {
    private record Names(long[] hashes, long sum, int spelling) {}

    private final ByteReader in;
    private final List<Names> schemas = new ArrayList<>();
    private int row;
    private int region;
    private long epoch;
    private long keyHash;
    private int schema;

    public Reader(Slice rows) {
      in = new ByteReader(rows);
    }

    public boolean next() {
      if (!in.hasRemaining()) {
        return false;
      }
      row = in.readVarInt();
      region = in.readVarInt();
      epoch = in.readVarLong();
      keyHash = in.readLong();
      schema = in.readVarInt();
      if (schema == schemas.size()) {
        int count = in.readCount();
        int spelling = count == 0 ? in.readVarInt() : Spelling.NO_LINE;
        long[] names = new long[count == 0 ? in.readCount() : count];
        Arrays.setAll(names, _ -> in.readLong());
        schemas.add(new Names(names, Arrays.stream(names).sum(), spelling));
      }
      return true;
    }

    /** The row's place in its request. */
    public int row() {
      return row;
    }

    public int region() {
      return region;
    }

    /** The region's epoch as the gateway knows it. */
    public long epoch() {
      return epoch;
    }

    public int fields() {
      return schemas.get(schema).hashes.length;
    }

    public int spelling() {
      return schemas.get(schema).spelling;
    }

    /** It is {@link #spelled}. */
    public long series(int field) {
      return spelled(unspelled(field), spelling());
    }

    public long unspelled(int field) {
      return ofSeries(keyHash, name(field));
    }

    public long key() {
      return keyHash;
    }

    public long name(int field) {
      return schemas.get(schema).hashes[field];
    }

    /** One hash for all the row's series. With one field, it is that series' own. */
    public long allSeries() {
      return spelled(ofSeries(keyHash, schemas.get(schema).sum), spelling());
    }
  }
}
