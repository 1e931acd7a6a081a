/** Foresees the next name in a request, and keeps what was made of each run of names. */
@NullMarked
package io.skerry.ingest.names;

import org.jspecify.annotations.NullMarked;
