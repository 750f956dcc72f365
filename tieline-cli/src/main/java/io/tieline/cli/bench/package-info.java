/** The {@code bench} and {@code load} commands. */
package io.tieline.cli.bench;
