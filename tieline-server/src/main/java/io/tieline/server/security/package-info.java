/** The token file and a node's TLS files. */
package io.tieline.server.security;
