/** Encodes the ids of actors, and maps them to table rows. */
package io.tieline.engine.partition.identifier;
