package io.tieline.runtime;

/**
 * The other end of a connection, from the handshake.
 *
 * @param name the node's name; empty for a client
 * @param site the peer's site; empty if it states none
 * @param tokenName the name of a client's token; empty without one
 */
public record Peer(String name, String site, Role role, String tokenName) {
  public Peer(String name, String site, Role role) {
    this(name, site, role, "");
  }
}
