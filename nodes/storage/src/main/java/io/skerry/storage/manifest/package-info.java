/**
 * A region's files as its manifests list them, their keys in the store, and what is to be purged
 * from them.
 */
@NullMarked
package io.skerry.storage.manifest;

import org.jspecify.annotations.NullMarked;
