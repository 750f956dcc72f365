/**
 * A partition's graph: the tables of its sources and views, and the code that applies events and
 * edits to them. It is deterministic, because every replica runs it.
 */
package io.tieline.engine.partition.state;
