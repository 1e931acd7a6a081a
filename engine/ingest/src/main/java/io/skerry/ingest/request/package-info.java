/** What a caller gives a parser, and what it gets back. */
@NullMarked
package io.skerry.ingest.request;

import org.jspecify.annotations.NullMarked;
