package io.skerry.base.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Two releases of one protocol read each other. */
final class EvolutionTest {
  sealed interface Older {}

  @Tag(3)
  record OldWrite(long id, List<OldPart> parts, Slice rows) implements Older {}

  record OldPart(int region) {}

  sealed interface Newer {}

  @Tag(3)
  record NewWrite(
      long id,
      List<NewPart> parts,
      Slice rows,
      String sender,
      Optional<Role> role,
      Map<String, NewPart> byName)
      implements Newer {}

  record NewPart(int region, double weight, List<List<Long>> groups) {}

  @Tag(4)
  record Hint() implements Newer {}

  record Packed(
      int[] ints, long[] longs, double[] doubles, byte[] bytes, List<Optional<Integer>> gaps) {}

  private static final Codec<Older> OLDER = Codec.of(Older.class);
  private static final Codec<Newer> NEWER = Codec.of(Newer.class);
  private static final Slice ROWS = Slice.of(new byte[1000]);
  private static final OldWrite OLD =
      new OldWrite(7, List.of(new OldPart(0), new OldPart(5)), ROWS);
  private static final NewPart PART = new NewPart(5, 0.5, List.of(List.of(), List.of(0L, -1L)));
  private static final NewWrite NEW =
      new NewWrite(
          7,
          List.of(new NewPart(0, 0, List.of()), PART),
          ROWS,
          "g1",
          Optional.of(Role.LOG),
          Map.of("", PART));

  @Test
  void anOlderReaderSkipsNewFieldsAtAnyDepth() {
    assertThat(NEWER.decode(Slice.of(NEWER.encode(NEW)))).isEqualTo(NEW);
    assertThat(OLDER.decode(Slice.of(NEWER.encode(NEW)))).isEqualTo(OLD);
  }

  @Test
  void unknownFieldsOfEveryWireTypeAreSkipped() throws IOException {
    UnknownFieldSet.Field unknown =
        UnknownFieldSet.Field.newBuilder()
            .addVarint(-1)
            .addFixed32(2)
            .addFixed64(3)
            .addLengthDelimited(ByteString.copyFromUtf8("four"))
            .addGroup(UnknownFieldSet.parseFrom(NEWER.encode(NEW)))
            .build();
    UnknownFieldSet write =
        UnknownFieldSet.parseFrom(NEWER.encode(NEW)).getField(3).getGroupList().getFirst();
    UnknownFieldSet.Field longer =
        UnknownFieldSet.Field.newBuilder()
            .addGroup(write.toBuilder().addField(1000, unknown).build())
            .build();
    byte[] bytes = UnknownFieldSet.newBuilder().addField(3, longer).build().toByteArray();
    assertThat(NEWER.encode(NEWER.decode(Slice.of(bytes)))).isEqualTo(NEWER.encode(NEW));
  }

  @Test
  void aNewerReaderGetsZerosForMissingFields() {
    List<NewPart> parts = List.of(new NewPart(0, 0, List.of()), new NewPart(5, 0, List.of()));
    assertThat(NEWER.decode(Slice.of(OLDER.encode(OLD))))
        .isEqualTo(new NewWrite(7, parts, ROWS, "", Optional.empty(), Map.of()));
  }

  @Test
  void aNewKindIsToldFromDamage() {
    assertThatThrownBy(() -> OLDER.decode(Slice.of(NEWER.encode(new Hint()))))
        .isInstanceOf(UnknownKindException.class)
        .hasMessageContaining("Older 4");
  }

  @Test
  void slicesAreReadInPlaceAndValuesMayFollowEachOther() {
    ByteWriter out = new ByteWriter();
    OLDER.write(OLD, out);
    OLDER.write(OLD, out);
    ByteReader in = new ByteReader(out.slice());
    assertThat(OLDER.read(in)).isEqualTo(OLD);
    OldWrite second = (OldWrite) OLDER.read(in);
    assertThat(second).isEqualTo(OLD);
    assertThat(second.rows().array()).isSameAs(out.array());
    assertThat(in.hasRemaining()).isFalse();
  }

  @Test
  void aScalarMayStandAlone() {
    Codec<Long> codec = Codec.of(Long.class);
    assertThat(codec.decode(Slice.of(codec.encode(0L)))).isZero();
    assertThatThrownBy(() -> Codec.of(String.class).decode(Slice.of(codec.encode(0L))))
        .hasMessageContaining("not a String");
  }

  @Test
  void arraysKeepEveryBit() {
    double stale = Double.longBitsToDouble(0x7ff0000000000002L);
    Packed packed =
        new Packed(
            new int[] {0, -1, 300},
            new long[] {Long.MIN_VALUE, 0, 128},
            new double[] {-0.0, stale},
            new byte[] {0},
            List.of(Optional.empty(), Optional.of(0)));
    Codec<Packed> codec = Codec.of(Packed.class);
    Packed read = codec.decode(Slice.of(codec.encode(packed)));
    assertThat(read)
        .usingRecursiveComparison()
        .withEqualsForType(Double::equals, Double.class)
        .isEqualTo(packed);
    assertThat(Double.doubleToRawLongBits(read.doubles()[1])).isEqualTo(0x7ff0000000000002L);
  }

  @Test
  void anyProtobufReaderParsesTheBytes() throws IOException {
    UnknownFieldSet write =
        UnknownFieldSet.parseFrom(NEWER.encode(NEW)).getField(3).getGroupList().getFirst();
    assertThat(write.getField(1).getVarintList()).containsExactly(7L);
    assertThat(write.getField(2).getGroupList()).hasSize(2);
    assertThat(write.getField(4).getLengthDelimitedList().getFirst().toStringUtf8())
        .isEqualTo("g1");
  }

  @Test
  void releasedVersionsStayPositional() {
    OldPart part = new OldPart(5);
    assertThat(StoredFormat.of("skerry-manifest", 2, OldPart.class).codec().encode(part))
        .containsExactly(5);
    assertThat(StoredFormat.of("skerry-manifest", 3, OldPart.class).codec().encode(part))
        .isEqualTo(Codec.of(OldPart.class).encode(part));
  }
}
