/** The storage node: it leads or follows regions, under one memory budget. */
@NullMarked
package io.skerry.storage;

import org.jspecify.annotations.NullMarked;
