/** A node's YAML configuration file. */
package io.tieline.server.configuration;
