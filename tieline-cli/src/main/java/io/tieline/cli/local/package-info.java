/** The {@code local} and {@code demo} commands. */
package io.tieline.cli.local;
