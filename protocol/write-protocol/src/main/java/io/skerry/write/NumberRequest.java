package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;

/**
 * A gateway's request for the numbers of the texts that a part spells out.
 *
 * @param known what the gateway has numbers of, perhaps from an earlier leader
 * @param tags one for each of the part's first texts. The {@link NumberAnswer} repeats them, so the
 *     gateway need not remember what it asked
 */
public record NumberRequest(TablePrefix known, Slice tags) {
  public static final int TAG_BYTES = 18;

  public int texts() {
    return tags.length() / TAG_BYTES;
  }

  static NumberRequest read(ByteReader in) {
    var request = new NumberRequest(TablePrefix.read(in), in.readSized());
    if (request.tags.length() % TAG_BYTES != 0) {
      throw new MalformedException("a tag is cut short");
    }
    return request;
  }

  void writeTo(ByteWriter out) {
    known.writeTo(out);
    out.writeSized(tags);
  }
}
