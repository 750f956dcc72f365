package io.tieline.protocol.link;

/**
 * A node from which a partition's rows can be had. The lowest rank that has a path is used.
 *
 * @param ownerRank the rank while that node owns the partition
 * @param relayRank the rank while it forwards another node's rows; at least {@code ownerRank}
 */
public record Route(String nodeName, int ownerRank, int relayRank) {}
