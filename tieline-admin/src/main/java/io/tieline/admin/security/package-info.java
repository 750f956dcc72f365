/**
 * Creates the certificates of a cluster, for the {@code security} command and for local clusters.
 */
package io.tieline.admin.security;
