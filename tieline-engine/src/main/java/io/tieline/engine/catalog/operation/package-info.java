/**
 * Administrative operations that run on a client's event loop, without I/O of their own: in the
 * CLI, the local cluster and the simulator.
 */
package io.tieline.engine.catalog.operation;
