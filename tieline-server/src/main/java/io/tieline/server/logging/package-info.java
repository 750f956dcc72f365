/** The default logging of nodes and commands. */
package io.tieline.server.logging;
