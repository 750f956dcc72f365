/** The {@code topology} commands, and the options that select a grid. */
package io.tieline.cli.topology;
