package io.skerry.runtime.security;

import org.jspecify.annotations.Nullable;

/**
 * What a node may replace, all together, while it runs.
 *
 * @param certificateExpiryMillis since 1970; 0 without TLS
 */
public record Credentials(Tokens tokens, @Nullable Tls tls, long certificateExpiryMillis) {
  public static Credentials withoutTls(Tokens tokens) {
    return new Credentials(tokens, null, 0);
  }
}
