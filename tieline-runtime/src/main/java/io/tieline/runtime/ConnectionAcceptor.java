package io.tieline.runtime;

/** Creates the listener of an inbound connection. */
@FunctionalInterface
public interface ConnectionAcceptor {
  ConnectionListener accept(Connection connection);
}
