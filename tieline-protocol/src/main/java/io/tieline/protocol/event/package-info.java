/** The requests and replies with which a client reads the event log. */
package io.tieline.protocol.event;
