/** Real files: the local disk, and object stores in a directory or on S3. */
@NullMarked
package io.skerry.runtime.store;

import org.jspecify.annotations.NullMarked;
