/**
 * Runs administrative operations against a cluster, over real sockets, for a caller that blocks.
 */
package io.tieline.admin;
