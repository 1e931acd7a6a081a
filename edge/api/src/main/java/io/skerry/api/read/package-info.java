/** The Prometheus HTTP API and the export of raw points. */
@NullMarked
package io.skerry.api.read;

import org.jspecify.annotations.NullMarked;
