/** A node's end of the ingest protocol. */
package io.tieline.engine.ingest;
