/**
 * Turns request bodies into rows. {@link io.skerry.ingest.WriteParser} is the way in. Once a
 * sender's names are cached, nothing here allocates for a row or a point.
 */
@NullMarked
package io.skerry.ingest;

import org.jspecify.annotations.NullMarked;
