/** Batched event ingest: the batch format, and routing to owners with retries. */
package io.tieline.protocol.ingest;
