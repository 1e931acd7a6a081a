/**
 * The storage node: it leads or follows regions, under one memory budget. Each package uses only
 * those before it: manifest, services, data, intake, files, region, memory. This one puts them
 * together.
 */
@NullMarked
package io.skerry.storage;

import org.jspecify.annotations.NullMarked;
