/** Tokens, a node's TLS files, and the checks on each HTTP request. */
package io.tieline.server.security;
