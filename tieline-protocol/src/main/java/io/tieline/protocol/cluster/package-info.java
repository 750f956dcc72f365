/**
 * What clients and nodes know about the cluster, and how they find an actor's partition and owner.
 */
package io.tieline.protocol.cluster;
