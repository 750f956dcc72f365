package io.tieline.runtime;

/**
 * The other end of a connection, from the handshake.
 *
 * @param name the node's name; empty for a client
 * @param site the peer's site; empty if it states none
 */
public record Peer(String name, String site, Role role) {}
