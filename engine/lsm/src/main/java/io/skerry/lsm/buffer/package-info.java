/** The inside of a write buffer: each schema's newest rows as they came, the rest in columns. */
@NullMarked
package io.skerry.lsm.buffer;

import org.jspecify.annotations.NullMarked;
