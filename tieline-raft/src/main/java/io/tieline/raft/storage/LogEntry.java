package io.tieline.raft.storage;

/**
 * One entry of a group's log. {@code kind} is between 0 and 127 and, like {@code payload}, opaque
 * to storage.
 */
public record LogEntry(long index, long term, int kind, byte[] payload) {}
