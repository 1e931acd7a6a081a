/** The JSON lines of an export. */
@NullMarked
package io.skerry.ingest.json;

import org.jspecify.annotations.NullMarked;
