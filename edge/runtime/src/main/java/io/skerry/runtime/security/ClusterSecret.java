package io.skerry.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.runtime.StartupException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What the nodes of one cluster share. They prove that they know it, and never send it. */
public final class ClusterSecret {
  /** No secret, which is allowed on loopback only. Its challenges and proofs are empty. */
  public static final ClusterSecret NONE = new ClusterSecret(new byte[0]);

  private static final int MIN_LENGTH = 16;
  private static final int CHALLENGE_BYTES = 16;
  private static final String ALGORITHM = "HmacSHA256";

  private final byte[] key;

  private ClusterSecret(byte[] key) {
    this.key = key;
  }

  /** Takes the text without the white space around it. {@code source} names it in errors. */
  public static ClusterSecret parse(String source, String text) {
    String secret = text.strip();
    if (secret.length() < MIN_LENGTH) {
      throw new StartupException(source + " must hold at least " + MIN_LENGTH + " characters");
    }
    return new ClusterSecret(secret.getBytes(UTF_8));
  }

  public boolean isSet() {
    return key.length > 0;
  }

  /** Fresh bytes for a peer's proof to cover, so that a recorded proof is useless. */
  public byte[] challenge() {
    if (!isSet()) {
      return new byte[0];
    }
    byte[] challenge = new byte[CHALLENGE_BYTES];
    new SecureRandom().nextBytes(challenge);
    return challenge;
  }

  /** A value that only a holder of the secret can derive from these bytes. */
  public byte[] prove(byte[] transcript) {
    if (!isSet()) {
      return new byte[0];
    }
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac.doFinal(transcript);
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, impossible);
    }
  }
}
