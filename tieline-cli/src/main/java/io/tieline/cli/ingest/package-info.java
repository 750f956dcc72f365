/** The {@code ingest} command. */
package io.tieline.cli.ingest;
