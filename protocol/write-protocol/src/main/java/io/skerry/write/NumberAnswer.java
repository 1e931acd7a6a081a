package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * A leader's answer to a {@link NumberRequest}.
 *
 * @param numbering what a part must name to use the numbers. No other leader or table has that id
 * @param table all texts that have a number by now
 * @param request the one that it answers. Its prefix is {@link TablePrefix#NONE}, unless the leader
 *     has checked that its table begins with it
 * @param numbers four bytes for each of the request's tags
 */
public record NumberAnswer(
    int region, int numbering, TablePrefix table, NumberRequest request, Slice numbers) {

  public int number(int text) {
    return Bytes.getInt(numbers.array(), numbers.offset() + Integer.BYTES * text);
  }

  public void writeTo(ByteWriter out) {
    out.writeVarInt(region);
    out.writeVarInt(numbering);
    table.writeTo(out);
    request.writeTo(out);
    out.write(numbers);
  }

  public static List<NumberAnswer> readAll(Slice answers) {
    List<NumberAnswer> all = new ArrayList<>();
    for (ByteReader in = new ByteReader(answers); in.hasRemaining(); ) {
      int region = in.readVarInt();
      int numbering = in.readVarInt();
      TablePrefix table = TablePrefix.read(in);
      NumberRequest request = NumberRequest.read(in);
      Slice numbers = in.read(Integer.BYTES * request.texts());
      all.add(new NumberAnswer(region, numbering, table, request, numbers));
    }
    return all;
  }
}
