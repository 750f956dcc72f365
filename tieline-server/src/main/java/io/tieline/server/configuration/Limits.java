package io.tieline.server.configuration;

import io.tieline.client.transport.ClientAdmission;

/**
 * The {@code limits} section of a node's configuration.
 *
 * @param maxConnectionCount the limit on client connections, for each of the two ports
 */
public record Limits(int maxConnectionCount) {
  static Limits read(YamlSection section) {
    section.checkKeys("max_connection_count");
    return new Limits(
        section.getPositiveInteger(
            "max_connection_count", ClientAdmission.DEFAULT_MAX_CONNECTION_COUNT));
  }
}
