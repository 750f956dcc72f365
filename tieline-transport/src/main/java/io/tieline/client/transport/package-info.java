/** TLS settings and tokens, in the package that client programs import. */
package io.tieline.client.transport;
