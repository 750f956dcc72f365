/** The requests with which operators and tools inspect and change a cluster. */
package io.tieline.protocol.admin;
