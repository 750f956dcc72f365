# Certificates for nodes, tokens for clients

Without TLS, a peer becomes a node by stating a name in the handshake. Any scheme must close that first, or a client's role means nothing.

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| A node's identity | Its certificate's common name must equal the name in its handshake | Any certificate from the authority: one leaked key could then vote as every member |
| Switches | One section turns on TLS and tokens together | Tokens without TLS protect HTTP and leave the binary port open |
| Tokens | Random, stored as SHA-256 digests in a file that nodes reload | Signed tokens need no distribution but cannot be revoked. Tokens in the catalog would make a connection depend on a quorum |
| An invalid token file on reload | Keep the previous tokens and warn | Accepting none lets one typing error disconnect every gateway |
| Plain text on a TLS port | Read the handshake, then refuse it with the cause | Closing at once leaves the user with "closed by peer" |
| Creating certificates | Bouncy Castle, outside the server's module | The JDK has no public API for it |

A wrong key, authority, host name or validity would otherwise show up only on other nodes, as failed dials. A node therefore
runs one handshake with itself in memory at start. That uses the JDK's real checks, where a list of our own would miss some.

Clients retry refused connections without end, which is right for a restart and wrong for a missing role. `/v1/cluster` names
the caller's role, so that a command can fail at once.

The cost of TLS has not been measured here; `bench --tls` measures it.
