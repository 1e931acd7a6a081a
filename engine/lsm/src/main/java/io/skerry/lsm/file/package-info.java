/** The immutable columnar file: writing, reading and merging. */
@NullMarked
package io.skerry.lsm.file;

import org.jspecify.annotations.NullMarked;
