/** The {@code tieline} command and its subcommands. */
package io.tieline.cli;
