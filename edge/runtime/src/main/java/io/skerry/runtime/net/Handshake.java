package io.skerry.runtime.net;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.IdentityCheck.Credentials;
import io.skerry.base.cluster.IdentityCheck.Verdict;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.codec.StoredFormat;
import io.skerry.runtime.security.ClusterSecret;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.UUID;

/**
 * One end's part in opening a connection. Each end sends a hello at once and a proof on seeing the
 * other's hello. A proof covers both hellos and which end made it, so it cannot be replayed,
 * reflected, or carried between two connections that an outsider opened. Last, each end sends its
 * {@link Verdict} on the other's incarnation.
 */
final class Handshake {
  /**
   * Nodes of two versions refuse each other, so this stays as it is: messages gain fields instead.
   */
  private static final int WIRE_VERSION = 4;

  private static final StoredFormat<Hello> FORMAT =
      StoredFormat.of("skerry-wire", WIRE_VERSION, Hello.class);

  /**
   * Who is at one end, and where it listens. Anyone who connects gets it.
   *
   * @param clusterId or its hash, since the id can be the {@link io.skerry.base.cluster.DigestKey}
   */
  public record Hello(String clusterId, Credentials credentials, byte[] challenge) {
    Incarnation sender() {
      return credentials.incarnation();
    }
  }

  /** What one end has made of the other. */
  public record Outcome(Verdict verdict) {}

  private final ClusterSecret secret;
  private final String clusterId;
  private final Slice own;
  private final boolean dialled;

  /** The other end's hello as it was sent, with any fields that a later release adds. */
  private Slice theirs = Slice.EMPTY;

  Handshake(TcpNetwork.Identity self, Credentials credentials, boolean dialled) {
    this.secret = self.secret();
    this.clusterId = self.clusterId();
    String named = self.hidesId().getAsBoolean() ? hashOf(clusterId) : clusterId;
    this.own = FORMAT.encode(new Hello(named, credentials, secret.challenge()));
    this.dialled = dialled;
  }

  private static String hashOf(String clusterId) {
    return UUID.nameUUIDFromBytes(clusterId.getBytes(StandardCharsets.UTF_8)).toString();
  }

  static Incarnation senderOf(byte[] hello) {
    return FORMAT.decode(hello).sender();
  }

  Slice hello() {
    return own;
  }

  Hello readHello(byte[] bytes) {
    Hello other = FORMAT.decode(bytes);
    if (!other.clusterId().equals(clusterId) && !other.clusterId().equals(hashOf(clusterId))) {
      throw new MalformedException("it belongs to another cluster");
    }
    theirs = Slice.of(bytes);
    return other;
  }

  Slice proof() {
    return Slice.of(prove(dialled, own, theirs));
  }

  void checkProof(byte[] proof) {
    if (!MessageDigest.isEqual(prove(!dialled, theirs, own), proof)) {
      throw new MalformedException("its cluster secret differs from this node's");
    }
  }

  private byte[] prove(boolean byDialler, Slice prover, Slice checker) {
    ByteWriter transcript = new ByteWriter();
    transcript.writeByte(byDialler ? 1 : 0);
    transcript.writeInt(prover.length());
    transcript.write(prover);
    transcript.write(checker);
    return secret.prove(transcript.toArray());
  }
}
