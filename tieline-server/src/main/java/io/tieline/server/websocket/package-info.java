/** The JSON encoding of links, served at {@code /v1/links}; see docs/formats/links.md. */
package io.tieline.server.websocket;
