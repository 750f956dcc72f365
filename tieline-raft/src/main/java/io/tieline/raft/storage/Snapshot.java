package io.tieline.raft.storage;

/**
 * A group's state after the entry ({@code index}, {@code term}). The first {@code length} bytes of
 * {@code data} are opaque to storage.
 */
public record Snapshot(long index, long term, byte[] data, int length) {}
