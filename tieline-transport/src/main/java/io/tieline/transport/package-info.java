/** The event loop on Netty: timers, framing and the handshake. Clients and nodes share it. */
package io.tieline.transport;
