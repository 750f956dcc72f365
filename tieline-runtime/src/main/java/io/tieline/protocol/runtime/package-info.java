/** The address of a node, in the package that client programs import. */
package io.tieline.protocol.runtime;
