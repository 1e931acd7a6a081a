package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;

/** A process to which the log sends {@link Receipts}. It keeps its bytes, as it is named often. */
public final class Recipient {
  private final long id;
  private final Address address;
  private final Slice bytes;

  public Recipient(long id, Address address) {
    this.id = id;
    this.address = address;
    ByteWriter out = new ByteWriter();
    out.writeVarLong(id);
    out.writeString(address.host());
    out.writeVarInt(address.port());
    bytes = Slice.of(out.toArray());
  }

  public static Recipient decode(Slice bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Recipient(in.readVarLong(), new Address(in.readString(), in.readVarInt()));
  }

  public long id() {
    return id;
  }

  public Address address() {
    return address;
  }

  public Slice bytes() {
    return bytes;
  }
}
