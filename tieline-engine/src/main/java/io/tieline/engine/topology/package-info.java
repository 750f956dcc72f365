/**
 * The entry points of a topology change: the editor that reads, plans and commits one, and the
 * service that completes it on the nodes. docs/formats/topology.md describes the protocol.
 */
package io.tieline.engine.topology;
