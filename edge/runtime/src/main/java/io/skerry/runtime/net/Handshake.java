package io.skerry.runtime.net;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Address;
import io.skerry.runtime.security.ClusterSecret;
import java.security.MessageDigest;

/**
 * One end's part in opening a connection. Each end sends a hello at once and a proof on seeing the
 * other's hello. A proof covers both hellos and which end made it, so it cannot be replayed,
 * reflected, or carried between two connections that an outsider opened.
 */
final class Handshake {
  /** Raise this with any change that a node of the previous release could not read. */
  private static final int WIRE_VERSION = 3;

  private static final StoredFormat<Hello> FORMAT =
      StoredFormat.of("skerry-wire", WIRE_VERSION, Hello.class);

  /** Who is at one end, and where it listens. */
  public record Hello(String clusterId, Address address, long incarnation, byte[] challenge) {}

  private final ClusterSecret secret;
  private final Hello own;
  private final boolean dialled;

  Handshake(TcpNetwork.Identity self, boolean dialled) {
    this.secret = self.secret();
    this.own = new Hello(self.clusterId(), self.address(), self.incarnation(), secret.challenge());
    this.dialled = dialled;
  }

  Slice hello() {
    return FORMAT.encode(own);
  }

  Hello readHello(byte[] bytes) {
    Hello other = FORMAT.decode(bytes);
    if (!other.clusterId().equals(own.clusterId())) {
      throw new MalformedException("it belongs to another cluster");
    }
    return other;
  }

  Slice proof(Hello other) {
    return Slice.of(prove(dialled, own, other));
  }

  void checkProof(Hello other, byte[] proof) {
    if (!MessageDigest.isEqual(prove(!dialled, other, own), proof)) {
      throw new MalformedException("its cluster secret differs from this node's");
    }
  }

  private byte[] prove(boolean byDialler, Hello prover, Hello checker) {
    ByteWriter transcript = new ByteWriter();
    transcript.writeByte(byDialler ? 1 : 0);
    FORMAT.codec().write(prover, transcript);
    FORMAT.codec().write(checker, transcript);
    return secret.prove(transcript.toArray());
  }
}
