package io.skerry.storage.manifest;

/** The last part that a region has applied from one generation of one gateway. */
public record Mark(int slot, long generation, long sequence) {}
