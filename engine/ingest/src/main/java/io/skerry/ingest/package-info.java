/**
 * Turns request bodies into rows. {@link io.skerry.ingest.WriteParser} is the way in. Each protocol
 * has a package: {@code lines}, {@code remote}, {@code json} and {@code otlp}. They share only
 * those below: {@code names}, {@code output}, {@code body} and {@code request}. Once a sender's
 * names are cached, nothing here allocates for a row or a point.
 */
@NullMarked
package io.skerry.ingest;

import org.jspecify.annotations.NullMarked;
