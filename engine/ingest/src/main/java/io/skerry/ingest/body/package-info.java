/** A request's bytes: their decompression, and the ways to read them. */
@NullMarked
package io.skerry.ingest.body;

import org.jspecify.annotations.NullMarked;
