package io.skerry.ingest.names;

import io.skerry.rows.Partitioner;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link Token}s that one parser has met. It starts afresh when it outgrows its bound. */
public final class TokenTree {
  private static final int MAX_BYTES = 8 << 20;
  private static final int TOKEN_BYTES = 160;

  /** Past this many probes a token goes uncached, so chosen collisions cannot slow look-ups. */
  private static final int MAX_PROBES = 32;

  private Token root = newRoot();
  private @Nullable Token[] slots = new Token[64];
  private int count;
  private long bytes;

  /** Where a row's path starts. Tokens of earlier rows must not be used after this call. */
  public Token root() {
    if (bytes > MAX_BYTES) {
      clear();
    }
    return root;
  }

  void clear() {
    root = newRoot();
    Arrays.fill(slots, null);
    count = 0;
    bytes = 0;
  }

  public @Nullable Token find(Token parent, byte[] array, int from, int to) {
    long hash = hash(parent, array, from, to);
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      Token token = slots[((int) hash + probe) & (slots.length - 1)];
      if (token == null
          || (token.hash == hash
              && token.length == to - from
              && token.isChildOf(parent)
              && token.isAt(array, from))) {
        return token;
      }
    }
    return null;
  }

  public Token add(Token parent, byte[] array, int from, int to, String name) {
    if (++count > slots.length / 2) {
      @Nullable Token[] old = slots;
      slots = new Token[2 * old.length];
      for (Token token : old) {
        if (token != null) {
          place(token);
        }
      }
    }
    Token token =
        new Token(parent, Arrays.copyOfRange(array, from, to), hash(parent, array, from, to), name);
    place(token);
    charge(TOKEN_BYTES + 3 * token.length);
    return token;
  }

  /** Counts memory that has been hung on a token. */
  public void charge(int moreBytes) {
    bytes += moreBytes;
  }

  private void place(Token token) {
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      int slot = ((int) token.hash + probe) & (slots.length - 1);
      if (slots[slot] == null) {
        slots[slot] = token;
        return;
      }
    }
  }

  private static long hash(Token parent, byte[] array, int from, int to) {
    return Long.rotateLeft(parent.hash, 23) * 31 + Partitioner.hash(array, from, to - from);
  }

  private static Token newRoot() {
    return new Token(null, new byte[0], 0, "");
  }
}
