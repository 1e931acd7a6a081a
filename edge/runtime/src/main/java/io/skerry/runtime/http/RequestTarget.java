package io.skerry.runtime.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request's URL, taken apart. It says nothing of who may use it.
 *
 * @param sent one character for each byte
 * @param host if it is a whole URL. That counts, whatever the header says (RFC 9112, 3.2.2)
 * @param path as sent, without the query
 */
record RequestTarget(String sent, @Nullable String host, String path, SentParameters parameters) {
  private static final Pattern SCHEME_AND_HOST =
      Pattern.compile("(?i)https?://([\\w.~%:\\[\\]-]++)(?:/|(?=\\?)|$)");

  /** Throws the refusal if the path is not UTF-8. The query is left to {@link #withQuery}. */
  static RequestTarget pathOf(String sent) {
    Matcher url = SCHEME_AND_HOST.matcher(sent);
    boolean whole = url.lookingAt();
    String rest = whole ? "/" + sent.substring(url.end()) : sent;
    int query = rest.indexOf('?');
    String path = SentText.of(query < 0 ? rest : rest.substring(0, query), "the path");
    return new RequestTarget(sent, whole ? url.group(1) : null, path, SentParameters.NONE);
  }

  /** Throws the refusal of bad parameters, which is worded by the path. */
  RequestTarget withQuery() {
    int query = sent.indexOf('?');
    return query < 0
        ? this
        : new RequestTarget(sent, host, path, parameters.plus(sent.substring(query + 1)));
  }
}
