/** The {@code security} commands. */
package io.tieline.cli.security;
